package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"unsafe"
	"weak"

	"github.com/zorvanne/cutover/kv"
)

// testSlabBytes makes small stores relocate. A record above 128 bytes then has a slab of its own.
const testSlabBytes = 4096

func newSmallSlabStore() *Store {
	store := New()
	store.setMaxSlabBytes(testSlabBytes)
	return store
}

func visitIndex(store *Store, visit func(latest *record)) {
	store.index.traverse(allKeys, &traversal{
		skip:  func(*node, bool) bool { return false },
		visit: func(latest *record) bool { visit(latest); return true },
	})
}

// checkSlabs verifies that the slots refer to exactly the records that the store's slabs count as not dead.
func checkSlabs(t *testing.T, store *Store) {
	t.Helper()
	referenced := map[*record]bool{}
	visitIndex(store, func(latest *record) { referenced[latest] = true })
	for position := store.log.table.Load().start; position < store.log.getEnd(); position++ {
		entry := store.log.getEntry(position)
		referenced[entry.record.Load()], referenced[entry.previous.Load()] = true, true
	}
	delete(referenced, nil)
	for _, owned := range slices.Concat(store.slabs.slabs, store.allocator.unregistered,
		store.relocationAllocator.unregistered) {
		referencedWords := 0
		owned.visitRetained(func(r *record) {
			if !referenced[r] {
				t.Fatalf("key %q at revision %d is neither dead nor referenced", r.getKey(), r.modRevision)
			}
			referencedWords += r.getWordCount()
			delete(referenced, r)
		})
		requireEqual(t, "referenced words of a slab", referencedWords, owned.usedWords-owned.deadWords)
	}
	requireEqual(t, "references outside the store's slabs", len(referenced), 0)
}

func TestRetiredSlabOutlivesReadsAndResults(t *testing.T) {
	store, value := newSmallSlabStore(), string(make([]byte, testSlabBytes))
	putKey(t, store, []byte("read"), value)
	putKey(t, store, []byte("result"), value)
	readSlab := weak.Make((*uint64)(unsafe.Pointer(store.index.find([]byte("read")))))
	resultSlab := weak.Make((*uint64)(unsafe.Pointer(store.index.find([]byte("result")))))
	listReachable := func() []bool {
		runtime.GC()
		return []bool{readSlab.Value() != nil, resultSlab.Value() != nil}
	}
	result, _ := executeOp(t, store, kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey("result")}})
	requireEqual(t, "reachable slabs before Trim", listReachable(), []bool{true, true})

	read := store.beginRead()
	deleteKeys(t, store, allKeys)
	store.Trim(store.GetRevision())
	requireEqual(t, "reachable slabs during a read", listReachable(), []bool{true, true})
	read.endRead()
	requireEqual(t, "reachable slabs while a result is in use", listReachable(), []bool{false, true})
	runtime.KeepAlive(result)
	requireEqual(t, "reachable slabs at the end", listReachable(), []bool{false, false})
	runtime.KeepAlive(store)
}

func TestHeapStaysNearRetainedBytes(t *testing.T) {
	// indexBytesPerKey allows for the index and the lease index, which a small record does not amortize.
	const dataBytes, maxKeyCount, indexBytesPerKey = 12 << 20, 10_000, 32
	// slackBytes allows for two partly filled slabs and a log chunk.
	const slabBytes, slackBytes = 64 << 10, 192 << 10
	for _, valueBytes := range []int{0, 500, 1900, 2100, 64 << 10, 1 << 20} {
		for _, exponent := range []float64{0, 0.9} {
			t.Run(fmt.Sprintf("valueBytes=%d/exponent=%v", valueBytes, exponent), func(t *testing.T) {
				random, keyCount := rand.New(rand.NewPCG(3, 0)), min(maxKeyCount, dataBytes/(headerSize+valueBytes))
				value, store := make([]byte, valueBytes), New()
				store.setMaxSlabBytes(slabBytes)
				put := func(index int) {
					keyValue := kv.KeyValue{Key: formatBenchmarkKey(index), Value: value, Version: 1}
					if index%20 == 0 {
						keyValue.Lease = 1
					}
					store.Apply([]kv.Event{{KV: keyValue}})
				}
				for index := range keyCount {
					put(index)
				}
				for range 8 {
					for range keyCount / 4 {
						put(drawZipfIndex(random, keyCount, exponent))
					}
					store.Trim(store.GetRevision())
				}
				checkSlabs(t, store)
				retainedBytes := getRetainedBytes(store)
				minBytes, maxBytes := 0.9*retainedBytes, 1.3*retainedBytes+float64(indexBytesPerKey*keyCount+slackBytes)
				heapBytes := measureHeap()
				runtime.KeepAlive(store)
				if storeBytes := heapBytes - measureHeap(); storeBytes < minBytes || storeBytes > maxBytes {
					t.Errorf("the store takes %.0f bytes, expected %.0f to %.0f", storeBytes, minBytes, maxBytes)
				}
			})
		}
	}
}

// relocationHistory is a fixed sequence of writes: revision r writes the key keyIndexes[r],
// and deletes it if r is a multiple of 7. Keys are created first, and Zipf-distributed afterwards.
type relocationHistory struct {
	keyCount   int
	keyIndexes []int
}

func (h *relocationHistory) getEvent(revision kv.Revision) kv.Event {
	keyValue := kv.KeyValue{Key: formatKey(h.keyIndexes[revision]), ModRevision: revision}
	if revision%7 == 0 {
		return kv.Event{Type: kv.EventDelete, KV: keyValue}
	}
	keyValue.Value = bytes.Repeat(fmt.Appendf(nil, "%d,", revision), 1+int(revision%16))
	keyValue.CreateRevision, keyValue.Version, keyValue.Lease = 1, int64(revision), kv.LeaseID(revision%2)
	return kv.Event{KV: keyValue}
}

func (h *relocationHistory) listKeys(at kv.Revision) map[string]uint64 {
	lastWrites := make([]kv.Revision, h.keyCount)
	for revision := kv.Revision(2); revision <= at; revision++ {
		lastWrites[h.keyIndexes[revision]] = revision
	}
	hashes := map[string]uint64{}
	for _, revision := range lastWrites {
		if event := h.getEvent(revision); event.Type == kv.EventPut {
			hashes[string(event.KV.Key)] = HashKeyValue(&event.KV)
		}
	}
	return hashes
}

// checkRead reads revision at in three ways, and checks the results after a collection.
func (h *relocationHistory) checkRead(t *testing.T, store *Store, at kv.Revision) (compacted bool) {
	previous, _, scanErr := store.ScanKeys(at-1, nil, math.MaxInt)
	result, readErr := store.Read(&kv.Op{Range: &kv.RangeRequest{Keys: allKeys}}, at, 0)
	changes, _, changesErr := store.ScanChanges(nil, kv.KeyRange{Key: formatKey(h.keyIndexes[at])}, at-1, at, 1)
	if err := errors.Join(scanErr, readErr, changesErr); err != nil {
		if !errors.Is(err, kv.ErrCompacted) || store.GetHistoryLowerBound() < at {
			t.Errorf("revision %d with lower bound %d: %v", at, store.GetHistoryLowerBound(), err)
		}
		return true
	}
	runtime.GC()
	for revision, kvs := range map[kv.Revision][]kv.KeyValue{at - 1: previous, at: result.Range.KVs} {
		expected := h.listKeys(revision)
		if len(kvs) != len(expected) || slices.ContainsFunc(kvs, func(pair kv.KeyValue) bool {
			return expected[string(pair.Key)] != HashKeyValue(&pair)
		}) {
			t.Errorf("the %d keys at revision %d differ from the %d expected keys", len(kvs), revision, len(expected))
		}
	}
	event, expected := changes[0].GetEvent(true), h.getEvent(at)
	var previousHash uint64
	if event.Previous != nil {
		previousHash = HashKeyValue(event.Previous)
	}
	if HashKeyValue(&event.KV) != HashKeyValue(&expected.KV) ||
		previousHash != h.listKeys(at - 1)[string(event.KV.Key)] {
		t.Errorf("revision %d: got event %+v with previous %+v", at, event, event.Previous)
	}
	return false
}

// Trim relocates records and the collector frees their slabs while the writer and the readers run.
func TestRelocationUnderConcurrentReads(t *testing.T) {
	const keyCount, roundCount, writesPerRound, retainedRevisions = 400, 60, 300, 200
	random, store := rand.New(rand.NewPCG(4, 0)), newSmallSlabStore()
	history := &relocationHistory{keyCount: keyCount, keyIndexes: append([]int{0, 0}, random.Perm(keyCount)...)}
	for range roundCount * writesPerRound {
		history.keyIndexes = append(history.keyIndexes, drawZipfIndex(random, keyCount, 0.6))
	}
	write := func(count int) {
		for range count {
			store.Apply([]kv.Event{history.getEvent(store.GetRevision() + 1)})
		}
	}
	write(keyCount)
	var readCount atomic.Int64
	for round := 0; round < roundCount && !t.Failed(); round++ {
		var group sync.WaitGroup
		lowerBound := store.GetRevision() - retainedRevisions
		group.Go(func() { write(writesPerRound) })
		group.Go(func() { store.Trim(lowerBound) })
		group.Go(runtime.GC)
		// Trim may overtake the first reader. The second reads the oldest versions that it must keep.
		for _, at := range []kv.Revision{lowerBound - 50, lowerBound + 1, lowerBound + retainedRevisions} {
			group.Go(func() {
				if !history.checkRead(t, store, at) {
					readCount.Add(1)
				}
			})
		}
		group.Wait()
		checkSlabs(t, store)
	}
	requireEqual(t, "every read at or after the lower bound succeeded", readCount.Load() >= 2*roundCount, true)
	requireEqual(t, "Trim relocated records", store.relocationAllocator.current != nil, true)
}
