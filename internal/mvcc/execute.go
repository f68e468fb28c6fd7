package mvcc

import (
	"bytes"
	"cmp"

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
}

// Execute runs op, which has passed kv.Request.Validate, and returns its events.
// It takes one revision if op changes a key, and has no effect if it returns an error.
func (s *Store) Execute(op *kv.Op, environment Environment) (kv.OpResult, []kv.Event, error) {
	w := s.beginWrite()
	defer s.writeMutex.Unlock()
	e := execution{write: w, environment: environment, oldestRead: w.base}
	if err := e.prepare(op); err != nil {
		return kv.OpResult{}, nil, err
	}
	if err := s.checkFloor(e.oldestRead); err != nil {
		return kv.OpResult{}, nil, err
	}
	result := e.run(op)
	result.Revision = e.getRevision()
	return result, e.commit(), nil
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
}

func (e *execution) prepare(op *kv.Op) error {
	switch {
	case op.Range != nil:
		return e.prepareRange(op.Range)
	case op.Put != nil:
		return e.preparePut(op.Put)
	case op.Delete != nil:
		return nil
	case op.Txn != nil:
		succeeded := true
		for i := 0; succeeded && i < len(op.Txn.If); i++ {
			succeeded = e.evaluateCompare(&op.Txn.If[i])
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
	return cmp.Or(checkNotFuture(request.Revision, e.base), e.store.checkRevision(request.Revision))
}

func (e *execution) preparePut(request *kv.PutRequest) error {
	if request.Lease != 0 && !e.environment.HasLease(request.Lease) {
		return kv.NewError(kv.CodeLeaseNotFound, "lease %d not found", request.Lease)
	}
	if (request.KeepValue || request.KeepLease) && !e.store.index.find(request.Key).isLive() {
		return kv.NewError(kv.CodeKeyNotFound, "key %.64q does not exist, so its value or lease cannot be kept", request.Key)
	}
	return e.environment.PutRefusal
}

func (e *execution) evaluateCompare(compare *kv.Compare) bool {
	found := false
	holdsForAll := e.store.visitKeys(compare.Keys, e.base, false, func(r *record) bool {
		found = true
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
	case op.Range != nil:
		revision := op.Range.Revision
		if revision <= 0 {
			revision = e.getRevision()
		}
		result.Range = e.store.readRange(op.Range, revision)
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

func (e *execution) runPut(request *kv.PutRequest) *kv.PutResponse {
	response := &kv.PutResponse{}
	keyValue := kv.KeyValue{Key: request.Key, Value: request.Value, Lease: request.Lease, CreateRevision: e.base + 1, Version: 1}
	previous := e.store.index.seek(request.Key)
	kept := previous
	if previous.isLive() {
		keyValue.CreateRevision, keyValue.Version = previous.createRevision, previous.version+1
		if request.ReturnPrevious {
			response.Previous = new(previous.getKeyValue())
		}
	} else if request.KeepValue || request.KeepLease {
		// An earlier op of this transaction deleted the version that preparePut found.
		kept = e.store.log.findVersion(previous, e.base)
	}
	if request.KeepValue {
		keyValue.Value = kept.getValue()
	}
	if request.KeepLease {
		keyValue.Lease = kept.lease
	}
	e.addVersion(keyValue, previous)
	return response
}

func (e *execution) runDelete(request *kv.DeleteRequest) *kv.DeleteResponse {
	var deleted []*record
	e.store.visitKeys(request.Keys, e.getRevision(), false, func(r *record) bool {
		deleted = append(deleted, r)
		return true
	})
	for _, r := range deleted {
		e.deleteKey(r.getKey())
	}
	response := &kv.DeleteResponse{DeletedCount: int64(len(deleted))}
	if request.ReturnPrevious {
		response.Previous = convertRecords(deleted)
	}
	return response
}
