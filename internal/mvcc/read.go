package mvcc

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// Read executes the read-only op as if head were the current revision.
// It returns kv.CodeCompacted if Trim passes a revision that op reads.
func (s *Store) Read(op *kv.Op, head, compaction kv.Revision) (kv.OpResult, error) {
	return s.ReadWithin(op, head, compaction, 0)
}

// ReadWithin is Read, but returns kv.CodeReplyTooLarge instead of building a
// result whose GetSize exceeds maxReplyBytes. 0 is no limit.
func (s *Store) ReadWithin(op *kv.Op, head, compaction kv.Revision, maxReplyBytes int) (kv.OpResult, error) {
	if !op.IsReadOnly() {
		return kv.OpResult{}, kv.NewError(kv.CodeInvalidRequest, "op is not read-only")
	}
	if err := checkNotFuture(head, s.GetRevision()); err != nil {
		return kv.OpResult{}, err
	}
	defer s.beginRead().endRead()
	e := execution{write: write{store: s, base: head}, environment: Environment{Compaction: compaction, MaxReplyBytes: maxReplyBytes}, oldestRead: head, isRead: true}
	err := e.prepare(op)
	var result kv.OpResult
	if err == nil {
		result = e.run(op)
	}
	if err = cmp.Or(s.checkFloor(e.oldestRead), err); err != nil {
		return kv.OpResult{}, err
	}
	if e.isReplyTooLarge() {
		return kv.OpResult{}, kv.NewError(kv.CodeReplyTooLarge, "the reply would exceed the limit of %d bytes; read the range in pages, with a limit", maxReplyBytes)
	}
	result.Revision = head
	return result, nil
}

// ScanKeys returns the keys at revision at, in order, starting with from (nil for the
// first). A page ends with the key that reaches maxBytes. next is nil after the last page.
func (s *Store) ScanKeys(at kv.Revision, from []byte, maxBytes int) (kvs []kv.KeyValue, next []byte, err error) {
	if err := checkNotFuture(at, s.GetRevision()); err != nil {
		return nil, nil, err
	}
	defer s.beginRead().endRead()
	var page []*record
	size := 0
	s.visitKeys(kv.KeyRange{Key: from, End: []byte{0}}, at, false, func(r *record) bool {
		if size >= max(1, maxBytes) {
			next = r.getKey()
			return false
		}
		page = append(page, r)
		size += r.getSize()
		return true
	})
	if err := s.checkFloor(at); err != nil {
		return nil, nil, err
	}
	return convertRecords(page), next, nil
}

func checkNotFuture(revision, head kv.Revision) error {
	if revision > head {
		return kv.NewError(kv.CodeFutureRevision, "revision %d is after the current revision %d", revision, head)
	}
	return nil
}

// visitKeys calls visit with each key in keys as it was at revision, and reports
// whether visit accepted all of them. It skips subtrees that hold only older deletes.
func (s *Store) visitKeys(keys kv.KeyRange, revision kv.Revision, descending bool, visit func(*record) bool) bool {
	return s.index.traverse(keys, &traversal{
		descending: descending,
		skip: func(subtree *node, _ bool) bool {
			count, known := subtree.getCountAt(revision)
			return known && count == 0
		},
		visit: func(latest *record) bool {
			version := s.log.findVersion(latest, revision)
			return !version.isLive() || visit(version)
		},
	})
}

// countKeys descends only at the ends of keys and into subtrees that changed after revision.
func (s *Store) countKeys(keys kv.KeyRange, revision kv.Revision) int64 {
	var total int64
	s.index.traverse(keys, &traversal{
		skip: func(subtree *node, contained bool) bool {
			count, known := subtree.getCountAt(revision)
			if known && contained {
				total += count
			}
			return known && contained
		},
		visit: func(latest *record) bool {
			if s.log.findVersion(latest, revision).isLive() {
				total++
			}
			return true
		},
	})
	return total
}

// readRange answers request at revision, which the caller has checked.
func (e *execution) readRange(request *kv.RangeRequest, revision kv.Revision) *kv.RangeResponse {
	s := e.store
	response := &kv.RangeResponse{}
	inIndexOrder := request.SortBy == kv.FieldKey
	var matches []*record
	// A read ends once the keys that are certain to be in its reply exceed the limit.
	stopsEarly, certainBytes := e.isRead && e.environment.MaxReplyBytes > 0 && (inIndexOrder || request.Limit <= 0), e.replyBytes
	visitedAll := !request.CountOnly && s.visitKeys(request.Keys, revision, inIndexOrder && request.Descending, func(r *record) bool {
		response.Count++
		e.countStep(1)
		if passesFilters(r, request) {
			matches = append(matches, r)
			if inIndexOrder && request.Limit > 0 && int64(len(matches)) > request.Limit {
				return false
			}
			certainBytes += r.getReplySize(request.KeysOnly)
		}
		return !stopsEarly || certainBytes <= e.environment.MaxReplyBytes
	})
	if stopsEarly && certainBytes > e.environment.MaxReplyBytes {
		e.replyBytes = certainBytes
		return nil
	}
	if request.SkipCount {
		response.Count = 0
	} else if !visitedAll {
		response.Count = s.countKeys(request.Keys, revision)
	}
	response.More = request.Limit > 0 && int64(len(matches)) > request.Limit
	if !inIndexOrder {
		matches = sortRecords(matches, request)
	}
	if response.More {
		matches = matches[:request.Limit]
	}
	response.KVs = e.addToReply(matches, request.KeysOnly)
	return response
}

func passesFilters(r *record, request *kv.RangeRequest) bool {
	return isWithin(r.modRevision, request.MinModRevision, request.MaxModRevision) &&
		isWithin(r.createRevision, request.MinCreateRevision, request.MaxCreateRevision)
}

func isWithin(revision, minimum, maximum kv.Revision) bool {
	return revision >= minimum && (maximum == 0 || revision <= maximum)
}

// sortRecords orders matches as request asks, with ties in key order. For a
// Limit of 1, which every lock waiter sends, it returns only the first.
func sortRecords(matches []*record, request *kv.RangeRequest) []*record {
	compare := func(a, b *record) int {
		if request.Descending {
			a, b = b, a
		}
		if request.SortBy == kv.FieldValue {
			return bytes.Compare(a.getValue(), b.getValue())
		}
		return cmp.Compare(a.getNumber(request.SortBy), b.getNumber(request.SortBy))
	}
	if request.Limit == 1 && len(matches) > 1 {
		return append(matches[:0], slices.MinFunc(matches, compare))
	}
	slices.SortStableFunc(matches, compare)
	return matches
}

// getNumber returns a numeric field of r. All are 0 for a missing key, which is nil.
func (r *record) getNumber(field kv.Field) int64 {
	switch {
	case r == nil:
		return 0
	case field == kv.FieldVersion:
		return r.version
	case field == kv.FieldCreateRevision:
		return int64(r.createRevision)
	case field == kv.FieldModRevision:
		return int64(r.modRevision)
	default:
		return int64(r.lease)
	}
}

func convertRecords(records []*record) []kv.KeyValue {
	if len(records) == 0 {
		return nil
	}
	kvs := make([]kv.KeyValue, len(records))
	for i, r := range records {
		kvs[i] = r.getKeyValue()
	}
	return kvs
}
