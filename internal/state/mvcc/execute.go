package mvcc

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/zorvanne/cutover/kv"
)

// Environment is the replicated state outside the Store that an operation depends on.
type Environment struct {
	// Compaction is the oldest revision that a range may read.
	Compaction kv.Revision
	// HasLease reports whether a lease exists. It must not call the Store.
	HasLease func(kv.LeaseID) bool
	// PutRefusal, if set, is the error of an op that would execute a put.
	PutRefusal error
	// LeasedPutRefusal, if set, is the error of one that would execute a put with a lease.
	LeasedPutRefusal error
	// An op gets kv.CodeReplyTooLarge if the kv.OpResult.GetSize of its reply would exceed MaxReplyBytes,
	// or if its compares and ranges would examine more than MaxScanCount keys. 0 is no limit.
	MaxReplyBytes int
	MaxScanCount  int64
	// ChargesAllWork makes MaxScanCount also count the keys that a range passes because they were created
	// after its revision, each KiB of compared values, and the measurement of the reply.
	ChargesAllWork bool
	// MaxEventBytes, unless 0, is the sum of GetEventSize beyond which Execute returns no events.
	MaxEventBytes int
	// EventBuffer, which is empty and may be nil, is what Execute appends the events to.
	EventBuffer []kv.Event
}

// Execute runs op, which has passed kv.Request.Validate, and returns its events.
// It takes one revision if op changes a key, and has no effect if it returns an error.
func (s *Store) Execute(op *kv.Op, environment Environment) (kv.OpResult, []kv.Event, error) {
	e := acquireExecution(s.beginWrite(), environment)
	defer e.release()
	e.refusesLargeReply = true
	defer s.writeMutex.Unlock()
	result, err := e.execute(op)
	return result, e.events, err
}

// ExecuteUnrefused is Execute, except that an op whose reply exceeds environment.MaxReplyBytes takes effect.
// Its result is then empty, and omittedBytes is the size that it would have.
func (s *Store) ExecuteUnrefused(
	op *kv.Op, environment Environment,
) (result kv.OpResult, events []kv.Event, omittedBytes int, err error) {
	e := acquireExecution(s.beginWrite(), environment)
	defer e.release()
	defer s.writeMutex.Unlock()
	if result, err = e.execute(op); e.isReplyTooLarge() {
		result, omittedBytes = kv.OpResult{}, e.replyBytes
	}
	return result, e.events, omittedBytes, err
}

func (e *execution) execute(op *kv.Op) (kv.OpResult, error) {
	e.oldestRead, e.maxEventBytes, e.events = e.base, e.environment.MaxEventBytes, e.environment.EventBuffer
	err := e.prepare(op)
	if err == nil {
		err = e.store.checkLowerBound(e.oldestRead)
	}
	if err == nil && e.refusesLargeReply {
		err = e.checkReplySize(op)
	}
	if err != nil {
		return kv.OpResult{}, err
	}
	result := e.run(op)
	result.Revision = e.getRevision()
	e.commit()
	return result, nil
}

// execution runs one op in two passes: prepare chooses the branches and finds
// every error against the base revision, and run then cannot fail.
type execution struct {
	write
	environment Environment
	// outcomes holds the compare result of each chosen transaction, in execution order.
	outcomes []bool
	// oldestRead is the lowest revision that the op reads.
	oldestRead kv.Revision
	// refusesLargeReply makes prepare compute cost, so that a write can fail before it has an effect.
	refusesLargeReply bool
	cost              cost
	// replyBytes is the size of the results so far. Past Environment.MaxReplyBytes, run leaves their keys out.
	replyBytes int
	// isRead makes run stop there.
	isRead bool

	emptySubtrees emptySubtrees
	valueOrders   map[[2]*record]int
	// liveRecords holds the results of listLiveRecords, and visitCount counts the records that visitKeys has examined.
	liveRecords map[*node][]*record
	visitCount  int
}

// executionPool spares each op an allocation of eight cache lines.
var executionPool = sync.Pool{New: func() any { return new(execution) }}

// acquireExecution returns an execution that is valid until its release.
func acquireExecution(w write, environment Environment) *execution {
	e := executionPool.Get().(*execution)
	e.write, e.environment = w, environment
	return e
}

func (e *execution) release() {
	*e = execution{}
	executionPool.Put(e)
}

func (e *execution) prepare(op *kv.Op) (err error) {
	switch {
	case op.Range != nil:
		err = e.prepareRange(op.Range)
	case op.Put != nil:
		err = e.preparePut(op.Put)
	case op.Delete != nil:
	case op.Txn != nil:
		succeeded := true
		for i := 0; succeeded && i < len(op.Txn.If); i++ {
			succeeded = e.evaluateCompare(&op.Txn.If[i])
			if err := e.checkScanCount(e.cost.scanCount); err != nil {
				return err
			}
		}
		e.outcomes = append(e.outcomes, succeeded)
		branch := getBranch(op.Txn, succeeded)
		for i := range branch {
			if err := e.prepare(&branch[i]); err != nil {
				return err
			}
		}
		return nil
	default:
		return kv.NewError(kv.CodeKeyNotFound, "op has no request")
	}
	if err == nil && e.refusesLargeReply {
		err = e.addCost(op)
	}
	return err
}

func getBranch(txn *kv.TxnRequest, succeeded bool) []kv.Op {
	if succeeded {
		return txn.Then
	}
	return txn.Else
}

func (e *execution) prepareRange(request *kv.RangeRequest) error {
	if request.Revision <= 0 {
		return nil
	}
	if request.Revision < e.environment.Compaction {
		return kv.NewCompactedError(request.Revision, e.store.SkipGap(e.environment.Compaction))
	}
	e.oldestRead = min(e.oldestRead, request.Revision)
	err := cmp.Or(checkNotFuture(request.Revision, e.base), e.store.checkRevision(request.Revision))
	if err == nil && e.isRead {
		return e.store.CheckGapEnd(request.Revision, 0)
	}
	return err
}

func (e *execution) preparePut(request *kv.PutRequest) error {
	if request.Lease != 0 && !e.environment.HasLease(request.Lease) {
		return kv.NewError(kv.CodeLeaseNotFound, "lease %d not found", request.Lease)
	}
	if (request.KeepValue || request.KeepLease) && !e.store.index.find(request.Key).isLive() {
		return kv.NewError(kv.CodeKeyNotFound, "key %.64q does not exist, so its value or lease cannot be kept",
			request.Key)
	}
	if request.Lease != 0 && e.environment.LeasedPutRefusal != nil {
		return e.environment.LeasedPutRefusal
	}
	return e.environment.PutRefusal
}

func (e *execution) evaluateCompare(compare *kv.Compare) bool {
	found := false
	holdsForAll := e.visitKeys(compare.Keys, e.base, false, func(r *record) bool {
		found = true
		e.cost.scanCount++
		if compare.Field == kv.FieldValue {
			comparedBytes := min(len(compare.Value), int(r.valueLength))
			e.countStep(comparedBytes)
			if e.environment.ChargesAllWork {
				e.cost.scanCount += int64(comparedBytes / bytesPerStep)
			}
		}
		return matchesCompare(compare, r)
	})
	if found {
		return holdsForAll
	}
	return compare.Field != kv.FieldValue && matchesCompare(compare, nil)
}

func matchesCompare(compare *kv.Compare, r *record) bool {
	var order int
	if compare.Field == kv.FieldValue {
		order = bytes.Compare(r.getValue(), compare.Value)
	} else {
		order = cmp.Compare(r.getNumber(compare.Field), compare.Number)
	}
	switch compare.Operator {
	case kv.Equal:
		return order == 0
	case kv.Greater:
		return order > 0
	case kv.Less:
		return order < 0
	default:
		return order != 0
	}
}

func (e *execution) run(op *kv.Op) kv.OpResult {
	var result kv.OpResult
	switch {
	case e.isRead && e.isReplyTooLarge(), e.interruption != nil:
	case op.Range != nil:
		revision := op.Range.Revision
		if revision <= 0 {
			revision = e.getRevision()
		}
		result.Range = e.readRange(op.Range, revision)
	case op.Put != nil:
		result.Put = e.runPut(op.Put)
	case op.Delete != nil:
		result.Delete = e.runDelete(op.Delete)
	default:
		return kv.OpResult{Txn: e.runTxn(op.Txn)}
	}
	result.Revision = e.getRevision()
	return result
}

func (e *execution) runTxn(txn *kv.TxnRequest) *kv.TxnResponse {
	response := &kv.TxnResponse{Succeeded: e.outcomes[0]}
	e.outcomes = e.outcomes[1:]
	branch := getBranch(txn, response.Succeeded)
	if len(branch) > 0 {
		response.Results = make([]kv.OpResult, len(branch))
	}
	for i := range branch {
		response.Results[i] = e.run(&branch[i])
	}
	return response
}

func (e *execution) isReplyTooLarge() bool {
	return e.environment.MaxReplyBytes > 0 && e.replyBytes > e.environment.MaxReplyBytes
}

// addToReply returns records as the keys of a result, or nil once the reply is too large.
func (e *execution) addToReply(records []*record, keysOnly bool) []kv.KeyValue {
	for _, r := range records {
		e.replyBytes += r.getReplySize(keysOnly)
		e.countStep(r.getReplySize(keysOnly))
	}
	if e.isReplyTooLarge() {
		return nil
	}
	kvs := convertRecords(records)
	if keysOnly {
		for i := range kvs {
			kvs[i].Value = nil
		}
	}
	return kvs
}

func (e *execution) runPut(request *kv.PutRequest) *kv.PutResponse {
	response := &kv.PutResponse{}
	previous := e.store.index.seek(request.Key)
	kept := previous
	if previous.isLive() {
		if request.ReturnPrevious {
			e.replyBytes += previous.getReplySize(false)
			e.countStep(previous.getSize())
			response.Previous = new(previous.getKeyValue())
		}
	} else if request.KeepValue || request.KeepLease {
		// An earlier op of this transaction deleted the version that preparePut found.
		kept = e.store.log.findVersion(previous, e.base)
	}
	e.addVersion(e.newVersion(request, previous, kept), previous)
	return response
}

// newVersion returns what request makes of previous. kept has the value and the lease that it may keep.
func (e *execution) newVersion(request *kv.PutRequest, previous, kept *record) kv.KeyValue {
	keyValue := kv.KeyValue{
		Key: request.Key, Value: request.Value, Lease: request.Lease, CreateRevision: e.base + 1,
		ModRevision: e.base + 1, Version: 1,
	}
	if previous.isLive() {
		keyValue.CreateRevision, keyValue.Version = previous.createRevision, previous.version+1
	}
	if request.KeepValue {
		keyValue.Value = kept.getValue()
		e.countStep(len(keyValue.Value))
	}
	if request.KeepLease {
		keyValue.Lease = kept.lease
	}
	return keyValue
}

func (e *execution) runDelete(request *kv.DeleteRequest) *kv.DeleteResponse {
	var deleted []*record
	e.visitKeys(request.Keys, e.getRevision(), false, func(r *record) bool {
		deleted = append(deleted, r)
		return true
	})
	for _, r := range deleted {
		e.deleteKey(r.getKey())
	}
	response := &kv.DeleteResponse{DeletedCount: int64(len(deleted))}
	if request.ReturnPrevious {
		response.Previous = e.addToReply(deleted, false)
	}
	return response
}
