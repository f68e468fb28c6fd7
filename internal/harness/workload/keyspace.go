package workload

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/kv"
)

const (
	// A paginated read asks for about pageBytes, and for at most maxPageKeys keys.
	pageBytes   = 1 << 20
	maxPageKeys = 1000
	// scanRangeKeyCount is about the number of preloaded keys in each range of a scan.
	scanRangeKeyCount = 10_000
)

// keyspace selects the keys, prefixes and value sizes of one keyspace. It is immutable.
type keyspace struct {
	index                 int
	keyCount, prefixCount uint64
	holdsLocks            bool
	keys, prefixes        zipfSampler
	sizes                 []int
	cumulativeWeights     []float64
	pageKeyCount          int
}

// ListKeyspaces returns the keyspaces of load as a history numbers them.
func ListKeyspaces(load *scenario.Scenario) history.Keyspaces {
	var shapes history.Keyspaces
	for _, name := range load.KeyspaceNames {
		shapes = append(shapes, history.Keyspace{Name: name, PrefixCount: uint64(load.Keyspaces[name].PrefixCount)})
	}
	return shapes
}

func newKeyspace(index int, description *scenario.Keyspace) *keyspace {
	k := &keyspace{
		index: index, keyCount: uint64(description.KeyCount), prefixCount: uint64(description.PrefixCount),
		holdsLocks: description.HoldsLocks,
	}
	k.keys = newZipfSampler(k.keyCount, description.ZipfExponent)
	k.prefixes = newZipfSampler(k.prefixCount, description.ZipfExponent)
	var totalWeight, weightedBytes float64
	for _, size := range slices.Sorted(maps.Keys(description.ValueBytes)) {
		if weight := description.ValueBytes[size]; weight > 0 {
			k.sizes = append(k.sizes, max(int(size), minValueBytes))
			totalWeight += weight
			weightedBytes += weight * float64(k.sizes[len(k.sizes)-1])
			k.cumulativeWeights = append(k.cumulativeWeights, totalWeight)
		}
	}
	k.pageKeyCount = min(max(int(pageBytes*totalWeight/weightedBytes), 1), maxPageKeys)
	return k
}

// sampleCumulative draws an index by weight, given the running totals of the weights.
func sampleCumulative(cumulativeWeights []float64, random *rand.Rand) int {
	index, _ := slices.BinarySearch(cumulativeWeights, (1-random.Float64())*cumulativeWeights[len(cumulativeWeights)-1])
	return index
}

func (k *keyspace) sampleValueSize(random *rand.Rand) int {
	return k.sizes[sampleCumulative(k.cumulativeWeights, random)]
}

func (k *keyspace) sampleKey(random *rand.Rand) history.Key {
	return history.NewKey(k.index, k.keys.sample(random))
}

func (k *keyspace) sampleLock(random *rand.Rand) history.Key {
	return history.NewLockKey(k.index, k.keys.sample(random))
}

// sampleScope selects a scope. The key scope of a keyspace of locks is a lock.
func (k *keyspace) sampleScope(scope scenario.Scope, random *rand.Rand) history.Scope {
	switch {
	case scope == scenario.ScopeKeyspace:
		return k.getWholeScope()
	case scope == scenario.ScopePrefix:
		return history.Scope{Type: history.ScopePrefix, Key: history.NewKey(k.index, k.prefixes.sample(random))}
	case k.holdsLocks:
		return history.Scope{Type: history.ScopeKey, Key: k.sampleLock(random)}
	}
	return history.Scope{Type: history.ScopeKey, Key: k.sampleKey(random)}
}

func (k *keyspace) getWholeScope() history.Scope {
	return history.Scope{Type: history.ScopeKeyspace, Key: history.NewKey(k.index, 0)}
}

// listScanRanges divides the whole keyspace at some of its prefixes. etcd counts every key of a page's range, so pages
// that all reached to the last key would take quadratic time.
func (k *keyspace) listScanRanges(shapes history.Keyspaces) []kv.KeyRange {
	rangeCount := min(k.keyCount/scanRangeKeyCount, k.prefixCount)
	var starts [][]byte
	for index := uint64(1); index < rangeCount; index++ {
		prefix := history.NewKey(k.index, index*k.prefixCount/rangeCount)
		starts = append(starts, shapes.GetRange(history.Scope{Type: history.ScopePrefix, Key: prefix}).Key)
	}
	slices.SortFunc(starts, bytes.Compare)
	var ranges []kv.KeyRange
	remaining := shapes.GetRange(k.getWholeScope())
	for _, start := range starts {
		ranges, remaining.Key = append(ranges, kv.KeyRange{Key: remaining.Key, End: start}), start
	}
	return append(ranges, remaining)
}

// sampleBatch selects a key and those that follow it in its prefix, wrapping
// around. A prefix with fewer than batchSize keys is selected whole.
func (k *keyspace) sampleBatch(batchSize int, random *rand.Rand) []history.Key {
	first := k.keys.sample(random)
	prefix, position := first%k.prefixCount, first/k.prefixCount
	prefixKeyCount := (k.keyCount - prefix + k.prefixCount - 1) / k.prefixCount
	keys := make([]history.Key, min(uint64(batchSize), prefixKeyCount))
	for i := range keys {
		keys[i] = history.NewKey(k.index, prefix+(position+uint64(i))%prefixKeyCount*k.prefixCount)
	}
	return keys
}

// sampleLeaseKey returns a key past the preloaded ones, under a selected prefix.
// Distinct serial numbers give distinct keys.
func (k *keyspace) sampleLeaseKey(serial uint64, random *rand.Rand) history.Key {
	firstPosition := (k.keyCount + k.prefixCount - 1) / k.prefixCount
	return history.NewKey(k.index, (firstPosition+serial)*k.prefixCount+k.prefixes.sample(random))
}
