package mvcc

import (
	"math/bits"

	"github.com/zorvanne/cutover/kv"
)

// maxPairBytes bounds what one key adds to a reply, because a single request wrote its key and value.
const maxPairBytes = kv.KeyValueOverheadBytes + kv.MaxRequestBytes

// cost bounds the work of an op from above. It depends only on the keys, so every replica computes the same.
type cost struct {
	// scanCount counts the keys that compares and ranges examine, and pairCount those in the reply.
	scanCount, pairCount int64
	// putCount counts the puts so far, whose keys a later op may see, and putValueSteps the KiB of their values.
	putCount, putValueSteps int64
	// deleteCount bounds the keys that the deletes so far remove.
	deleteCount int64
	// freePasses each hold disjoint ranges; see recordHistoryScan.
	freePasses [4]rangeSet
}

// countReachableKeys bounds the keys that the op which is being prepared can find in keys at revision,
// the further keys that it must pass, and those of both that have a later version.
func (e *execution) countReachableKeys(
	keys kv.KeyRange, revision kv.Revision,
) (foundCount, passedCount, changedCount int64) {
	switch {
	case keys.IsSingleKey():
		return 1, 0, 0
	case revision > 0:
		count := e.countKeys(keys, revision)
		return count.live, count.absent + e.cost.putCount,
			min(count.changed+e.cost.deleteCount, count.live+count.absent) + e.cost.putCount
	}
	return e.countKeys(keys, e.base).live + e.cost.putCount, 0, 0
}

// addCost accounts for op, which is no transaction, before it runs.
func (e *execution) addCost(op *kv.Op) error {
	switch {
	case op.Put != nil:
		valueBytes := len(op.Put.Value)
		if op.Put.KeepValue {
			valueBytes = int(e.store.index.find(op.Put.Key).valueLength)
		}
		e.cost.putCount++
		e.cost.putValueSteps += int64(valueBytes / bytesPerStep)
		if op.Put.ReturnPrevious {
			e.cost.pairCount++
		}
	case op.Delete != nil:
		keyCount, _, _ := e.countReachableKeys(op.Delete.Keys, 0)
		e.cost.deleteCount += keyCount
		if op.Delete.ReturnPrevious {
			e.cost.scanCount += keyCount
			e.cost.pairCount += keyCount
		}
	case op.Range != nil:
		e.addRangeCost(op.Range)
	}
	return e.checkScanCount(e.cost.scanCount)
}

func (e *execution) addRangeCost(request *kv.RangeRequest) {
	scanCount, passedCount, changedCount := e.countReachableKeys(request.Keys, request.Revision)
	pairCount := scanCount
	if request.CountOnly {
		pairCount = 0
	} else if request.Limit > 0 {
		pairCount = min(pairCount, request.Limit)
	}
	if scansOnlyReturnedKeys(request) {
		scanCount = pairCount
	}
	e.cost.pairCount += pairCount
	e.cost.scanCount += scanCount
	if !e.environment.ChargesAllWork {
		return
	}
	// Selecting n records compares each one about log2(n) times.
	comparisonCount := int64(1)
	if request.SortBy != kv.FieldKey {
		comparisonCount = int64(bits.Len64(uint64(pairCount)))
	}
	e.cost.scanCount += scanCount*(max(comparisonCount, 1)-1) + passedCount
	if changedCount > 0 && !e.recordHistoryScan(request.Keys) {
		e.cost.scanCount += changedCount * maxFanOut
	}
	if request.SortBy == kv.FieldValue && scanCount > 1 {
		e.cost.scanCount += e.countValueSteps(request) * comparisonCount
	}
}

func scansOnlyReturnedKeys(request *kv.RangeRequest) bool {
	isFiltered := request.MinModRevision|request.MaxModRevision|request.MinCreateRevision|request.MaxCreateRevision != 0
	return request.Revision <= 0 && (request.CountOnly || request.SortBy == kv.FieldKey && !isFiltered)
}

// recordHistoryScan notes a scan of keys that meets versions after its revision, and reports whether it fits in a free
// pass. For each such key it searches the versions and passes up to a leaf's worth of old deletes. Both differ between
// replicas, so the scans after the free passes pay for the worst case. No other key has that cost; see node.liveMask.
func (e *execution) recordHistoryScan(keys kv.KeyRange) (isFree bool) {
	for index := range e.cost.freePasses {
		if pass := &e.cost.freePasses[index]; !pass.overlapsRange(keys) {
			pass.addRange(keys)
			return true
		}
	}
	return false
}

// countValueSteps bounds the KiB of the values that request sorts.
func (e *execution) countValueSteps(request *kv.RangeRequest) (stepCount int64) {
	revision := request.Revision
	if revision <= 0 {
		revision, stepCount = e.base, e.cost.putValueSteps
	}
	e.visitKeys(request.Keys, revision, false, func(r *record) bool {
		if passesFilters(r, request) {
			stepCount += int64(r.valueLength / bytesPerStep)
		}
		return true
	})
	return stepCount
}

func (e *execution) checkScanCount(scanCount int64) error {
	if limit := e.environment.MaxScanCount; limit > 0 && scanCount > limit {
		return kv.NewError(kv.CodeReplyTooLarge,
			"the write was not executed: its compares and ranges would examine more than %d keys or KiB of values; "+
				"use narrower ranges, or read outside the transaction", limit)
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
	run.measureOp(op)
	if run.err != nil || run.remainingBytes >= 0 {
		return run.err
	}
	return kv.NewError(kv.CodeReplyTooLarge,
		"the write was not executed: its reply would exceed the limit of %d bytes; ask for fewer keys or previous "+
			"values, or read them outside the write", limit)
}

// getReplySize returns what r adds to kv.OpResult.GetSize.
func (r *record) getReplySize(keysOnly bool) int {
	if keysOnly {
		return kv.KeyValueOverheadBytes + int(r.keyLength)
	}
	return kv.KeyValueOverheadBytes + int(r.keyLength) + int(r.valueLength)
}
