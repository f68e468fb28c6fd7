package etcdmirror

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

const (
	minTTL    = 2
	cursorKey = protocol.ReservedStart + "cursor"
)

var digestSeed = maphash.MakeSeed()

// modelRevision is one revision of a model. Nothing in it changes later.
type modelRevision struct {
	events []*mvccpb.Event
	// pairs is the keyspace after the revision, in key order.
	pairs []*mvccpb.KeyValue
	// digest covers the events of this revision and of all earlier ones, apart from the cursor's.
	digest uint64
}

type modelLease struct {
	ttl      int64
	deadline time.Duration
	// origin is the client's call that has sent the grant, or nil.
	origin *grantCall
	// isLate is true if a bridge's grant has created the lease although its replay could not apply.
	isLate bool
}

// model is an etcd cluster as one linearizable store. It omits the checks of a request's shape, as a proposal does.
type model struct {
	// history is indexed by revision. Compaction only hides it.
	history    []modelRevision
	compaction int64
	leases     map[int64]modelLease
	// isFrozen stands for the CORRUPT alarm.
	isFrozen bool
	// isFull stands for the NOSPACE alarm.
	isFull bool
}

func newModel() *model {
	return &model{history: make([]modelRevision, 2), leases: map[int64]modelLease{}}
}

func (m *model) takeSnapshot() *model {
	return &model{history: slices.Clone(m.history), compaction: m.compaction, leases: maps.Clone(m.leases)}
}

func (m *model) getRevision() int64 { return int64(len(m.history) - 1) }

// findRange returns the indexes in pairs that bound etcd's range from key to end.
func findRange(pairs []*mvccpb.KeyValue, key, end []byte) (int, int) {
	compareKey := func(pair *mvccpb.KeyValue, key []byte) int { return bytes.Compare(pair.Key, key) }
	first, found := slices.BinarySearchFunc(pairs, key, compareKey)
	switch {
	case len(end) == 0 && found:
		return first, first + 1
	case string(end) == "\x00":
		return first, len(pairs)
	}
	last, _ := slices.BinarySearchFunc(pairs, end, compareKey)
	return first, max(first, last)
}

func selectRange(pairs []*mvccpb.KeyValue, key, end []byte) []*mvccpb.KeyValue {
	first, last := findRange(pairs, key, end)
	return pairs[first:last]
}

// transaction is a revision in the making. Discarding it leaves the model as it was.
type transaction struct {
	*model
	modelRevision
}

func (m *model) beginTransaction() *transaction {
	return &transaction{m, modelRevision{pairs: m.history[m.getRevision()].pairs}}
}

func (t *transaction) commit() {
	if len(t.events) == 0 {
		return
	}
	t.digest = t.history[t.getRevision()].digest
	for _, event := range t.events {
		if pair := event.Kv; string(pair.Key) != cursorKey {
			t.digest = maphash.Comparable(digestSeed, struct {
				previous   uint64
				key, value string
				numbers    [4]int64
			}{t.digest, string(pair.Key), string(pair.Value), [4]int64{pair.CreateRevision, pair.ModRevision,
				pair.Version, pair.Lease}})
		}
	}
	t.history = append(t.history, t.modelRevision)
}

func (t *transaction) getHeader() *pb.ResponseHeader {
	return &pb.ResponseHeader{Revision: t.getRevision() + int64(min(len(t.events), 1))}
}

func (m *model) executeTxn(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if m.isFrozen && !protocol.IsReadOnly(request) {
		return nil, rpctypes.ErrGRPCCorrupt
	}
	if m.isFull && hasPut(request) {
		return nil, rpctypes.ErrGRPCNoSpace
	}
	t := m.beginTransaction()
	response, err := t.executeBranch(request)
	if err != nil {
		return nil, err
	}
	response.Header = t.getHeader()
	t.commit()
	return response, nil
}

func hasPut(request *pb.TxnRequest) bool {
	return slices.ContainsFunc(slices.Concat(request.GetSuccess(), request.GetFailure()), func(op *pb.RequestOp) bool {
		return op.GetRequestPut() != nil || hasPut(op.GetRequestTxn())
	})
}

// isFalse evaluates compare on the state before the transaction, also in a nested one.
func (m *model) isFalse(compare *pb.Compare) bool {
	pairs := selectRange(m.history[m.getRevision()].pairs, compare.Key, compare.RangeEnd)
	if len(pairs) == 0 {
		if compare.Target == pb.Compare_VALUE {
			return true
		}
		pairs = []*mvccpb.KeyValue{{}}
	}
	return slices.ContainsFunc(pairs, func(pair *mvccpb.KeyValue) bool {
		order := bytes.Compare(pair.Value, compare.GetValue())
		if compare.Target == pb.Compare_MOD {
			order = cmp.Compare(pair.ModRevision, compare.GetModRevision())
		}
		return !map[pb.Compare_CompareResult]bool{
			pb.Compare_EQUAL: order == 0, pb.Compare_NOT_EQUAL: order != 0,
			pb.Compare_LESS: order < 0, pb.Compare_GREATER: order > 0,
		}[compare.Result]
	})
}

func (t *transaction) executeBranch(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	response := &pb.TxnResponse{Header: &pb.ResponseHeader{},
		Succeeded: !slices.ContainsFunc(request.Compare, t.isFalse)}
	operations := request.Failure
	if response.Succeeded {
		operations = request.Success
	}
	for _, operation := range operations {
		var result pb.ResponseOp
		var err error
		switch typed := operation.Request.(type) {
		case *pb.RequestOp_RequestRange:
			wrapper := &pb.ResponseOp_ResponseRange{}
			wrapper.ResponseRange, err = t.readRange(typed.RequestRange)
			result.Response = wrapper
		case *pb.RequestOp_RequestPut:
			err = t.putKey(typed.RequestPut)
			result.Response = &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{Header: t.getHeader()}}
		case *pb.RequestOp_RequestDeleteRange:
			count := t.deleteRange(typed.RequestDeleteRange.Key, typed.RequestDeleteRange.RangeEnd)
			deleted := &pb.DeleteRangeResponse{Header: t.getHeader(), Deleted: count}
			result.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: deleted}
		case *pb.RequestOp_RequestTxn:
			wrapper := &pb.ResponseOp_ResponseTxn{}
			wrapper.ResponseTxn, err = t.executeBranch(typed.RequestTxn)
			result.Response = wrapper
		}
		if err != nil {
			return nil, err
		}
		response.Responses = append(response.Responses, &result)
	}
	return response, nil
}

func (t *transaction) readRange(request *pb.RangeRequest) (*pb.RangeResponse, error) {
	pairs := t.pairs
	switch revision := request.Revision; {
	case revision > t.getRevision():
		return nil, rpctypes.ErrGRPCFutureRev
	case revision > 0 && revision < t.compaction:
		return nil, rpctypes.ErrGRPCCompacted
	case revision > 0:
		pairs = t.history[revision].pairs
	}
	pairs = selectRange(pairs, request.Key, request.RangeEnd)
	response := &pb.RangeResponse{Header: t.getHeader(), Count: int64(len(pairs))}
	if !request.CountOnly {
		response.Kvs = pairs
	}
	return response, nil
}

func (t *transaction) putKey(request *pb.PutRequest) error {
	if _, found := t.leases[request.Lease]; request.Lease != 0 && !found {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	revision := t.getRevision() + 1
	pair := &mvccpb.KeyValue{
		Key: request.Key, Value: request.Value, Lease: request.Lease,
		CreateRevision: revision, ModRevision: revision, Version: 1,
	}
	first, last := findRange(t.pairs, request.Key, nil)
	if last > first {
		pair.CreateRevision, pair.Version = t.pairs[first].CreateRevision, t.pairs[first].Version+1
	}
	t.pairs = slices.Concat(t.pairs[:first], []*mvccpb.KeyValue{pair}, t.pairs[last:])
	t.events = append(t.events, &mvccpb.Event{Type: mvccpb.PUT, Kv: pair})
	return nil
}

func (t *transaction) deleteRange(key, end []byte) int64 {
	first, last := findRange(t.pairs, key, end)
	for _, pair := range t.pairs[first:last] {
		deleted := &mvccpb.KeyValue{Key: pair.Key, ModRevision: t.getRevision() + 1}
		t.events = append(t.events, &mvccpb.Event{Type: mvccpb.DELETE, Kv: deleted})
	}
	t.pairs = slices.Concat(t.pairs[:first], t.pairs[last:])
	return int64(last - first)
}

func (m *model) grantLease(lease protocol.Lease, now time.Duration) (protocol.Lease, error) {
	if m.isFrozen {
		return protocol.Lease{}, rpctypes.ErrGRPCCorrupt
	}
	if m.isFull {
		return protocol.Lease{}, rpctypes.ErrGRPCNoSpace
	}
	if _, found := m.leases[lease.ID]; found {
		return protocol.Lease{}, rpctypes.ErrGRPCLeaseExist
	}
	m.leases[lease.ID] = modelLease{ttl: max(lease.TTL, minTTL)}
	return protocol.Lease{ID: lease.ID, TTL: m.renewLease(lease.ID, now)}, nil
}

// renewLease returns the TTL, or 0 for an unknown lease. The caller waits while the lease is overdue.
func (m *model) renewLease(leaseID int64, now time.Duration) int64 {
	lease, found := m.leases[leaseID]
	if found {
		lease.deadline = now + time.Duration(lease.ttl)*time.Second
		m.leases[leaseID] = lease
	}
	return lease.ttl
}

func (m *model) isOverdue(leaseID int64, now time.Duration) bool {
	lease, found := m.leases[leaseID]
	return found && lease.deadline <= now
}

func (m *model) listLeaseKeys(leaseID int64) (keys [][]byte) {
	for _, pair := range m.history[m.getRevision()].pairs {
		if pair.Lease == leaseID {
			keys = append(keys, pair.Key)
		}
	}
	return keys
}

func (m *model) revokeLease(leaseID int64) error {
	if m.isFrozen {
		return rpctypes.ErrGRPCCorrupt
	}
	if _, found := m.leases[leaseID]; !found {
		return rpctypes.ErrGRPCLeaseNotFound
	}
	t := m.beginTransaction()
	for _, key := range m.listLeaseKeys(leaseID) {
		t.deleteRange(key, nil)
	}
	t.commit()
	delete(m.leases, leaseID)
	return nil
}

func (m *model) expireLeases(now time.Duration) {
	for _, leaseID := range slices.Sorted(maps.Keys(m.leases)) {
		if m.isOverdue(leaseID, now) {
			_ = m.revokeLease(leaseID)
		}
	}
}

// restartLeases is what a new leader does at time start.
func (m *model) restartLeases(start time.Duration) {
	for leaseID := range m.leases {
		m.renewLease(leaseID, start+time.Second)
	}
}

func (m *model) compactHistory(revision int64) error {
	switch {
	case m.isFrozen:
		return rpctypes.ErrGRPCCorrupt
	case revision <= m.compaction:
		return rpctypes.ErrGRPCCompacted
	case revision > m.getRevision():
		return rpctypes.ErrGRPCFutureRev
	}
	m.compaction = revision
	return nil
}

// readRevisions follows the contract of etcd.Reader, which needs revision after itself to be readable.
func (m *model) readRevisions(after int64, limit int) ([]protocol.Revision, error) {
	if after < m.compaction {
		return nil, rpctypes.ErrGRPCCompacted
	}
	var revisions []protocol.Revision
	for number := after + 1; number <= m.getRevision() && len(revisions) < limit; number++ {
		revisions = append(revisions, protocol.Revision{Number: number, Events: m.history[number].events})
	}
	return revisions, nil
}

func (m *model) getState(side protocol.Side) protocol.State {
	response, _ := m.executeTxn(protocol.NewStateRequest(0))
	state, err := protocol.ParseState(side, response)
	if err != nil {
		panic(err)
	}
	return state
}
