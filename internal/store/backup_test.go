package store_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/backup"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func (c *testCluster) saveBackup(ctx context.Context) (*backup.Archive, error) {
	path := filepath.Join(c.t.TempDir(), "backup.db")
	_, err := backup.Save(path, func(output io.Writer) error {
		_, err := wire.CopyBackup(ctx, output, c.nodes[0])
		return err
	})
	if err != nil {
		return nil, err
	}
	archive, err := backup.Open(path)
	testsupport.RequireNoError(c.t, err)
	c.t.Cleanup(archive.Close)
	return archive, nil
}

func (c *testCluster) requireBackup() *backup.Archive {
	c.t.Helper()
	archive, err := c.saveBackup(c.newContext())
	testsupport.RequireNoError(c.t, err)
	return archive
}

// restore loads archive into c. other is the site's other cluster, or nil.
func (c *testCluster) restore(
	archive *backup.Archive, options backup.Options, other *testCluster,
) (*replication.Status, error) {
	site := backup.Site{
		Own: cluster.New(c.address, nil), Other: cluster.New(cluster.Address{}, nil), AnswerTimeout: testTimeout,
	}
	if other != nil {
		site.Other, options.Other = cluster.New(other.address, nil), other.name
	}
	runClient := func(client *cluster.Client) func(context.Context) error {
		return func(ctx context.Context) error {
			client.Run(ctx)
			return nil
		}
	}
	defer startTasks(c.t, runClient(site.Own), runClient(site.Other))()
	return backup.Restore(c.newContext(), archive, options, site)
}

func (c *testCluster) requireRestore(archive *backup.Archive, options backup.Options) *replication.Status {
	c.t.Helper()
	status, err := c.restore(archive, options, nil)
	testsupport.RequireNoError(c.t, err)
	return status
}

func (c *testCluster) listKeys(revision kv.Revision) []kv.KeyValue {
	c.t.Helper()
	return c.do(&kv.Request{
		Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.Prefix(""), Revision: revision}},
	}).Result.Range.KVs
}

func (c *testCluster) putWithNewLease(key string) kv.Lease {
	granted := c.do(&kv.Request{Grant: &kv.GrantRequest{ID: 77, TTLSeconds: 60}}).Leases[0]
	put := newPut(key, "holder")
	put.Op.Put.Lease = granted.ID
	c.do(put)
	return granted
}

func TestImportKeepsEveryRevisionAndLease(t *testing.T) {
	t.Parallel()
	original := startCluster(t, "original", codec.V1, false)
	granted := original.putWithNewLease("leased")
	// The history spans several chunks, and so does one of its revisions.
	for index := range 8 {
		original.do(newPut(fmt.Sprint("key-", index%5), strings.Repeat("v", 400_000)+fmt.Sprint(index)))
	}
	original.do(&kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{
		newPut("key-0", strings.Repeat("a", 700_000)).Op, newPut("key-1", strings.Repeat("b", 700_000)).Op,
		newPut("key-2", "c").Op,
	}}}})
	write := newPut("last", "1")
	write.ID, write.Floor = kv.RequestID{Writer: 9, Sequence: 1}, original.getStatus(0).Position.Revision
	original.do(write)
	last := original.do(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("key-")}}}).Revision
	original.do(&kv.Request{Compact: &kv.CompactRequest{Revision: 5}})

	imported := startCluster(t, "imported", codec.V2, true)
	status := imported.requireRestore(original.requireBackup(), backup.Options{IsImport: true})
	bump := kv.Revision(status.Control.Restore.UnixMicroseconds)
	if status.Position.Revision != bump || status.Compaction != 5 || status.Control.LockDelayEnd != 0 {
		t.Fatalf("the import has revision %d, compaction %d and lock delay %d, expected %d, 5 and 0",
			status.Position.Revision, status.Compaction, status.Control.LockDelayEnd, bump)
	}
	for revision := kv.Revision(5); revision <= last; revision++ {
		if !reflect.DeepEqual(original.listKeys(revision), imported.listKeys(revision)) {
			t.Fatalf("the keys differ at revision %d", revision)
		}
	}
	inspected := imported.do(&kv.Request{
		InspectLease: &kv.InspectLeaseRequest{ID: granted.ID, WithKeys: true},
	}).Leases[0]
	if inspected.GrantID != granted.GrantID || inspected.GrantID == 0 || inspected.RemainingSeconds < 50 ||
		len(inspected.Keys) != 1 {
		t.Errorf("the lease is %+v, expected %+v with its key and TTL", inspected, granted)
	}
	if _, err := imported.nodes[0].Do(imported.newContext(), write); !errors.Is(err, kv.ErrUnknownOutcome) {
		t.Errorf("the retry of a write from before the import got %v, expected an unknown outcome", err)
	}
	if next := imported.do(newPut("next", "1")).Revision; next != bump+1 {
		t.Errorf("the next write has revision %d, expected %d", next, bump+1)
	}
}

func TestRestoreEndsLeasesHistoryAndRetries(t *testing.T) {
	t.Parallel()
	original := startCluster(t, "site", codec.V2, false)
	kept := original.do(newPut("kept", "1")).Revision
	original.putWithNewLease("lock")
	archive := original.requireBackup()
	lostWrite := newPut("lost", "1")
	lostWrite.ID, lostWrite.Floor = kv.RequestID{Writer: 9, Sequence: 1}, archive.Revision
	lost, previous := original.do(lostWrite).Revision, original.getStatus(0)
	original.stopAll()

	restored := startCluster(t, "site", codec.V1, true)
	startedAt := kv.Revision(time.Now().UnixMicro())
	status := restored.requireRestore(archive, backup.Options{})
	if control := status.Control; status.Position.Revision < startedAt || !control.IsPrimary("site") ||
		status.KeyCount != 1 || status.LeaseCount != 0 ||
		control.Link.Keyspace != previous.Control.Link.Keyspace ||
		control.Routes.Default.Epoch <= previous.Control.Routes.Default.Epoch {
		t.Fatalf("the restored status is %+v", status)
	}
	for range 2 {
		restored.requireValue("kept", "1", kept)
		lockWrite := newPut("lock", "second holder")
		lockWrite.Op.Put.Lease = restored.do(&kv.Request{Grant: &kv.GrantRequest{TTLSeconds: 60}}).Leases[0].ID
		for expected, request := range map[error]*kv.Request{
			kv.ErrUnknownOutcome: lostWrite,
			kv.ErrCompacted:      {Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.Prefix(""), Revision: lost}}},
			kv.ErrLeaseNotFound:  {Revoke: &kv.RevokeRequest{ID: 77}},
			kv.ErrLockDelay:      {Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{lockWrite.Op}}}},
		} {
			if _, err := restored.nodes[0].Do(restored.newContext(), request); !errors.Is(err, expected) {
				t.Errorf("error is %v, expected %v", err, expected)
			}
		}
		restored.stopAll()
		restored.startAll()
		testsupport.WaitUntil(t, testTimeout, "the node serves", func() bool { return restored.getStatus(0).Serving })
	}
	if _, err := restored.restore(archive, backup.Options{}, nil); !errors.Is(err, backup.ErrRefused) {
		t.Errorf("a second restore got %v, expected a refusal", err)
	}
	if _, err := restored.nodes[0].Restore(restored.newContext(),
		&replication.RestoreRequest{Begin: 1 << 60}); !errors.Is(err, kv.ErrRefused) {
		t.Errorf("the node answered the beginning of a restore with %v, expected a refusal", err)
	}
}

func TestInterruptedRestoreIsRepeated(t *testing.T) {
	t.Parallel()
	original := startCluster(t, "site", codec.V1, false)
	revision := original.do(newPut("key", "1")).Revision
	archive := original.requireBackup()
	restored := startCluster(t, "site", codec.V2, true)
	const seedID = 1 << 50
	header := &replication.Header{
		Control: replication.Control{Link: replication.Link{SeedID: seedID}}, HistoryLowerBound: 1,
	}
	firstChunk := &replication.SeedChunk{
		Chunk: replication.Chunk{Header: header}, Next: replication.SeedCursor{ChunkIndex: 1},
	}
	for _, step := range []replication.RestoreRequest{
		{Begin: seedID}, {Stage: &replication.StageSeedRequest{SeedID: seedID, Chunk: firstChunk}},
	} {
		testsupport.WaitUntil(t, testTimeout, "the node accepts the step", func() bool {
			_, err := restored.nodes[0].Restore(restored.newContext(), &step)
			return err == nil
		})
	}
	if _, err := restored.nodes[0].Restore(restored.newContext(),
		&replication.RestoreRequest{Complete: seedID}); !errors.Is(err, kv.ErrRefused) {
		t.Fatalf("completing a partial image got %v, expected a refusal", err)
	}
	restored.stopAll()
	restored.startAll()
	restored.requireRestore(archive, backup.Options{})
	restored.requireValue("key", "1", revision)
}

func hashFiles(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	testsupport.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var data []byte
			data, err = os.ReadFile(path)
			contents[path] = fmt.Sprintf("%x", sha256.Sum256(data))
		}
		return err
	}))
	return contents
}

// A later leader may have given the revisions of a directory's uncommitted writes to other writes.
func TestUncommittedWritesOfDirectoryGetNewRevisions(t *testing.T) {
	t.Parallel()
	original := startCluster(t, "site", codec.V1, false)
	committed := original.do(newPut("committed", "1")).Revision
	original.do(newPut("updated", "1"))
	var leader *testNode
	testsupport.WaitUntil(t, testTimeout, "a leader has every write", func() bool {
		for _, leader = range original.nodes {
			if leader.GetRaftState().IsLeader && leader.GetView().Position.Revision == committed+1 {
				return true
			}
		}
		return false
	})
	if _, err := backup.OpenDirectory(t.Context(), leader.directory); !errors.Is(err, disk.ErrLocked) {
		t.Fatalf("opening a running node's directory got %v, expected %v", err, disk.ErrLocked)
	}
	for _, node := range original.nodes {
		if node != leader {
			node.peerGate.SetBlocked(true)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := leader.Do(ctx,
		&kv.Request{
			Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{newPut("updated", "2").Op, newPut("created", "2").Op}}},
		}); err == nil {
		t.Fatal("a write was committed without a quorum")
	}
	original.stopAll()

	before := hashFiles(t, leader.directory)
	archive, err := backup.OpenDirectory(t.Context(), leader.directory)
	testsupport.RequireNoError(t, err)
	defer archive.Close()
	if !maps.Equal(before, hashFiles(t, leader.directory)) {
		t.Error("the directory was modified")
	}
	// A volume's lost+found is unreadable except to root. No user can copy a named pipe.
	foreignDirectory := filepath.Join(leader.directory, "lost+found")
	testsupport.RequireNoError(t, os.Mkdir(foreignDirectory, 0o700))
	testsupport.RequireNoError(t, syscall.Mkfifo(filepath.Join(foreignDirectory, "pipe"), 0o600))
	// A log on another disk is a symbolic link, which the copy must follow.
	logPath, movedLogPath := filepath.Join(leader.directory, "wal"), filepath.Join(t.TempDir(), "wal")
	testsupport.RequireNoError(t, os.Rename(logPath, movedLogPath))
	testsupport.RequireNoError(t, os.Symlink(movedLogPath, logPath))
	volume, err := backup.OpenDirectory(t.Context(), leader.directory)
	testsupport.RequireNoError(t, err)
	if volume.Revision != archive.Revision {
		t.Errorf("with a linked log the directory ends at revision %d, expected %d", volume.Revision, archive.Revision)
	}
	volume.Close()
	restored := startCluster(t, "site", codec.V2, true)
	startedAt := kv.Revision(time.Now().UnixMicro())
	revision := restored.requireRestore(archive, backup.Options{}).Position.Revision
	pairs := restored.listKeys(0)
	if len(pairs) != 3 {
		t.Fatalf("the restore has %d keys, expected 3", len(pairs))
	}
	if created, updated := pairs[1], pairs[2]; pairs[0].ModRevision != committed ||
		updated.CreateRevision != committed+1 || string(updated.Value) != "2" ||
		updated.ModRevision < startedAt || updated.ModRevision > revision ||
		created.CreateRevision != updated.ModRevision || created.ModRevision != updated.ModRevision {
		t.Errorf("the keys are %+v at revision %d, expected the last write between %d and that revision", pairs,
			revision, startedAt)
	}
}

// A forced rollback would discard the invisible write.
func TestBackupWaitsForRelease(t *testing.T) {
	s := startSite(t)
	s.seed()
	s.promote()
	visible := s.target.do(newPut("visible", "1")).Revision
	for _, c := range []*testCluster{s.source, s.target} {
		if archive := c.requireBackup(); archive.Revision != visible {
			t.Fatalf("the backup of %s has revision %d, expected %d", c.name, archive.Revision, visible)
		}
	}
	s.stopBridge()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	go s.target.nodes[0].Do(ctx, newPut("unreleased", "1")) //nolint:errcheck // times out
	if archive, err := s.target.saveBackup(ctx); err == nil && archive.Revision != visible {
		t.Fatalf("the backup has revision %d, but only %d is visible", archive.Revision, visible)
	}
}

func TestRestoreFencesTheStandbyUnlessThatHoldsMore(t *testing.T) {
	s := startSite(t)
	s.seed()
	early := s.source.requireBackup()
	s.target.requireValue("key", "1", s.source.do(newPut("key", "1")).Revision)
	restored := startCluster(t, "source", codec.V1, true)
	if _, err := startCluster(t, "target", codec.V2, true).restore(early, backup.Options{}, s.source); !errors.Is(err,
		backup.ErrRefused) || !strings.Contains(err.Error(), "is the primary") {
		t.Fatalf("a restore beside the primary got %v", err)
	}
	fence := &replication.RestoreRequest{Fence: s.source.getStatus(0).Control.NewFence()}
	if _, err := s.source.nodes[0].Restore(s.source.newContext(), fence); !errors.Is(err, kv.ErrRefused) {
		t.Fatalf("a fence of the primary got %v, expected a refusal", err)
	}
	s.stopBridge()
	late := s.source.requireBackup()
	s.source.stopAll()
	testsupport.WaitUntil(t, testTimeout, "the standby has the write", func() bool {
		return min(s.target.getStatus(0).KeyCount, s.target.getStatus(1).KeyCount, s.target.getStatus(2).KeyCount) == 1
	})
	if _, err := restored.restore(early, backup.Options{IsOtherDestroyed: true}, s.target); !errors.Is(err,
		backup.ErrRefused) || !strings.Contains(err.Error(), "recover --primary target") {
		t.Fatalf("a restore beside a standby with a later write got %v", err)
	}
	status, err := restored.restore(late, backup.Options{}, s.target)
	testsupport.RequireNoError(t, err)
	standby := s.target.execute(replication.Command{Generation: 1})
	if standby.Control.Phase != replication.PhaseFenced ||
		standby.Control.LaterEpoch != status.Control.Configuration.Epoch {
		t.Fatalf("the standby has %+v, expected a fence at epoch %d", standby.Control,
			status.Control.Configuration.Epoch)
	}
	// The restored history contains the standby's, so a seed may replace that.
	s.source, s.configuration, s.seedID = restored, status.Control.Configuration, status.Control.Link.SeedID
	s.startBridge()
	s.seed()
	s.target.requireValue("next", "1", restored.do(newPut("next", "1")).Revision)
}

func TestConcurrentBackupsAreBounded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "site", codec.V1, false)
	read := func(request replication.ReadBackupRequest) error {
		_, err := c.nodes[0].ReadBackup(c.newContext(), &request)
		return err
	}
	testsupport.RequireNoError(t,
		errors.Join(read(replication.ReadBackupRequest{ID: 1}), read(replication.ReadBackupRequest{ID: 2})))
	if err := read(replication.ReadBackupRequest{ID: 3}); err == nil ||
		kv.ConvertError(err).Code != kv.CodeLimitExceeded {
		t.Fatalf("a third backup got %v, expected an exceeded limit", err)
	}
	testsupport.RequireNoError(t, read(replication.ReadBackupRequest{ID: 1, IsCancelled: true}))
	if err := read(replication.ReadBackupRequest{ID: 1, Offset: 4096}); !errors.Is(err, kv.ErrRefused) {
		t.Errorf("a cancelled backup got %v, expected a refusal", err)
	}
	archive := c.requireBackup()
	testsupport.RequireNoError(t,
		read(replication.ReadBackupRequest{IsCancelled: true, SavedUnixMicroseconds: archive.TakenAt.UnixMicro()}))
	if reported := c.getStatus(0).LastBackupUnixMicroseconds; reported != archive.TakenAt.UnixMicro() {
		t.Errorf("the last backup is at %d, expected %d", reported, archive.TakenAt.UnixMicro())
	}
}
