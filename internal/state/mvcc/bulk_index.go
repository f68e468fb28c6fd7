package mvcc

import (
	"bytes"
	"cmp"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"
)

const (
	// loadedFanOut leaves room in loaded nodes, so that the first inserts do not split them all.
	loadedFanOut = maxFanOut * 7 / 8
	// bucketLength is the mean number of records in a bucket, whose keys then fit in a core's cache.
	bucketLength = 4096
)

// bucket is a range of keys that one goroutine indexes.
type bucket struct {
	// history is in log order.
	base, history []*record

	leaves            []*node
	lowerBounds       [][]byte
	leasedRecords     []*record
	digest            uint64
	keyCount, sizeSum int64
	maxRecordBytes    int
}

// buildIndex fills the index, the log and the totals of an empty store. base is in key order, and history in log order.
func (s *Store) buildIndex(base, history []*record, runSteps StepRunner) {
	buckets, previous := splitIntoBuckets(base, history, runSteps), make([]*record, len(history))
	runSteps(len(buckets), func(index int) { buckets[index].buildLeaves(previous) })
	var leaves []*node
	var lowerBounds [][]byte
	for _, built := range buckets {
		leaves, lowerBounds = append(leaves, built.leaves...), append(lowerBounds, built.lowerBounds...)
		s.digest.Add(built.digest)
		s.keyCount.Add(built.keyCount)
		s.liveBytes.Add(built.sizeSum)
		s.raiseMaxRecordBytes(built.maxRecordBytes)
		for _, r := range built.leasedRecords {
			s.addLeaseKey(r)
		}
	}
	if len(leaves) > 0 {
		s.index.root.Store(buildTree(leaves, lowerBounds))
	}
	for index, r := range history {
		s.log.append(r, previous[index])
	}
	s.historyBytes.Store(s.log.historyTotal)
}

// StepRunner calls runStep for each index below stepCount, in any order and on any goroutines. A step takes about a
// millisecond.
type StepRunner func(stepCount int, runStep func(index int))

func runInParallel(taskCount int, runTask func(index int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range taskCount {
		group.Go(func() error {
			runTask(index)
			return nil
		})
	}
	_ = group.Wait() // No task fails.
}

// splitIntoBuckets returns buckets in key order. Their bounds are a sample of the keys.
func splitIntoBuckets(base, history []*record, runSteps StepRunner) []bucket {
	var bounds [][]byte
	for _, records := range [][]*record{base, history} {
		for index := bucketLength; index < len(records); index += bucketLength {
			bounds = append(bounds, bytes.Clone(records[index].getKey()))
		}
	}
	slices.SortFunc(bounds, bytes.Compare)
	bounds = slices.CompactFunc(bounds, bytes.Equal)

	bucketIndexes := make([]int32, len(history))
	runSteps((len(history)+bucketLength-1)/bucketLength, func(part int) {
		for index := part * bucketLength; index < min((part+1)*bucketLength, len(history)); index++ {
			key := history[index].getKey()
			bucketIndexes[index] = int32(sort.Search(len(bounds), func(i int) bool {
				return bytes.Compare(bounds[i], key) > 0
			}))
		}
	})
	buckets := make([]bucket, len(bounds)+1)
	for index, r := range history {
		chosen := &buckets[bucketIndexes[index]]
		chosen.history = append(chosen.history, r)
	}
	for index, bound := range bounds {
		count := sort.Search(len(base), func(i int) bool { return bytes.Compare(base[i].getKey(), bound) >= 0 })
		buckets[index].base, base = base[:count], base[count:]
	}
	buckets[len(bounds)].base = base
	return buckets
}

// buildLeaves also sets, for each record of b.history, the element of previous to the record that it replaced.
func (b *bucket) buildLeaves(previous []*record) {
	latest := b.mergeVersions(previous)
	for records := range slices.Chunk(latest, loadedFanOut) {
		b.leaves = append(b.leaves, new(node).spliceLeaf(0, 0, records...).summarize())
		b.lowerBounds = append(b.lowerBounds, records[0].getKey())
		for _, r := range records {
			if !r.isLive() {
				continue
			}
			b.digest += r.hash
			b.keyCount++
			b.sizeSum += int64(r.getSize())
			b.maxRecordBytes = max(b.maxRecordBytes, r.getSize())
			if r.lease != 0 {
				b.leasedRecords = append(b.leasedRecords, r)
			}
		}
	}
}

// mergeVersions returns the latest record of each key, in key order.
func (b *bucket) mergeVersions(previous []*record) []*record {
	sortByKey(b.history)
	base, latest := b.base, make([]*record, 0, len(b.base)+len(b.history))
	for _, r := range b.history {
		for len(base) > 0 && bytes.Compare(base[0].getKey(), r.getKey()) <= 0 {
			latest, base = append(latest, base[0]), base[1:]
		}
		if last := len(latest) - 1; last >= 0 && bytes.Equal(latest[last].getKey(), r.getKey()) {
			previous[r.position-firstPosition], latest[last] = latest[last], r
		} else {
			latest = append(latest, r)
		}
	}
	return append(latest, base...)
}

// sortByKey is a stable sort. It compares the eight bytes that follow the keys' common prefix, and reads the records,
// which are scattered over the heap, only if those are equal.
func sortByKey(records []*record) {
	if len(records) == 0 {
		return
	}
	prefix := records[0].getKey()
	for _, r := range records {
		if key := r.getKey(); !bytes.HasPrefix(key, prefix) {
			prefix = prefix[:countCommonBytes(key, prefix)]
		}
	}
	type sortKey struct {
		abbreviation uint64
		index        int
	}
	keys := make([]sortKey, len(records))
	for index, r := range records {
		keys[index] = sortKey{abbreviateKey(r.getKey()[len(prefix):]), index}
	}
	unsorted := slices.Clone(records)
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.abbreviation != b.abbreviation {
			return cmp.Compare(a.abbreviation, b.abbreviation)
		}
		return cmp.Or(bytes.Compare(unsorted[a.index].getKey(), unsorted[b.index].getKey()), a.index-b.index)
	})
	for index, key := range keys {
		records[index] = unsorted[key.index]
	}
}

// buildTree returns the root above level, which is not empty. lowerBounds holds the first key of each of its nodes.
func buildTree(level []*node, lowerBounds [][]byte) *node {
	for len(level) > 1 {
		var parents []*node
		var parentBounds [][]byte
		for start := 0; start < len(level); start += loadedFanOut {
			end := min(start+loadedFanOut, len(level))
			parent := newInner(level[start:end], lowerBounds[start+1:end])
			parents = append(parents, parent.summarize())
			parentBounds = append(parentBounds, lowerBounds[start])
		}
		level, lowerBounds = parents, parentBounds
	}
	return level[0]
}
