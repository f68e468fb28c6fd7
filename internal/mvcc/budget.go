package mvcc

import (
	"bytes"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"github.com/zorvanne/cutover/kv"
)

// maxPairBytes bounds what one key adds to a reply, because a single request wrote its key and value.
const maxPairBytes = kv.KeyValueOverheadBytes + kv.MaxRequestBytes

// cost bounds the work of an op from above. It depends only on the keys, so every replica computes the same.
type cost struct {
	// scanCount counts the keys that compares and ranges examine, and pairCount those in the reply.
	scanCount, pairCount int64
	// putCount counts the puts so far, whose keys a later op may see.
	putCount int64
}

// countReachableKeys bounds the keys that the op which is being prepared can find in keys at revision.
func (e *execution) countReachableKeys(keys kv.KeyRange, revision kv.Revision) int64 {
	switch {
	case keys.IsSingleKey():
		return 1
	case revision > 0:
		return e.store.countKeys(keys, revision)
	}
	return e.store.countKeys(keys, e.base) + e.cost.putCount
}

// addCost accounts for op, which is no transaction, before it runs.
func (e *execution) addCost(op *kv.Op) error {
	var scanCount, pairCount int64
	switch {
	case op.Put != nil:
		e.cost.putCount++
		if op.Put.ReturnPrevious {
			pairCount = 1
		}
	case op.Delete != nil && op.Delete.ReturnPrevious:
		scanCount = e.countReachableKeys(op.Delete.Keys, 0)
		pairCount = scanCount
	case op.Range != nil:
		request := op.Range
		scanCount = e.countReachableKeys(request.Keys, request.Revision)
		if pairCount = scanCount; request.CountOnly {
			pairCount = 0
		} else if request.Limit > 0 {
			pairCount = min(pairCount, request.Limit)
		}
		isFiltered := request.MinModRevision|request.MaxModRevision|request.MinCreateRevision|request.MaxCreateRevision != 0
		if request.Revision <= 0 && (request.CountOnly || request.SortBy == kv.FieldKey && !isFiltered) {
			scanCount = pairCount
		}
	}
	e.cost.pairCount += pairCount
	e.cost.scanCount += scanCount
	return e.checkScanCount()
}

func (e *execution) checkScanCount() error {
	if limit := e.environment.MaxScanCount; limit > 0 && e.cost.scanCount > limit {
		return kv.NewError(kv.CodeReplyTooLarge,
			"the write was not executed: its compares and ranges would examine more than %d keys; use narrower ranges, or read outside the transaction", limit)
	}
	return nil
}

// checkReplySize fails if the reply to op, which has been prepared, would exceed Environment.MaxReplyBytes.
// It visits no key unless the reply may hold enough of them.
func (e *execution) checkReplySize(op *kv.Op) error {
	limit := e.environment.MaxReplyBytes
	if limit == 0 || e.cost.pairCount <= int64(limit/maxPairBytes) {
		return nil
	}
	run := dryRun{execution: e, outcomes: e.outcomes, remainingBytes: limit}
	if run.measureOp(op); run.remainingBytes >= 0 {
		return nil
	}
	return kv.NewError(kv.CodeReplyTooLarge,
		"the write was not executed: its reply would exceed the limit of %d bytes; ask for fewer keys or previous values, or read them outside the write", limit)
}

// getReplySize returns what r adds to kv.OpResult.GetSize.
func (r *record) getReplySize(keysOnly bool) int {
	if keysOnly {
		return kv.KeyValueOverheadBytes + int(r.keyLength)
	}
	return kv.KeyValueOverheadBytes + int(r.keyLength) + int(r.valueLength)
}

// dryRun computes the exact size of a reply without changing the store. It keeps the op's
// own writes in an overlay, because later ranges see them. It stops once remainingBytes is negative.
type dryRun struct {
	execution      *execution
	outcomes       []bool
	remainingBytes int
	// A key in puts or in deleted hides the store's version.
	puts    btree.Map[string, *record]
	deleted rangeSet
}

func (d *dryRun) measureOp(op *kv.Op) {
	switch {
	case d.remainingBytes < 0:
	case op.Range != nil:
		d.measureRange(op.Range)
	case op.Put != nil:
		d.measurePut(op.Put)
	case op.Delete != nil:
		if op.Delete.ReturnPrevious {
			d.measureRange(&kv.RangeRequest{Keys: op.Delete.Keys})
		}
		for _, r := range d.listPuts(op.Delete.Keys) {
			d.puts.Delete(string(r.getKey()))
		}
		d.deleted.addRange(op.Delete.Keys)
	default:
		branch := getBranch(op.Txn, d.outcomes[0])
		d.outcomes = d.outcomes[1:]
		for i := range branch {
			d.measureOp(&branch[i])
		}
	}
}

func (d *dryRun) measurePut(request *kv.PutRequest) {
	stored := d.execution.store.index.find(request.Key)
	previous, isOwn := d.puts.Get(string(request.Key))
	if !isOwn && !d.deleted.containsKey(request.Key) {
		previous = stored
	}
	if previous.isLive() {
		stored = previous
		if request.ReturnPrevious {
			d.remainingBytes -= previous.getReplySize(false)
		}
	}
	// The zero allocator gives each record an allocation of its own.
	var separate allocator
	keyValue := d.execution.newVersion(request, previous, stored)
	d.puts.Set(string(request.Key), separate.newRecord(&keyValue, 0))
}

func (d *dryRun) listPuts(keys kv.KeyRange) (records []*record) {
	d.puts.Ascend(string(keys.Key), func(_ string, r *record) bool {
		if !keys.Contains(r.getKey()) {
			return false
		}
		records = append(records, r)
		return true
	})
	return records
}

func (d *dryRun) measureRange(request *kv.RangeRequest) {
	if request.CountOnly {
		return
	}
	revision, seesOverlay := request.Revision, request.Revision <= 0
	var matches []*record
	if seesOverlay {
		revision = d.execution.base
		matches = slices.DeleteFunc(d.listPuts(request.Keys), func(r *record) bool { return !passesFilters(r, request) })
	}
	// Any maxCount keys exceed the limit, whichever of them the order selects.
	maxCount := int64(d.remainingBytes/kv.KeyValueOverheadBytes + 1)
	inIndexOrder, isCut := request.SortBy == kv.FieldKey, request.Limit > 0 && request.Limit < maxCount
	if isCut {
		if maxCount = math.MaxInt64; inIndexOrder {
			maxCount = int64(len(matches)) + request.Limit
		}
	}
	d.execution.store.visitKeys(request.Keys, revision, inIndexOrder && request.Descending, func(r *record) bool {
		d.execution.countStep(1)
		if passesFilters(r, request) && (!seesOverlay || !d.hidesKey(r.getKey())) {
			matches = append(matches, r)
		}
		return int64(len(matches)) < maxCount
	})
	if isCut && int64(len(matches)) > request.Limit {
		slices.SortFunc(matches, func(a, b *record) int { return bytes.Compare(a.getKey(), b.getKey()) })
		if !inIndexOrder {
			matches = sortRecords(matches, request)
		} else if request.Descending {
			slices.Reverse(matches)
		}
		matches = matches[:request.Limit]
	}
	for _, r := range matches {
		d.remainingBytes -= r.getReplySize(request.KeysOnly)
	}
}

func (d *dryRun) hidesKey(key []byte) bool {
	_, isOwn := d.puts.Get(string(key))
	return isOwn || d.deleted.containsKey(key)
}
