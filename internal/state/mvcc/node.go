package mvcc

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"runtime"
	"sort"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/zorvanne/cutover/kv"
)

const (
	// maxFanOut is the most records in a leaf and the most children of an inner node.
	// A node holds one more until it is split, and then fills five cache lines.
	maxFanOut     = 31
	cacheLineSize = 64
	// maxPrefetchBytes bounds the separators or the value that are loaded in advance.
	maxPrefetchBytes = 16 * cacheLineSize
	// maxPrefixBytes fill a cache line, with their length and the allocator's header.
	maxPrefixBytes = cacheLineSize - 1 - wordSize
)

// node is a B+tree node. Its set of keys is immutable: the writer replaces a
// record or a child in place, and copies the node to add or remove one. A reader
// in a replaced node still finds every revision that was complete when it began.
type node struct {
	// branches is nil in a leaf.
	branches *branches
	// lastChange bounds the revisions of the subtree's records from above, and
	// liveCount counts those that are puts. Bit i of liveMask is set if record i is a put, or
	// child i holds one. The writer stores lastChange first.
	lastChange atomic.Int64
	liveCount  atomic.Uint32
	liveMask   atomic.Uint32
	// width is the number of records or children.
	width int
	// fingerprints[i] is a hash of the key of records[i], so that a point lookup
	// reads about one record, where a binary search misses the cache on five.
	fingerprints [maxFanOut + 1]byte
	// records holds the latest record of each key of a leaf.
	records [maxFanOut + 1]recordSlot
}

// branches is the content of an inner node. Separator i, the lower bound
// of children[i+1], is separators[offsets[i]:offsets[i+1]].
type branches struct {
	// Every separator starts with prefix[:prefixLength], and its abbreviation is the next eight bytes. A search reads
	// a separator only if the key has the same abbreviation. The unused abbreviations are math.MaxUint64.
	prefixLength  uint8
	prefix        [maxPrefixBytes]byte
	abbreviations [maxFanOut + 1]uint64
	children      [maxFanOut + 1]atomic.Pointer[node]
	separators    []byte
	offsets       [maxFanOut + 1]uint32
}

func computeFingerprint(key []byte) byte { return byte(xxh3.Hash(key)) }

// spliceLeaf returns a copy of leaf n with removeCount records at index replaced by inserted.
func (n *node) spliceLeaf(index, removeCount int, inserted ...*record) *node {
	leaf := &node{width: n.width - removeCount + len(inserted), fingerprints: n.fingerprints}
	copy(leaf.records[:], n.records[:index])
	copy(leaf.records[index+len(inserted):], n.records[index+removeCount:n.width])
	copy(leaf.fingerprints[index+len(inserted):], n.fingerprints[index+removeCount:])
	mask := n.liveMask.Load()
	leaf.liveMask.Store(mask&(1<<index-1) | mask>>(index+removeCount)<<(index+len(inserted)))
	for i, r := range inserted {
		leaf.setLiveBit(index+i, r.isLive())
		leaf.records[index+i].Store(r)
		leaf.fingerprints[index+i] = computeFingerprint(r.getKey())
	}
	return leaf
}

// newInner copies separators, of which there is one fewer than children.
func newInner(children []*node, separators [][]byte) *node {
	b := &branches{separators: bytes.Join(separators, nil)}
	inner := &node{branches: b, width: len(children)}
	for i, child := range children {
		b.children[i].Store(child)
		inner.setLiveBit(i, child.liveCount.Load() > 0)
	}
	for i, separator := range separators {
		b.offsets[i+1] = b.offsets[i] + uint32(len(separator))
	}
	if len(separators) > 0 {
		first := separators[0]
		b.prefixLength = uint8(copy(b.prefix[:], first[:countCommonBytes(first, separators[len(separators)-1])]))
	}
	for i := range b.abbreviations {
		if b.abbreviations[i] = math.MaxUint64; i < len(separators) {
			b.abbreviations[i] = abbreviateKey(separators[i][b.prefixLength:])
		}
	}
	return inner
}

// countCommonBytes returns the length of the common prefix of a and b.
func countCommonBytes(a, b []byte) (count int) {
	for count < len(a) && count < len(b) && a[count] == b[count] {
		count++
	}
	return count
}

// abbreviateKey returns the first eight bytes of key, padded with zeros. A lower result implies a lower key.
func abbreviateKey(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var abbreviation uint64
	for index, value := range key {
		abbreviation |= uint64(value) << (56 - 8*index)
	}
	return abbreviation
}

// unpackInner returns the arguments of newInner that rebuild n.
func (n *node) unpackInner() (children []*node, separators [][]byte) {
	children, separators = make([]*node, n.width, n.width+1), make([][]byte, n.width-1, n.width)
	for i := range children {
		children[i] = n.getChild(i)
	}
	for i := range separators {
		separators[i] = n.branches.getSeparator(i)
	}
	return children, separators
}

func (b *branches) getSeparator(index int) []byte {
	return b.separators[b.offsets[index]:b.offsets[index+1]]
}

func (n *node) isLeaf() bool             { return n.branches == nil }
func (n *node) getChild(index int) *node { return n.branches.children[index].Load() }

// prefetch loads one word of each cache line that a search of n may read. The loads
// are independent, so their cache misses overlap, which those of the search do not.
func (n *node) prefetch() {
	const wordsPerLine = cacheLineSize / wordSize
	if n.isLeaf() {
		for i := 0; i < len(n.records); i += wordsPerLine {
			n.records[i].address.Load()
		}
		return
	}
	b := n.branches
	sum := uint64(b.prefixLength)
	for i := 0; i < len(b.children); i += wordsPerLine {
		b.children[i].Load()
		sum += b.abbreviations[i]
	}
	runtime.KeepAlive(sum)
}

// prefetchBytes loads one byte of each cache line of the first maxPrefetchBytes of data.
func prefetchBytes(data []byte) {
	var sum byte
	for offset := 0; offset < min(len(data), maxPrefetchBytes); offset += cacheLineSize {
		sum += data[offset]
	}
	runtime.KeepAlive(sum)
}

func (n *node) hasChangedAfter(revision kv.Revision) bool {
	return kv.Revision(n.lastChange.Load()) > revision
}

// getCountAt returns the subtree's number of keys at revision, unless it has changed since.
func (n *node) getCountAt(revision kv.Revision) (count int64, known bool) {
	count = int64(n.liveCount.Load())
	return count, !n.hasChangedAfter(revision)
}

// getMaskAt returns a bit for each record or child that may hold a key at revision.
func (n *node) getMaskAt(revision kv.Revision) uint32 {
	if mask := n.liveMask.Load(); !n.hasChangedAfter(revision) {
		return mask
	}
	return math.MaxUint32
}

func (n *node) setLiveBit(index int, isLive bool) {
	if mask := n.liveMask.Load(); isLive != (mask>>index&1 == 1) {
		n.liveMask.Store(mask ^ 1<<index)
	}
}

func (n *node) findChild(key []byte) int {
	n.prefetch()
	return n.searchSeparators(key)
}

// searchSeparators returns the number of separators at or before key.
func (n *node) searchSeparators(key []byte) int {
	b := n.branches
	if prefix := b.prefix[:b.prefixLength]; !bytes.HasPrefix(key, prefix) {
		if bytes.Compare(key, prefix) < 0 {
			return 0
		}
		return n.width - 1
	}
	abbreviation, start := abbreviateKey(key[b.prefixLength:]), 0
	for step := len(b.abbreviations) / 2; step > 0; step /= 2 {
		// A branch here would be mispredicted half of the time.
		_, isLess := bits.Sub64(b.abbreviations[start+step-1], abbreviation, 0)
		start += step * int(isLess)
	}
	end := start
	for end < n.width-1 && b.abbreviations[end] == abbreviation {
		end++
	}
	if end == start {
		return start
	}
	prefetchBytes(b.separators[b.offsets[start]:b.offsets[end]])
	return start + sort.Search(end-start, func(i int) bool { return bytes.Compare(b.getSeparator(start+i), key) > 0 })
}

// findRecord returns the record of key and its index, or nil.
func (n *node) findRecord(key []byte) (int, *record) {
	n.prefetch()
	fingerprint := computeFingerprint(key)
	for index, candidate := range n.fingerprints[:n.width] {
		if candidate == fingerprint {
			if r := n.records[index].Load(); bytes.Equal(r.getKey(), key) {
				return index, r
			}
		}
	}
	return 0, nil
}

// findLowerBound returns the index of the first record at or after key.
func (n *node) findLowerBound(key []byte) int {
	return sort.Search(n.width, func(i int) bool { return bytes.Compare(n.records[i].Load().getKey(), key) >= 0 })
}

// summarize computes lastChange and liveCount of an unpublished node, and returns it.
func (n *node) summarize() *node {
	var lastChange int64
	var liveCount uint32
	for i := range n.width {
		if !n.isLeaf() {
			child := n.getChild(i)
			lastChange = max(lastChange, child.lastChange.Load())
			liveCount += child.liveCount.Load()
			continue
		}
		r := n.records[i].Load()
		lastChange = max(lastChange, int64(r.modRevision))
		if r.isLive() {
			liveCount++
		}
	}
	n.lastChange.Store(lastChange)
	n.liveCount.Store(liveCount)
	return n
}

// inheritSummary copies the summary of the node that n replaces, and returns n.
func (n *node) inheritSummary(replaced *node) *node {
	n.lastChange.Store(replaced.lastChange.Load())
	n.liveCount.Store(replaced.liveCount.Load())
	return n
}

// split divides an unpublished node into two halves.
func (n *node) split() (left *node, separator []byte, right *node) {
	middle := n.width / 2
	if n.isLeaf() {
		left, right = n.spliceLeaf(middle, n.width-middle), n.spliceLeaf(0, middle)
		separator = right.records[0].Load().getKey()
	} else {
		children, separators := n.unpackInner()
		left, right = newInner(children[:middle], separators[:middle-1]),
			newInner(children[middle:], separators[middle:])
		separator = separators[middle-1]
	}
	return left.summarize(), separator, right.summarize()
}
