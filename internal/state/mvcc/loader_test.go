package mvcc

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/zorvanne/cutover/kv"
)

func (l *Loader) AddBase(kvs []kv.KeyValue) error { return l.addCopy(kvs, nil, false) }

func (l *Loader) AddHistory(events []kv.Event) error { return l.addCopy(nil, events, false) }

func (l *Loader) ContinueHistory(events []kv.Event) error { return l.addCopy(nil, events, true) }

func (l *Loader) addCopy(base []kv.KeyValue, history []kv.Event, continuesRevision bool) error {
	page, err := l.CopyPage(base, history)
	if err != nil {
		return err
	}
	return l.AddPage(page, continuesRevision)
}

func TestLoadOfManyBucketsEqualsTheAppliedHistory(t *testing.T) {
	const keyCount, lowerBound, lastRevision = 4 * bucketLength, 3 * bucketLength, 8 * bucketLength
	random, origin := rand.New(rand.NewPCG(1, 2)), New()
	for origin.GetRevision() < lastRevision {
		// A third of the writes go to one key, which is therefore a bound.
		key := fmt.Appendf(nil, "key%d", random.IntN(keyCount)*min(1, random.IntN(3)))
		op := kv.Op{
			Put: &kv.PutRequest{Key: key, Value: fmt.Append(nil, random.Int()), Lease: kv.LeaseID(random.IntN(3))},
		}
		if random.IntN(5) == 0 {
			op = kv.Op{Delete: &kv.DeleteRequest{Keys: kv.KeyRange{Key: key}}}
		}
		_, _, err := origin.Execute(&op, Environment{HasLease: func(kv.LeaseID) bool { return true }})
		requireError(t, err, nil)
	}
	readKeys := func(store *Store, revision kv.Revision) []kv.KeyValue {
		result, _, err := store.Execute(&kv.Op{Range: &kv.RangeRequest{Keys: kv.Prefix(""), Revision: revision}},
			Environment{})
		requireError(t, err, nil)
		return result.Range.KVs
	}
	history, _, err := origin.ScanHistory(lowerBound, lastRevision, 1<<30)
	requireError(t, err, nil)
	loader := NewLoader(lowerBound)
	for page := range slices.Chunk(readKeys(origin, lowerBound), 1000) {
		requireError(t, loader.AddBase(page), nil)
	}
	for page := range slices.Chunk(history, 1000) {
		requireError(t, loader.AddHistory(page), nil)
	}
	loaded := loader.Finish()

	describe := func(store *Store, revision kv.Revision) string {
		store.Trim(revision)
		return fmt.Sprint(store.GetDigest(), store.GetStats(), store.GetSize(revision), store.GetLeaseKeys(1),
			readKeys(store, revision))
	}
	for revision := kv.Revision(lowerBound); revision <= lastRevision; revision += bucketLength {
		if !cmp.Equal(describe(origin, revision), describe(loaded, revision)) {
			t.Fatalf("the loaded store differs at revision %d", revision)
		}
	}
}
