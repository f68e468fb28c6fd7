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

// getBounds returns keys as an entry of rangeSet.ends.
func getBounds(keys kv.KeyRange) (start, end string) {
	start, end = string(keys.Key), string(keys.End)
	if keys.IsSingleKey() {
		end = start + "\x00"
	} else if keys.IsUnbounded() {
		end = ""
	}
	return start, end
}

// overlapsRange reports whether the set holds a part of keys, which is not empty.
func (s *rangeSet) overlapsRange(keys kv.KeyRange) bool {
	start, end := getBounds(keys)
	overlaps := s.containsKey(keys.Key)
	s.ends.Ascend(start, func(otherStart, _ string) bool {
		overlaps = overlaps || precedesEnd(otherStart, end)
		return false
	})
	return overlaps
}

func (s *rangeSet) addRange(keys kv.KeyRange) {
	start, end := getBounds(keys)
	if !precedesEnd(start, end) {
		return
	}
	if earlier, _, found := s.findRange(keys.Key); found {
		start = earlier
	}
	var merged []string
	s.ends.Ascend(start, func(otherStart, otherEnd string) bool {
		if !precedesEnd(otherStart, end) {
			return false
		}
		merged = append(merged, otherStart)
		if end != "" && precedesEnd(end, otherEnd) {
			end = otherEnd
		}
		return true
	})
	for _, otherStart := range merged {
		s.ends.Delete(otherStart)
	}
	s.ends.Set(start, end)
}
