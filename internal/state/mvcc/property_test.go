package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

var allKeys = kv.Prefix("")

func requireEqual[T any](t testing.TB, subject string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s: got %+v, expected %+v", subject, actual, expected)
	}
}

// requireError accepts only nil if expected is nil.
func requireError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("got error %v, expected %#v", actual, expected)
	}
}

func scanAllKeys(t testing.TB, store *Store, at kv.Revision, maxBytes int) []kv.KeyValue {
	var all []kv.KeyValue
	for from := []byte{}; from != nil; {
		kvs, next, err := store.ScanKeys(at, from, maxBytes)
		requireError(t, err, nil)
		all, from = append(all, kvs...), next
	}
	return all
}

// copyStore rebuilds store from an image at lower bound, as a seed does.
func copyStore(t testing.TB, store *Store, lowerBound kv.Revision) *Store {
	loader := NewLoader(lowerBound, store.GetGaps(0)...)
	loader.store.setMaxSlabBytes(testSlabBytes)
	for kvs := range slices.Chunk(scanAllKeys(t, store, lowerBound, 1000), 50) {
		requireError(t, loader.AddBase(kvs), nil)
	}
	for cursor := (HistoryCursor{Revision: store.GetHistoryLowerBound()}); cursor.Revision < store.GetRevision(); {
		events, next, err := store.ScanEvents(cursor, store.GetRevision(), 200)
		requireError(t, err, nil)
		if cursor.EventCount > 0 {
			requireError(t, loader.ContinueHistory(events), nil)
		} else {
			requireError(t, loader.AddHistory(events), nil)
		}
		cursor = next
	}
	return loader.Finish()
}

// simulation runs the same requests on a store and the model, and mirrors the events to a replica.
type simulation struct {
	generator
	t              *testing.T
	model          *model
	store, replica *Store
	compaction     kv.Revision
}

func (s *simulation) pickRevision(low, high kv.Revision) kv.Revision {
	return low + kv.Revision(s.Int64N(int64(high-low+1)))
}

func (s *simulation) write() {
	expected := s.model.begin(s.head, s.compaction)
	var events []kv.Event
	if s.isOneIn(60) {
		lease := kv.LeaseID([]int{-1, 1, 2}[s.IntN(3)])
		var keys [][]byte
		for _, keyValue := range expected.keys.list(allKeys) {
			if keyValue.Lease == lease {
				keys = append(keys, keyValue.Key)
				expected.deleteKey(keyValue.Key)
			}
		}
		requireEqual(s.t, "lease keys of the replica", s.replica.GetLeaseKeys(lease), keys)
		events = s.store.DeleteLeaseKeys(lease, 0)
	} else {
		op := s.makeOp(0)
		expectedResult, expectedErr := expected.execute(&op)
		result, executed, err := s.store.Execute(&op, Environment{Compaction: s.compaction, HasLease: hasTestLease})
		requireError(s.t, err, expectedErr)
		if err != nil {
			return
		}
		expectedResult.Revision = expected.getRevision()
		requireEqual(s.t, "result", result, expectedResult)
		events = executed
	}
	requireEqual(s.t, "events", events, expected.events)
	expected.commit()
	if len(events) > 0 {
		previousRevision := s.replica.GetRevision()
		s.replica.Apply(events)
		applied, _, err := s.replica.ScanHistory(previousRevision, s.replica.GetRevision(), 1)
		requireError(s.t, err, nil)
		requireEqual(s.t, "applied events", applied, events)
	}
	s.head = s.model.getRevision()
}

func (s *simulation) bump() {
	s.head += kv.Revision(s.IntN(30))
	s.model.bump(s.head)
	s.store.Bump(s.head, 0)
	s.replica.Bump(s.head, 0)
}

func (s *simulation) checkRead(store *Store) {
	op, head := s.makeRead(), s.pickRevision(s.compaction, s.head)
	expected, expectedErr := s.model.begin(head, s.compaction).execute(&op)
	result, err := store.Read(&op, head, s.compaction)
	requireError(s.t, err, expectedErr)
	if err == nil {
		expected.Revision = head
		requireEqual(s.t, "read", result, expected)
	} else if errors.Is(err, kv.ErrCompacted) {
		oldest := max(op.Range.Revision, s.compaction)
		requireEqual(s.t, "CompactRevision", kv.ConvertError(err).CompactRevision, max(oldest, s.model.gapEnds[oldest]))
	}
}

func (s *simulation) checkChanges(store *Store) {
	keys, start := s.makeRange(1+s.IntN(s.keyCount)), s.pickRevision(store.GetHistoryLowerBound(), s.head)
	through, maxBytes := s.pickRevision(start, s.head), 1+s.IntN(3000)
	for after := start; after < through; {
		changes, last, err := store.ScanChanges(nil, keys, after, through, maxBytes)
		if end := s.model.gapEnds[after]; end > after+1 {
			requireError(s.t, err, kv.ErrCompacted)
			requireEqual(s.t, "CompactRevision", kv.ConvertError(err).CompactRevision, end)
			return
		}
		requireError(s.t, err, nil)
		requireEqual(s.t, "after < last <= through", after < last && last <= through, true)
		var events []kv.Event
		for _, change := range changes {
			events = append(events, change.GetEvent(true))
		}
		requireEqual(s.t, "changes", events, s.model.listChanges(keys, after, last, true))
		after = last
	}
}

func (s *simulation) checkState(store *Store) {
	lowerBound := store.GetHistoryLowerBound()
	at := s.pickRevision(lowerBound, s.head)
	requireEqual(s.t, "keys", scanAllKeys(s.t, store, at, 1+s.IntN(2000)), s.model.snapshots[at].list(allKeys))
	getSize := func(keyValue kv.KeyValue) int64 { return int64(48 + len(keyValue.Key) + len(keyValue.Value)) }
	var stats Stats
	var digest uint64
	for _, keyValue := range s.model.snapshots[s.head] {
		stats.KeyCount++
		stats.LiveBytes += getSize(keyValue)
		digest += HashKeyValue(&keyValue)
	}
	stats.HistoryBytes = -stats.LiveBytes
	for _, keyValue := range s.model.snapshots[lowerBound] {
		stats.HistoryBytes += getSize(keyValue)
	}
	for _, event := range s.model.listChanges(allKeys, lowerBound, s.head, false) {
		stats.HistoryBytes += getSize(event.KV)
	}
	requireEqual(s.t, "revision", store.GetRevision(), s.head)
	requireEqual(s.t, "stats", store.GetStats(), stats)
	requireEqual(s.t, "digest", store.GetDigest(), digest)
}

func TestStoreMatchesModel(t *testing.T) {
	for seed := range uint64(9) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := &simulation{
				t: t, model: newModel(), store: newSmallSlabStore(), replica: newSmallSlabStore(), compaction: 1,
			}
			s.generator = generator{Rand: rand.New(rand.NewPCG(seed, 0)), keyCount: []int{4, 40, 400}[seed%3], head: 1}
			for range 900 {
				s.write()
				store := []*Store{s.store, s.replica}[s.IntN(2)]
				s.checkRead(store)
				switch s.IntN(100) {
				case 0:
					s.compaction = s.pickRevision(s.compaction, s.head)
				case 1, 2, 3:
					store.Trim(s.pickRevision(0, s.compaction-1))
					checkSlabs(t, store)
				case 4:
					s.replica = copyStore(t, s.store,
						s.pickRevision(s.store.GetHistoryLowerBound(), max(1, s.compaction-1)))
				case 5, 6, 7, 8:
					s.checkState(store)
				case 9, 10, 11, 12, 13, 14:
					s.checkChanges(store)
				case 15, 16, 17:
					for seed%2 == 1 && !s.isOneIn(3) {
						s.bump()
					}
				}
			}
		})
	}
}

// The index grows to three levels and shrinks to nothing, several times.
func TestIndexGrowsAndShrinks(t *testing.T) {
	const keyCount = 6000
	random, store := rand.New(rand.NewPCG(1, 0)), newSmallSlabStore()
	live := map[int]bool{}
	for round := range 40 {
		if round%10 == 0 {
			for _, index := range random.Perm(keyCount) {
				putKey(t, store, formatKey(index), "value")
				live[index] = true
			}
		}
		start := random.IntN(keyCount)
		end := start + random.IntN(keyCount/2)
		if round%20 == 19 {
			start, end = 0, keyCount
		}
		deleteKeys(t, store, kv.KeyRange{Key: formatKey(start), End: formatKey(end)})
		for index := start; index < end; index++ {
			delete(live, index)
		}
		store.Trim(store.GetRevision())

		low, high := random.IntN(keyCount), random.IntN(keyCount)
		var expectedCount int64
		for index := range live {
			if index >= low && index < high {
				expectedCount++
			}
		}
		scan := execution{write: write{store: store}}
		requireEqual(t, "count", scan.countKeys(kv.KeyRange{Key: formatKey(low), End: formatKey(high)},
			store.GetRevision()).live, expectedCount)
		indexedCount := 0
		store.index.traverse(allKeys, &traversal{
			skip:  func(*node, bool) bool { return false },
			visit: func(r *record) bool { indexedCount++; return store.index.find(r.getKey()) == r },
		})
		requireEqual(t, "keys in the index, tombstones included", indexedCount, len(live))
		checkSlabs(t, store)
		requireEqual(t, "history bytes", store.GetStats().HistoryBytes, 0)
	}
}
