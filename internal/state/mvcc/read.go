package mvcc

import (
	"cmp"
	"math"

	"github.com/zorvanne/cutover/kv"
)

// Read executes the read-only op as if head were the current revision.
// It returns kv.CodeCompacted if Trim passes a revision that op reads.
func (s *Store) Read(op *kv.Op, head, compaction kv.Revision) (kv.OpResult, error) {
	return s.ReadWithin(op, head, compaction, 0, nil)
}

// ReadWithin is Read, but returns kv.CodeReplyTooLarge instead of building a
// result whose GetSize exceeds maxReplyBytes. 0 is no limit. onProgress, unless nil, is called
// after every StepsPerProgress keys or so. It may block, and its error ends the read.
func (s *Store) ReadWithin(
	op *kv.Op, head, compaction kv.Revision, maxReplyBytes int, onProgress func() error,
) (kv.OpResult, error) {
	if !op.IsReadOnly() {
		return kv.OpResult{}, kv.NewError(kv.CodeInvalidRequest, "op is not read-only")
	}
	if err := checkNotFuture(head, s.GetRevision()); err != nil {
		return kv.OpResult{}, err
	}
	defer s.beginRead().endRead()
	e := acquireExecution(write{store: s, base: head, onProgress: onProgress},
		Environment{Compaction: compaction, MaxReplyBytes: maxReplyBytes})
	defer e.release()
	e.oldestRead, e.isRead = head, true
	err := e.prepare(op)
	var result kv.OpResult
	if err == nil {
		result = e.run(op)
	}
	if err = cmp.Or(e.interruption, s.checkLowerBound(e.oldestRead), err); err != nil {
		return kv.OpResult{}, err
	}
	if e.isReplyTooLarge() {
		return kv.OpResult{},
			kv.NewError(kv.CodeReplyTooLarge,
				"the reply would exceed the limit of %d bytes; read the range in pages, with a limit", maxReplyBytes)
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
	if at == 1 && !s.hasBase {
		// The scan would visit every key, and find that each is newer.
		return nil, nil, s.checkLowerBound(at)
	}
	defer s.beginRead().endRead()
	var page []*record
	size := 0
	scan := execution{write: write{store: s, base: at}}
	scan.visitKeys(kv.KeyRange{Key: from, End: []byte{0}}, at, false, func(r *record) bool {
		if size >= max(1, maxBytes) {
			next = r.getKey()
			return false
		}
		page = append(page, r)
		size += r.getSize()
		return true
	})
	if err := s.checkLowerBound(at); err != nil {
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

// readRange answers request at revision, which the caller has checked.
func (e *execution) readRange(request *kv.RangeRequest, revision kv.Revision) *kv.RangeResponse {
	response := &kv.RangeResponse{}
	selected := selection{execution: e, request: request, remainingBytes: math.MaxInt}
	// A read ends once the keys that are certain to be in its reply exceed the limit.
	if e.isRead && e.environment.MaxReplyBytes > 0 {
		selected.remainingBytes = e.environment.MaxReplyBytes - e.replyBytes
	}
	visitedAll := !request.CountOnly &&
		e.visitKeys(request.Keys, revision, selected.isReversed(), func(r *record) bool {
			response.Count++
			return selected.addRecord(r)
		})
	if selected.remainingBytes < 0 {
		e.replyBytes = e.environment.MaxReplyBytes - selected.remainingBytes
		return nil
	}
	if request.SkipCount {
		response.Count = 0
	} else if !visitedAll {
		response.Count = e.countKeys(request.Keys, revision).live
	}
	response.More = selected.hasMore()
	response.KVs = e.addToReply(selected.listRecords(), request.KeysOnly)
	return response
}

func passesFilters(r *record, request *kv.RangeRequest) bool {
	return isWithin(r.modRevision, request.MinModRevision, request.MaxModRevision) &&
		isWithin(r.createRevision, request.MinCreateRevision, request.MaxCreateRevision)
}

func isWithin(revision, minimum, maximum kv.Revision) bool {
	return revision >= minimum && (maximum == 0 || revision <= maximum)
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
