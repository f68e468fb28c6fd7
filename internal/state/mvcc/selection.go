package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// minSortBatch is the least number of records that a selection with a limit collects between two sorts.
const minSortBatch = 16

// selection collects the records of a range's reply. Its memory is proportional to the reply, not to the range.
type selection struct {
	execution *execution
	request   *kv.RangeRequest
	// remainingBytes is reduced by each record that is certain to be in the reply.
	remainingBytes int
	records        []*record
	matchCount     int64
	// cutoff, if set, is the last of Limit records, so a record that does not precede it is not in the reply.
	cutoff *record
}

// isReversed reports whether addRecord expects the records in descending key order.
func (s *selection) isReversed() bool { return s.request.SortBy == kv.FieldKey && s.request.Descending }

// addRecord takes the next record of the range. It returns false once the reply is complete or remainingBytes is
// negative.
func (s *selection) addRecord(r *record) bool {
	if !passesFilters(r, s.request) {
		return true
	}
	s.matchCount++
	limit := s.request.Limit
	switch {
	case limit <= 0 || s.request.SortBy == kv.FieldKey:
		if s.hasMore() {
			return false
		}
		s.records = append(s.records, r)
		s.remainingBytes -= r.getReplySize(s.request.KeysOnly)
	case !s.hasMore():
		s.records = append(s.records, r)
		s.remainingBytes -= kv.KeyValueOverheadBytes
	case s.cutoff == nil || s.compareRecords(r, s.cutoff) < 0:
		s.records = append(s.records, r)
		if limit == 1 || int64(len(s.records))-limit >= max(limit, minSortBatch) {
			s.cutoff = s.listRecords()[limit-1]
		}
	}
	return s.remainingBytes >= 0
}

func (s *selection) hasMore() bool { return s.request.Limit > 0 && s.matchCount > s.request.Limit }

// listRecords returns the reply's records in the order that the request asks for, with ties in key order.
func (s *selection) listRecords() []*record {
	if s.request.SortBy != kv.FieldKey {
		slices.SortStableFunc(s.records, s.compareRecords)
	}
	if s.hasMore() {
		s.records = s.records[:s.request.Limit]
	}
	return s.records
}

func (s *selection) compareRecords(a, b *record) int {
	s.execution.countStep(0)
	if s.execution.interruption != nil {
		return 0
	}
	if s.request.Descending {
		a, b = b, a
	}
	if s.request.SortBy == kv.FieldValue {
		return s.execution.compareValues(a, b)
	}
	return cmp.Compare(a.getNumber(s.request.SortBy), b.getNumber(s.request.SortBy))
}

// compareValues records a write's comparisons of long common prefixes, because each of its ranges may repeat them.
func (e *execution) compareValues(a, b *record) int {
	const minPrefixBytes, maxOrderCount = 4 << 10, 1 << 20
	if !e.isExclusive || min(a.valueLength, b.valueLength) < minPrefixBytes ||
		!bytes.Equal(a.getValue()[:bytesPerStep], b.getValue()[:bytesPerStep]) {
		e.countStep(int(min(a.valueLength, b.valueLength)))
		return bytes.Compare(a.getValue(), b.getValue())
	}
	order, found := e.valueOrders[[2]*record{a, b}]
	if !found {
		if len(e.valueOrders)%maxOrderCount == 0 {
			e.valueOrders = map[[2]*record]int{}
		}
		e.countStep(int(min(a.valueLength, b.valueLength)))
		order = bytes.Compare(a.getValue(), b.getValue())
		e.valueOrders[[2]*record{a, b}] = order
	}
	return order
}
