package mvcc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/kv"
)

func executeOp(t testing.TB, store *Store, op kv.Op) (kv.OpResult, []kv.Event) {
	result, events, err := store.Execute(&op, Environment{HasLease: hasTestLease})
	if err != nil {
		t.Fatal(err)
	}
	return result, events
}

func makePut(key []byte, value string) kv.Op {
	return kv.Op{Put: &kv.PutRequest{Key: key, Value: []byte(value)}}
}

func putKey(t testing.TB, store *Store, key []byte, value string) {
	executeOp(t, store, makePut(key, value))
}

func deleteKeys(t testing.TB, store *Store, keys kv.KeyRange) {
	executeOp(t, store, kv.Op{Delete: &kv.DeleteRequest{Keys: keys}})
}

func TestTxnResultRevisions(t *testing.T) {
	store, read := New(), kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey("a")}}
	result, _ := executeOp(t, store,
		kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{read, makePut([]byte("a"), "1"), read, {Txn: &kv.TxnRequest{}}}}})
	revisions := []kv.Revision{result.Revision}
	for _, child := range result.Txn.Results {
		revisions = append(revisions, child.Revision)
	}
	requireEqual(t, "revisions", revisions, []kv.Revision{2, 1, 2, 2, 0})
}

func TestInputIsCopied(t *testing.T) {
	store, buffer := New(), []byte("key")
	executeOp(t, store, kv.Op{Put: &kv.PutRequest{Key: buffer, Value: buffer}})
	clear(buffer)
	expected := kv.KeyValue{Key: []byte("key"), Value: []byte("key"), CreateRevision: 2, ModRevision: 2, Version: 1}
	actual := scanAllKeys(t, store, 2, 100)
	requireEqual(t, "keys", actual, []kv.KeyValue{expected})
	requireEqual(t, "capacity of the key", cap(actual[0].Key), 3)
}

func TestHashCoversEveryField(t *testing.T) {
	hashes := map[uint64]bool{}
	variants := []kv.KeyValue{
		{}, {Key: []byte("a")}, {Value: []byte("a")}, {CreateRevision: 1}, {ModRevision: 1}, {Version: 1}, {Lease: 1},
	}
	for _, keyValue := range variants {
		hashes[HashKeyValue(&keyValue)] = true
	}
	requireEqual(t, "distinct hashes", len(hashes), len(variants))
}

func TestPinLimitsTrim(t *testing.T) {
	store := New()
	for range 10 {
		putKey(t, store, []byte("a"), "value")
	}
	releaseFirst, err := store.Pin(4)
	requireError(t, err, nil)
	releaseSecond, err := store.Pin(4)
	requireError(t, err, nil)
	releaseFirst()
	releaseFirst()
	store.Trim(8)
	requireEqual(t, "lower bound with one pin left", store.GetHistoryLowerBound(), 4)
	releaseSecond()
	store.Trim(100)
	requireEqual(t, "lower bound without pins", store.GetHistoryLowerBound(), 11)

	_, err = store.Pin(10)
	requireError(t, err, kv.ErrCompacted)
	_, _, err = store.ScanKeys(10, nil, 1)
	requireError(t, err, kv.ErrCompacted)
	_, _, err = store.ScanHistory(10, 11, 1)
	requireError(t, err, kv.ErrCompacted)
	_, _, err = store.ScanHistory(11, 12, 1)
	requireError(t, err, kv.ErrFutureRevision)
	_, err = store.Read(&kv.Op{Range: &kv.RangeRequest{Keys: allKeys}}, 10, 0)
	requireError(t, err, kv.ErrCompacted)
}

func TestReadRefusesWrites(t *testing.T) {
	_, err := New().Read(new(makePut([]byte("a"), "value")), 1, 0)
	requireError(t, err, &kv.Error{Code: kv.CodeInvalidRequest})
}

// A key with more versions than one index search returns is read at every revision and in pages.
func TestLongVersionChain(t *testing.T) {
	const versionCount = maxIndexMatches + 5000
	store, keys := New(), kv.SingleKey("frequent")
	for version := range versionCount {
		putKey(t, store, keys.Key, strconv.Itoa(version+2))
		if version == 3000 {
			store.Trim(2500)
		}
	}
	for at := store.GetHistoryLowerBound(); at <= store.GetRevision(); at++ {
		requireEqual(t, "value", string(scanAllKeys(t, store, at, 1)[0].Value), strconv.Itoa(int(at)))
	}
	for after := store.GetHistoryLowerBound(); after < store.GetRevision(); {
		changes, last, err := store.ScanChanges(nil, keys, after, store.GetRevision(), 64<<10)
		requireError(t, err, nil)
		for _, change := range changes {
			after++
			requireEqual(t, "revision", change.GetRevision(), after)
		}
		requireEqual(t, "last", last, after)
	}
}

func TestLoaderRejectsInvalidImages(t *testing.T) {
	makeKey := func(key string, revision kv.Revision) kv.KeyValue {
		return kv.KeyValue{Key: []byte(key), CreateRevision: revision, ModRevision: revision, Version: 1}
	}
	addBase := func(key string, revision kv.Revision) func(*Loader) error {
		return func(l *Loader) error { return l.AddBase([]kv.KeyValue{makeKey(key, revision)}) }
	}
	addEvent := func(revision kv.Revision) func(*Loader) error {
		return func(l *Loader) error { return l.AddHistory([]kv.Event{{KV: makeKey("a", revision)}}) }
	}
	// The lower bound is 5. In each case the first call is valid and the second is not.
	for name, calls := range map[string][2]func(*Loader) error{
		"descending keys":            {addBase("b", 2), addBase("a", 2)},
		"duplicate key":              {addBase("a", 2), addBase("a", 3)},
		"empty key":                  {addEvent(4), addBase("", 2)},
		"base after the lower bound": {addBase("a", 5), addBase("b", 6)},
		"base after history":         {addEvent(6), addBase("b", 2)},
		"revision gap":               {addEvent(5), addEvent(7)},
		"repeated revision":          {addEvent(6), addEvent(6)},
		"descending revisions":       {addEvent(6), addEvent(5)},
	} {
		loader := NewLoader(5)
		if first, second := calls[0](loader), calls[1](loader); first != nil || second == nil {
			t.Errorf("%s: got errors %v and %v, expected only the second", name, first, second)
		}
	}
}

// Each revision deletes one key and creates another, so every correct read finds keyCount
// keys, of which exactly one has the revision read. Trim runs right behind the writer.
func TestConcurrentReadsAreCorrectOrCompacted(t *testing.T) {
	const keyCount, writeCount = 200, 15_000
	random, store := rand.New(rand.NewPCG(2, 0)), newSmallSlabStore()
	indexes := random.Perm(20 * keyCount)
	for _, index := range indexes[:keyCount] {
		putKey(t, store, formatKey(index), "value")
	}
	start := store.GetRevision()
	var finished atomic.Bool
	var readCount atomic.Int64
	var group sync.WaitGroup
	group.Go(func() {
		for !finished.Load() {
			store.Trim(store.GetRevision() - 30)
		}
	})
	for lag := range kv.Revision(3) {
		group.Go(func() {
			for !finished.Load() && !t.Failed() {
				if checkConcurrentRead(t, store, max(start, store.GetRevision()-14*lag), keyCount) {
					readCount.Add(1)
				}
			}
		})
	}
	for i := 0; (i < writeCount || readCount.Load() < 100) && !t.Failed(); i++ {
		deleted, created := random.IntN(keyCount), keyCount+random.IntN(len(indexes)-keyCount)
		executeOp(t, store, kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{
			{Delete: &kv.DeleteRequest{Keys: kv.KeyRange{Key: formatKey(indexes[deleted])}}},
			makePut(formatKey(indexes[created]), "value"),
		}}})
		indexes[deleted], indexes[created] = indexes[created], indexes[deleted]
	}
	finished.Store(true)
	group.Wait()
}

// checkConcurrentRead returns false if the revision was compacted.
func checkConcurrentRead(t *testing.T, store *Store, at kv.Revision, keyCount int) bool {
	op := kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{
		{Range: &kv.RangeRequest{Keys: allKeys}},
		{Range: &kv.RangeRequest{Keys: allKeys, CountOnly: true}},
	}}}
	result, readErr := store.Read(&op, at, 0)
	changes, _, scanErr := store.ScanChanges(nil, allKeys, at-1, at, 1)
	if err := errors.Join(readErr, scanErr); err != nil {
		if !errors.Is(err, kv.ErrCompacted) || store.GetHistoryLowerBound() < at {
			t.Errorf("revision %d with lower bound %d: %v", at, store.GetHistoryLowerBound(), err)
		}
		return false
	}
	kvs, count := result.Txn.Results[0].Range.KVs, result.Txn.Results[1].Range.Count
	var newest kv.KeyValue
	for i, keyValue := range kvs {
		if i > 0 && bytes.Compare(kvs[i-1].Key, keyValue.Key) >= 0 {
			t.Errorf("revision %d: key %s follows %s", at, keyValue.Key, kvs[i-1].Key)
		}
		if keyValue.ModRevision > newest.ModRevision {
			newest = keyValue
		}
	}
	if len(kvs) != keyCount || count != int64(keyCount) || newest.ModRevision != at ||
		!bytes.Equal(changes[len(changes)-1].GetKey(), newest.Key) {
		t.Errorf("revision %d: got %d keys, count %d and newest key %+v", at, len(kvs), count, newest)
	}
	return true
}
