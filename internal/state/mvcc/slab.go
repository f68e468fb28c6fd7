package mvcc

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/zorvanne/cutover/kv"
)

const (
	defaultMaxSlabBytes = 512 << 10
	// A record above 1/minRecordsPerSlab of a slab has a slab of its own, which bounds a slab's unused tail.
	minRecordsPerSlab = 32
	// Trim relocates records until the dead bytes are at most 1/retainedBytesPerDeadByte of the retained bytes.
	retainedBytesPerDeadByte = 4
	wordSize                 = 8
	headerWords              = headerSize / wordSize
)

// slab is one pointer-free allocation of consecutive records. It is append-only, and
// the collector frees it once Trim has retired it and no read or result refers to it.
type slab struct {
	words []uint64
	// The allocator owns usedWords and lastPosition, the highest of any record, while this is its current slab.
	usedWords    int
	lastPosition logPosition
	// deadWords counts the records to which no slot refers. deadBits has bit offset/headerWords set for each.
	deadWords int
	deadBits  []uint64
}

func countWords(byteCount int) int { return (byteCount + wordSize - 1) / wordSize }

func (s *slab) getAddress() uintptr { return uintptr(unsafe.Pointer(&s.words[0])) }

func (s *slab) reserveWords(wordCount int, position logPosition) *record {
	r := (*record)(unsafe.Pointer(&s.words[s.usedWords]))
	s.usedWords += wordCount
	s.lastPosition = max(s.lastPosition, position)
	return r
}

// isDead reports whether markDead has been called for the record at offset, in words.
func (s *slab) isDead(offset int) bool {
	bit := offset / headerWords
	return s.deadBits != nil && s.deadBits[bit/64]>>(bit%64)&1 == 1
}

// visitRetained calls visit with each record that is not dead.
func (s *slab) visitRetained(visit func(*record)) {
	for offset := 0; offset < s.usedWords; {
		r := (*record)(unsafe.Pointer(&s.words[offset]))
		if !s.isDead(offset) {
			visit(r)
		}
		offset += r.getWordCount()
	}
}

// allocator fills one slab at a time. It is not safe for concurrent use.
type allocator struct {
	maxSlabWords int
	current      *slab
	// expectedWords, if positive, is the size of the records still to come, which then sets that of the slabs.
	expectedWords int
	// unregistered owns the slabs that are not yet in the slabTable.
	unregistered []*slab
}

// allocate returns zeroed memory for a record of byteCount bytes at position.
func (a *allocator) allocate(byteCount int, position logPosition) *record {
	wordCount, maxRecordWords := countWords(byteCount), a.maxSlabWords/minRecordsPerSlab
	if wordCount > maxRecordWords {
		return a.addSlab(wordCount).reserveWords(wordCount, position)
	}
	remainingWords := a.expectedWords
	a.expectedWords = max(0, remainingWords-wordCount)
	switch {
	case a.current != nil && a.current.usedWords+wordCount <= len(a.current.words):
	case remainingWords > 0:
		a.current = a.addSlab(min(max(remainingWords, wordCount), a.maxSlabWords))
	case a.current == nil:
		a.current = a.addSlab(maxRecordWords)
	default:
		// Slabs double up to the maximum, so that a small store stays small.
		a.current = a.addSlab(min(2*len(a.current.words), a.maxSlabWords))
	}
	return a.current.reserveWords(wordCount, position)
}

// expectRecord announces a record that newRecord will copy.
func (a *allocator) expectRecord(source *kv.KeyValue) {
	if wordCount := countWords(headerSize + len(source.Key) + len(source.Value)); wordCount <= a.maxSlabWords/
		minRecordsPerSlab {
		a.expectedWords += wordCount
	}
}

func (a *allocator) addSlab(wordCount int) *slab {
	added := &slab{words: make([]uint64, wordCount)}
	a.unregistered = append(a.unregistered, added)
	return added
}

// takeUnregistered returns the slabs created since the last call.
func (a *allocator) takeUnregistered() []*slab {
	slabs := a.unregistered
	a.unregistered = nil
	return slabs
}

// slabTable owns a store's slabs and tracks their dead records. It is not safe for concurrent use.
type slabTable struct {
	// slabs is ordered by address. The collector does not move heap objects.
	slabs []*slab
	// addresses holds the address of each, so that a search visits no slab.
	addresses []uintptr
}

func compareAddresses(a, b *slab) int { return cmp.Compare(a.getAddress(), b.getAddress()) }

func (t *slabTable) register(slabs []*slab) {
	t.slabs = append(t.slabs, slabs...)
	slices.SortFunc(t.slabs, compareAddresses)
	t.addresses = t.addresses[:0]
	for _, s := range t.slabs {
		t.addresses = append(t.addresses, s.getAddress())
	}
}

// markDead accounts for r, to which no slot refers any more.
func (t *slabTable) markDead(r *record) {
	address := uintptr(unsafe.Pointer(r))
	following, _ := slices.BinarySearch(t.addresses, address+1)
	s := t.slabs[following-1]
	s.deadWords += r.getWordCount()
	if s.deadBits == nil {
		s.deadBits = make([]uint64, len(s.words)/headerWords/64+1)
	}
	bit := int(address-s.getAddress()) / headerSize
	s.deadBits[bit/64] |= 1 << (bit % 64)
}

// removeSparse removes and returns the slabs without a live record, and the sparsest of the others
// until the dead bytes are within their limit. It keeps each slab that is in open, which
// allocators may still fill, or that has a record at or after position end.
func (t *slabTable) removeSparse(end logPosition, open ...*slab) []*slab {
	var kept, candidates []*slab
	var deadWords, retainedWords int
	for _, s := range t.slabs {
		if slices.Contains(open, s) {
			kept = append(kept, s)
			continue
		}
		retainedWords += s.usedWords - s.deadWords
		if s.lastPosition >= end {
			kept = append(kept, s)
			continue
		}
		deadWords += s.deadWords
		candidates = append(candidates, s)
	}
	slices.SortFunc(candidates, func(a, b *slab) int { return cmp.Compare(b.getDeadShare(), a.getDeadShare()) })
	count := 0
	for ; count < len(candidates) &&
		(candidates[count].getDeadShare() == 1 || deadWords*retainedBytesPerDeadByte > retainedWords); count++ {
		deadWords -= candidates[count].deadWords
	}
	t.slabs = nil
	t.register(append(kept, candidates[count:]...))
	return candidates[:count]
}

func (s *slab) getDeadShare() float64 { return float64(s.deadWords) / float64(s.usedWords) }
