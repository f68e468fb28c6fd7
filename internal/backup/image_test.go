package backup

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/snapshot"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// loadMachine returns the state that the nodes build from the file at path.
func loadMachine(t *testing.T, path string, options Options) *state.Machine {
	t.Helper()
	a, err := Open(path)
	testsupport.RequireNoError(t, err)
	defer a.Close()
	options.BackupTime = testTime
	chosen, err := decideRestore(a, &options, newObservation(testTime))
	testsupport.RequireNoError(t, err)
	built, err := newImage(a, chosen)
	testsupport.RequireNoError(t, err)
	loader := state.NewLoader("old", &built.header, state.NewSeedLocal(&built.header))
	testsupport.RequireNoError(t, built.writeChunks(func(chunk *replication.SeedChunk) error {
		return loader.Add(&chunk.Chunk)
	}))
	machine, err := loader.Finish()
	testsupport.RequireNoError(t, err)
	return machine
}

func listKeys(machine *state.Machine, revision kv.Revision) (text string, err error) {
	response, err := machine.GetView(state.PeerState{}).Read(&kv.Request{
		Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.Prefix(""), Revision: revision}},
	}, nil)
	if err != nil {
		return "", err
	}
	for _, pair := range response.Result.Range.KVs {
		text += fmt.Sprintf("%s@%d ", pair.Key, pair.ModRevision)
	}
	return text, nil
}

func TestStockSnapshotsAreImportedAndRestored(t *testing.T) {
	for _, version := range []string{"3.4", "3.5", "3.6", "3.7"} {
		path := "../base/snapshot/testdata/etcd-" + version + ".db"
		imported, restored := loadMachine(t, path, Options{IsImport: true}),
			loadMachine(t, path, Options{LongestTTL: time.Hour})
		for _, test := range []struct {
			machine  *state.Machine
			revision kv.Revision
			expected string
		}{
			{imported, 5, "a@4 b@3 e@5 "}, {imported, 9, "a@4 c@9 d@7 e@5 large@8 leased@6 "},
			{restored, 0, "a@4 c@9 d@7 e@5 large@8 "},
		} {
			if actual, err := listKeys(test.machine, test.revision); actual != test.expected {
				t.Errorf("etcd %s at revision %d: keys are %q with error %v, expected %q", version, test.revision,
					actual, err, test.expected)
			}
		}
	}
}

// saveMachine returns the path of a backup of machine.
func saveMachine(t *testing.T, machine *state.Machine) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "site.db")
	_, err := Save(path, func(output io.Writer) error {
		return machine.Capture().WriteBackup(output, replication.BackupMetadata{Cluster: "old"}, t.Context().Err)
	})
	testsupport.RequireNoError(t, err)
	return path
}

func TestImportKeepsTheRevisionBetweenTwoBumps(t *testing.T) {
	machine := loadMachine(t, "../base/snapshot/testdata/etcd-3.7.db", Options{IsImport: true})
	const firstBump, secondBump = 1 << 40, 1 << 41
	machine.Apply(&state.Command{Restart: &state.RestartCommand{}, UnixMicroseconds: firstBump})
	machine.Apply(&state.Command{Restart: &state.RestartCommand{}, UnixMicroseconds: secondBump})
	imported := loadMachine(t, saveMachine(t, machine), Options{IsImport: true})
	for revision, expected := range map[kv.Revision]error{
		firstBump - 1: kv.ErrCompacted, firstBump: nil, firstBump + 1: kv.ErrCompacted, secondBump: nil,
	} {
		if _, err := listKeys(imported, revision); !errors.Is(err, expected) {
			t.Errorf("a read at revision %d got %v, expected %v", revision, err, expected)
		}
	}
}

// A restart or a forced rollback after the backup is no write, but clients have seen its revision.
func TestImportOutranksABumpAfterTheBackup(t *testing.T) {
	machine := loadMachine(t, "../base/snapshot/testdata/etcd-3.7.db", Options{IsImport: true})
	saved, lostBump := machine.GetView(state.PeerState{}).Position.Revision, kv.Revision(testTime.UnixMicro()-1)
	imported := loadMachine(t, saveMachine(t, machine), Options{IsImport: true})
	for revision, expected := range map[kv.Revision]error{saved: nil, lostBump: kv.ErrCompacted} {
		if _, err := listKeys(imported, revision); !errors.Is(err, expected) {
			t.Errorf("a read at revision %d got %v, expected %v", revision, err, expected)
		}
	}
}

func TestImportRefusesAWatchOfARevisionThatMayLackItsDeletes(t *testing.T) {
	const compaction = 5
	for version, expected := range map[string]kv.Revision{
		"3.4": compaction + 1, "3.5": compaction + 1, "3.6": compaction, "3.7": compaction,
	} {
		imported := loadMachine(t, "../base/snapshot/testdata/etcd-"+version+".db", Options{IsImport: true})
		importedAgain := loadMachine(t, saveMachine(t, imported), Options{IsImport: true})
		for _, machine := range []*state.Machine{imported, importedAgain} {
			if actual := machine.GetView(state.PeerState{}).GetFirstWatchableRevision(); actual != expected {
				t.Errorf("etcd %s: a watch may start at revision %d, expected %d", version, actual, expected)
			}
		}
	}
}

func TestSnapshotOfAClusterWithABumpedRevisionIsImported(t *testing.T) {
	imported := loadMachine(t, "../base/snapshot/testdata/etcd-3.7-bumped.db", Options{IsImport: true})
	if actual, err := listKeys(imported, 0); actual != "after@1000000003 before@2 " {
		t.Errorf("keys are %q with error %v, expected one from either side of the bump", actual, err)
	}
}

// A command, a gateway or a bridge of the previous release refuses a version above 4.
func TestBackupNeedsFeatureVersion4AndItsRestoreRaisesNoVersion(t *testing.T) {
	for _, original := range []version.Number{version.Version4, version.Current} {
		machine := state.NewPrimary("old")
		machine.Apply(&state.Command{Upgrade: &state.Upgrade{Version: original}})
		path := saveMachine(t, machine)
		a, err := Open(path)
		testsupport.RequireNoError(t, err)
		a.Close()
		restored := loadMachine(t, path, Options{}).GetView(state.PeerState{}).Control.FeatureVersion
		if saved := a.header.Control.FeatureVersion; saved != version.Version4 || restored != original {
			t.Errorf("from feature version %d, the backup has %d and its restore %d", original, saved, restored)
		}
	}
}

func TestBumpsSurviveBackupAndImport(t *testing.T) {
	machine := loadMachine(t, "../base/snapshot/testdata/etcd-3.7.db", Options{IsImport: true})
	const bump = 1 << 51
	machine.Apply(&state.Command{Restart: &state.RestartCommand{FirstUncertain: 9}, UnixMicroseconds: bump})
	imported := loadMachine(t, saveMachine(t, machine), Options{IsImport: true})
	for revision, expected := range map[kv.Revision]error{
		4: kv.ErrCompacted, 8: nil, 9: kv.ErrCompacted, 10: kv.ErrCompacted, bump: nil,
	} {
		if _, err := listKeys(imported, revision); !errors.Is(err, expected) {
			t.Errorf("a read at revision %d got %v, expected %v", revision, err, expected)
		}
	}
}

func TestOversizedValueIsRefused(t *testing.T) {
	event := kv.Event{
		KV: kv.KeyValue{
			Key: []byte("key"), Value: make([]byte, kv.MaxRequestBytes), CreateRevision: 2, ModRevision: 2, Version: 1,
		},
	}
	_, err := Save(filepath.Join(t.TempDir(), "site.db"), func(output io.Writer) error {
		return snapshot.Write(output,
			snapshot.Contents{Revision: 2, ScanEvents: func(visit func(*kv.Event) error) error {
				return visit(&event)
			}})
	})
	if err == nil || !strings.Contains(err.Error(), "the limit is") {
		t.Fatalf("error is %v, expected the limit", err)
	}
}

func TestImportCountsEveryVersionThatItLoads(t *testing.T) {
	const path = "../base/snapshot/testdata/etcd-3.7.db"
	a, err := Open(path)
	testsupport.RequireNoError(t, err)
	defer a.Close()
	chosen, err := decideRestore(a, &Options{IsImport: true, BackupTime: testTime}, newObservation(testTime))
	testsupport.RequireNoError(t, err)
	built, err := newImage(a, chosen)
	testsupport.RequireNoError(t, err)
	stats := loadMachine(t, path, Options{IsImport: true}).GetView(state.PeerState{}).Keys.GetStats()
	if expected := stats.LiveBytes + stats.HistoryBytes; built.byteCount != expected || stats.HistoryBytes == 0 {
		t.Errorf("the import counts %d bytes, expected %d with some history", built.byteCount, expected)
	}
}
