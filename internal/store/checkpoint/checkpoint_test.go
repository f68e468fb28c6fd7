package checkpoint

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/consensus/disk/diskv1"
	"github.com/zorvanne/cutover/internal/consensus/disk/diskv2"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

type fixture struct {
	rebaser  Rebaser
	t        *testing.T
	store    *disk.Store
	machine  *state.Machine
	root     disk.Root
	random   *rand.Rand
	sequence kv.RequestSequence
}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) apply(command state.Command) {
	f.t.Helper()
	if result := f.machine.Apply(&command); result.Error != nil {
		f.t.Fatal(result.Error)
	}
}

func (f *fixture) write(request kv.Request) {
	f.sequence++
	request.ID, request.OldestPending = kv.RequestID{Writer: 1 + kv.WriterID(f.sequence%5), Sequence: f.sequence},
		f.sequence
	f.apply(state.Command{Request: &request})
}

func (f *fixture) writeRandomKeys(count, valueBytes int) {
	for range count {
		key := fmt.Append(nil, "key", f.random.IntN(30))
		switch f.random.IntN(10) {
		case 0:
			f.write(kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.KeyRange{Key: key}}}})
		case 1:
			f.write(kv.Request{Grant: &kv.GrantRequest{TTLSeconds: 60}})
		default:
			f.write(kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: key, Value: make([]byte, valueBytes)}}})
		}
	}
}

// saveAndCompare takes a checkpoint, loads it, and compares everything that clients and bridges can read.
func (f *fixture) saveAndCompare() {
	f.t.Helper()
	image := f.machine.Capture()
	root, err := Save(f.t.Context(), f.store, image, f.root)
	image.Release()
	f.check(err)
	f.check(f.store.SaveRoot("test", root))
	f.store.Release(root.Chunks)
	f.root = root
	loaded, err := Load(f.store, "source", root)
	f.check(err)
	describe := func(machine *state.Machine) []any {
		v := machine.GetView(state.PeerState{})
		history, _, err := v.Keys.ScanHistory(image.Header.HistoryLowerBound, v.Position.Revision, 1<<30)
		f.check(err)
		changes, _ := v.ReadChanges(&replication.ReadChangesRequest{SeedID: 1}, 1<<30)
		format := f.store.Format()
		encoded := [][]byte{format.Append(nil, &replication.Chunk{History: history})}
		if changes != nil {
			encoded = append(encoded, format.Append(nil, changes))
		}
		return []any{
			v.Control, v.Position, v.Digest, v.Local, v.RetainedBytes, v.GetCompaction(), machine.CaptureLeases()(),
			string(slices.Concat(encoded...)),
		}
	}
	if !cmp.Equal(describe(f.machine), describe(loaded), cmpopts.EquateEmpty()) {
		f.t.Fatal("the loaded machine differs from the saved one")
	}
}

func runOnBothFormats(t *testing.T, test func(*fixture)) {
	for name, open := range map[string]func(string) (*disk.Store, error){"v1": diskv1.Open, "v2": diskv2.Open} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := &fixture{t: t, machine: state.NewPrimary("source"), random: rand.New(rand.NewPCG(1, 2))}
			var err error
			f.store, err = open(t.TempDir())
			f.check(err)
			defer f.store.Close()
			test(f)
		})
	}
}

func TestCheckpointReusesChunksUntilTrimmedHistoryDominates(t *testing.T) {
	testsupport.SkipIfShort(t)
	runOnBothFormats(t, func(f *fixture) {
		f.writeRandomKeys(90, 1<<20)
		f.saveAndCompare()
		first := f.root
		f.writeRandomKeys(20, 100)
		f.saveAndCompare()
		if !slices.Equal(f.root.Chunks[:30], first.Chunks[:30]) {
			f.t.Fatal("the second checkpoint rewrote history chunks")
		}
		f.requireRebase(false, f.getView)

		f.compactAndTrim()
		// Checkpoints that are taken during the rewrite keep the old base.
		f.requireRebase(true, func() *state.View {
			f.writeRandomKeys(20, 100)
			f.saveAndCompare()
			f.requireFirstChunk(first, true)
			return f.getView()
		})
		f.requireRebase(false, f.getView)
		f.saveAndCompare()
		f.requireFirstChunk(first, false)
		f.saveAndCompare()
		f.requireNoNextBase()
		f.requireRebase(false, f.getView)
	})
}

func TestHistoryThatOnlyAddedKeysIsNotRewritten(t *testing.T) {
	testsupport.SkipIfShort(t)
	runOnBothFormats(t, func(f *fixture) {
		putKeysAndTrim := func() {
			for index := range 40 {
				f.write(kv.Request{
					Op: kv.Op{Put: &kv.PutRequest{Key: fmt.Append(nil, "key", index), Value: make([]byte, 1<<20)}},
				})
			}
			f.saveAndCompare()
			f.compactAndTrim()
		}
		putKeysAndTrim()
		f.requireRebase(false, f.getView)
		putKeysAndTrim()
		f.requireRebase(true, f.getView)
	})
}

func (f *fixture) getView() *state.View { return f.machine.GetView(state.PeerState{}) }

func (f *fixture) compactAndTrim() {
	v := f.getView()
	f.write(kv.Request{Compact: &kv.CompactRequest{Revision: v.Position.Revision}})
	v.Keys.Trim(v.Position.Revision - 1)
}

// saveTrimmableHistory leaves a checkpoint with a small base and enough history for a rewrite.
func (f *fixture) saveTrimmableHistory(keptValueBytes int) {
	for _, valueBytes := range append(slices.Repeat([]int{1 << 20}, 34), keptValueBytes, keptValueBytes) {
		f.write(kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("key"), Value: make([]byte, valueBytes)}}})
	}
	f.saveAndCompare()
}

func (f *fixture) requireRebase(expected bool, getView func() *state.View) {
	f.t.Helper()
	if written, err := f.rebaser.Rebase(f.t.Context(), f.store, f.root, getView); written != expected || err != nil {
		f.t.Fatalf("Rebase = %t, %v; expected %t", written, err, expected)
	}
}

func (f *fixture) requireFirstChunk(earlier disk.Root, expected bool) {
	f.t.Helper()
	if actual := slices.Contains(f.root.Chunks, earlier.Chunks[0]); actual != expected {
		f.t.Fatalf("the checkpoint holds chunk %d: %t, expected %t", earlier.Chunks[0], actual, expected)
	}
}

func (f *fixture) requireNoNextBase() {
	f.t.Helper()
	if _, found, err := f.store.LoadRoot(nextBaseRootName); found || err != nil {
		f.t.Fatalf("root %q: found = %t, error = %v", nextBaseRootName, found, err)
	}
}

func TestNextBaseIsAdoptedAfterRestartOnlyOnceHistoryIsTrimmed(t *testing.T) {
	runOnBothFormats(t, func(f *fixture) {
		f.saveTrimmableHistory(1)
		first := f.root
		f.compactAndTrim()
		f.requireRebase(true, f.getView)
		var err error
		f.machine, err = Load(f.store, "source", first)
		f.check(err)
		f.saveAndCompare()
		f.requireFirstChunk(first, true)
		f.compactAndTrim()
		f.saveAndCompare()
		f.requireFirstChunk(first, false)
	})
}

func TestNextBaseOfReplacedStateIsNotAdopted(t *testing.T) {
	runOnBothFormats(t, func(f *fixture) {
		f.saveTrimmableHistory(1)
		f.compactAndTrim()
		replacement, callCount := state.NewPrimary("source"), 0
		f.requireRebase(false, func() *state.View {
			callCount++
			if callCount == 1 {
				return f.getView()
			}
			return replacement.GetView(state.PeerState{})
		})
		f.requireRebase(true, f.getView)

		// The replacement has the same origin and revisions, and other values.
		f.machine, f.root = replacement, disk.Root{}
		f.saveTrimmableHistory(2)
		f.requireNoNextBase()
		f.compactAndTrim()
		f.saveAndCompare()
	})
}

func TestRebaseBudgetFollowsTimeSizeAndGrowth(t *testing.T) {
	for _, test := range []struct {
		start, current mvcc.Stats
		expected       int64
	}{
		{mvcc.Stats{LiveBytes: 1 << 30}, mvcc.Stats{LiveBytes: 1 << 30}, 40 << 20},
		{mvcc.Stats{LiveBytes: 1 << 30}, mvcc.Stats{}, 40 << 20},
		{mvcc.Stats{LiveBytes: 30 << 30}, mvcc.Stats{LiveBytes: 30 << 30}, 1 << 30},
		{mvcc.Stats{HistoryBytes: 5 << 20}, mvcc.Stats{LiveBytes: 10 << 20, HistoryBytes: 25 << 20}, 100 << 20},
	} {
		if actual := getRebaseBudget(10*time.Second, test.start, test.current); actual != test.expected {
			t.Errorf("budget after 10 s from %+v to %+v = %d, expected %d", test.start, test.current, actual,
				test.expected)
		}
	}
}

func TestCheckpointKeepsChangesThatTheStandbyLacks(t *testing.T) {
	runOnBothFormats(t, func(f *fixture) {
		f.writeRandomKeys(50, 100)
		f.openLink()
		f.writeRandomKeys(200, 64<<10)
		f.saveAndCompare()
		if f.machine.GetView(state.PeerState{}).RetainedBytes < 8<<20 {
			f.t.Fatal("the retained changes fit in one page, so paging was not tested")
		}
	})
}

func (f *fixture) openLink() {
	configuration := replication.Configuration{Epoch: 2, Primary: "source", Mode: replication.ModeAsync}
	f.apply(state.Command{
		Control: &replication.Command{
			Transition: &replication.Transition{Kind: replication.Attach, From: 1, To: configuration},
		},
	})
	f.apply(state.Command{Control: &replication.Command{OpenLink: &replication.SeedCommand{Configuration: configuration,
		Link: replication.Link{
			SeedID: 1, Keyspace: 1, RetentionBytes: 1 << 30,
			Members: []replication.Member{{Name: "source"}, {Name: "target"}},
		}}}})
}

func TestCheckpointWritesEachRetainedChangeOnceUntilItsChunkIsPartlyAcknowledged(t *testing.T) {
	runOnBothFormats(t, func(f *fixture) {
		// saveChanges returns how many changes a new checkpoint has written.
		saveChanges := func() (writtenCount replication.Sequence) {
			previous := f.root
			f.saveAndCompare()
			saved, err := decodeManifest(f.store, f.root)
			f.check(err)
			for index, info := range saved.Chunks {
				if info.Section == state.SectionChanges && !slices.Contains(previous.Chunks, f.root.Chunks[index]) {
					writtenCount += info.LastSequence - info.FirstSequence + 1
				}
			}
			return writtenCount
		}
		f.openLink()
		start := f.getView().Position
		var positions []replication.Position
		for range 3 {
			for range 100 {
				f.writeRandomKeys(1, 16<<10)
				positions = append(positions, f.getView().Position)
			}
			if count := saveChanges(); count != 100 {
				f.t.Fatalf("a checkpoint after 100 changes wrote %d", count)
			}
		}
		for _, test := range []struct {
			acknowledged  replication.Position
			expectedCount replication.Sequence
		}{{start, 0}, {positions[129], 70}, {positions[199], 0}, {positions[298], 1}, {positions[299], 0}} {
			f.apply(state.Command{Acknowledge: &replication.Acknowledgement{SeedID: 1, Position: test.acknowledged}})
			if count := saveChanges(); count != test.expectedCount {
				f.t.Fatalf("after the acknowledgement of %+v a checkpoint wrote %d changes, expected %d",
					test.acknowledged, count, test.expectedCount)
			}
		}
	})
}

func TestBaseIsRewrittenOnceItsDeletedKeysAreTrimmed(t *testing.T) {
	runOnBothFormats(t, func(f *fixture) {
		f.rebaser.IsUrgent.Store(true)
		for index := range 35 {
			f.write(kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte{1, byte(index)}, Value: make([]byte, 1<<20)}}})
		}
		f.writeRandomKeys(5, 1)
		f.compactAndTrim()
		f.saveAndCompare()
		f.writeRandomKeys(5, 1)
		f.write(kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.KeyRange{Key: []byte{1}, End: []byte{2}}}}})
		f.compactAndTrim()
		f.saveAndCompare()
		// The keys still exist at the lower bound, so the same base would be written again.
		f.requireRebase(false, f.getView)
		f.writeRandomKeys(5, 1)
		f.saveAndCompare()
		f.compactAndTrim()
		f.requireRebase(true, f.getView)
		f.saveAndCompare()
		if byteCount := f.store.SumChunkBytes(f.root.Chunks); byteCount > 1<<20 {
			f.t.Fatalf("the checkpoint has %d bytes, expected at most 1 MiB", byteCount)
		}
	})
}

func TestShortDiskMakesASmallRewriteWorthwhile(t *testing.T) {
	runOnBothFormats(t, func(f *fixture) {
		f.writeRandomKeys(150, 64<<10)
		f.saveAndCompare()
		f.compactAndTrim()
		f.requireRebase(false, f.getView)
		f.rebaser.IsDiskShort.Store(true)
		f.requireRebase(true, f.getView)
		f.saveAndCompare()
		f.saveAndCompare()
		f.requireRebase(false, f.getView)
		if byteCount := f.rebaser.WrittenBytes.Load(); byteCount != 0 {
			f.t.Fatalf("WrittenBytes = %d after the adoption, expected 0", byteCount)
		}
	})
}

func TestIncrementalCheckpointDoesNotPreventATrim(t *testing.T) {
	runOnBothFormats(t, func(f *fixture) {
		f.writeRandomKeys(50, 100)
		f.saveAndCompare()
		saved := f.getView()
		f.writeRandomKeys(50, 100)
		image := f.machine.Capture()
		defer image.Release()
		_, err := Save(f.t.Context(), f.store, image, f.root)
		f.check(err)
		saved.Keys.Trim(image.Header.Position.Revision)
		if actual := saved.Keys.GetHistoryLowerBound(); actual != saved.Position.Revision {
			f.t.Fatalf("the history is trimmed through revision %d, expected %d", actual, saved.Position.Revision)
		}
	})
}
