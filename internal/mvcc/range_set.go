package mvcc

import (
	"github.com/tidwall/btree"

	"github.com/zorvanne/cutover/kv"
)

// rangeSet is a union of key ranges. The zero value is empty.
type rangeSet struct {
	// ends maps the first key of each disjoint range to the key after it, or to "" if it is unbounded.
	ends btree.Map[string, string]
}

func precedesEnd(key, end string) bool { return end == "" || key < end }

// findRange returns the range that holds key.
func (s *rangeSet) findRange(key []byte) (start, end string, found bool) {
	if s.ends.Len() == 0 {
		return "", "", false
	}
	s.ends.Descend(string(key), func(candidateStart, candidateEnd string) bool {
		start, end, found = candidateStart, candidateEnd, precedesEnd(string(key), candidateEnd)
		return false
	})
	return start, end, found
}

func (s *rangeSet) containsKey(key []byte) bool {
	_, _, found := s.findRange(key)
	return found
}

// addRange reports whether the set already held a part of keys.
func (s *rangeSet) addRange(keys kv.KeyRange) (overlaps bool) {
	start, end := string(keys.Key), string(keys.End)
	if keys.IsSingleKey() {
		end = start + "\x00"
	} else if keys.IsUnbounded() {
		end = ""
	}
	if !precedesEnd(start, end) {
		return false
	}
	if earlier, _, found := s.findRange(keys.Key); found {
		start = earlier
	}
	var merged []string
	s.ends.Ascend(start, func(otherStart, otherEnd string) bool {
		if !precedesEnd(otherStart, end) {
			return false
		}
		if merged = append(merged, otherStart); end != "" && precedesEnd(end, otherEnd) {
			end = otherEnd
		}
		return true
	})
	for _, otherStart := range merged {
		s.ends.Delete(otherStart)
	}
	s.ends.Set(start, end)
	return len(merged) > 0
}
