package mvcc

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/zorvanne/cutover/kv"
)

// dryRun computes the exact size of a reply without changing the store. It keeps the op's
// own writes in an overlay, because later ranges see them. It stops once remainingBytes is negative.
type dryRun struct {
	execution      *execution
	outcomes       []bool
	remainingBytes int
	// A key in puts or in deleted hides the store's version.
	puts    btree.Map[string, *record]
	deleted rangeSet
	// scanCount is the work that cost lacks, and err is set once that exceeds Environment.MaxScanCount.
	scanCount int64
	err       error
}

func (d *dryRun) measureOp(op *kv.Op) {
	switch {
	case d.remainingBytes < 0, d.err != nil:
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
	selected := selection{execution: d.execution, request: request, remainingBytes: d.remainingBytes}
	if request.Revision > 0 {
		d.execution.visitKeys(request.Keys, request.Revision, selected.isReversed(), selected.addRecord)
	} else {
		d.visitKeys(request.Keys, selected.isReversed(), selected.addRecord)
	}
	if selected.remainingBytes < 0 {
		d.remainingBytes = selected.remainingBytes
		return
	}
	for _, r := range selected.listRecords() {
		d.remainingBytes -= r.getReplySize(request.KeysOnly)
	}
}

// chargeSteps reports whether the dry run may continue.
func (d *dryRun) chargeSteps(stepCount int) bool {
	d.scanCount += int64(stepCount)
	if d.execution.environment.ChargesAllWork {
		d.err = d.execution.checkScanCount(d.scanCount)
	}
	return d.err == nil
}

// visitKeys merges the op's own puts with the stored keys that it has left, in key order.
func (d *dryRun) visitKeys(keys kv.KeyRange, descending bool, visit func(*record) bool) {
	own, direction := d.puts.Iter(), 1
	advance, hasOwn := own.Next, false
	switch {
	case !descending || keys.IsSingleKey():
		hasOwn = own.Seek(string(keys.Key))
	case !keys.IsUnbounded() && own.Seek(string(keys.End)):
		advance, direction, hasOwn = own.Prev, -1, own.Prev()
	default:
		advance, direction, hasOwn = own.Prev, -1, own.Last()
	}
	// visitThrough visits the puts up to stored, and then stored unless a put replaces it. nil is the end of the range.
	visitThrough := func(stored *record) bool {
		for hasOwn && keys.Contains(own.Value().getKey()) {
			put, order := own.Value(), -1
			if stored != nil {
				order = direction * bytes.Compare(put.getKey(), stored.getKey())
			}
			if order > 0 {
				break
			}
			d.execution.countStep(int(put.keyLength))
			hasOwn = advance()
			if !d.chargeSteps(int(put.keyLength)/bytesPerStep) || !visit(put) {
				return false
			}
			if order == 0 {
				return true
			}
		}
		return stored == nil || visit(stored)
	}
	if d.visitStoredKeys(keys, descending, visitThrough) {
		visitThrough(nil)
	}
}

// visitStoredKeys is execution.visitKeys at the base revision, but seeks past each range that the op has deleted.
func (d *dryRun) visitStoredKeys(keys kv.KeyRange, descending bool, visit func(*record) bool) bool {
	const stepsPerSeek = 32
	for {
		var start, end string
		var isDeleted bool
		visitedAll := d.execution.visitKeys(keys, d.execution.base, descending, func(r *record) bool {
			start, end, isDeleted = d.deleted.findRange(r.getKey())
			return d.chargeSteps(int(r.keyLength)/bytesPerStep) && !isDeleted && visit(r)
		})
		switch {
		case !isDeleted || !d.chargeSteps(stepsPerSeek):
			return visitedAll
		case descending && start > string(keys.Key):
			keys.End = []byte(start)
		case !descending && end != "" && keys.Contains([]byte(end)):
			keys.Key = []byte(end)
		default:
			return true
		}
	}
}
