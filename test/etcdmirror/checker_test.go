package etcdmirror

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// maxWriteDelay is the promised bound on a call, in a run without faults.
const maxWriteDelay = 2 * time.Second

// operation is a transaction as its client saw it.
type operation struct {
	value    string
	request  *pb.TxnRequest
	response *pb.TxnResponse
	err      error
	// minRevision is the highest that any client had seen when the request was sent.
	minRevision int64
}

// hold is a lock that was acquired at revision. Its holder relies on it until deadline.
type hold struct {
	key      string
	revision int64
	deadline time.Duration
}

// grantCall is one grant by a client. The call's context has it under grantCallKey.
type grantCall struct {
	hasFailed bool
	// hasUnknownOutcome is true once a grant with a chosen id has timed out between the gateway and etcd.
	hasUnknownOutcome bool
}

type grantCallKey struct{}

// observations is what the clients saw.
type observations struct {
	operations []operation
	holds      []*hold
	watched    []protocol.Revision
	// endedLeaseIDs holds the leases that a client has seen end, apart from those whose id is reused.
	endedLeaseIDs []int64
	// exposedGrants holds by lease id the last call whose lease a primary has served without an anchor.
	exposedGrants map[int64]*grantCall
	// seenTimes holds for each revision the time at which a client first saw it or a later one.
	seenTimes []time.Duration
	// longestCall is measured only without faults.
	longestCall time.Duration
}

func (o *observations) getSeenRevision() int64 { return int64(len(o.seenTimes) - 1) }

func (s *simulation) recordSeen(revision int64) {
	for s.getSeenRevision() < revision {
		s.seenTimes = append(s.seenTimes, s.now)
	}
}

func (s *simulation) recordCall(name string, start time.Duration, err error) {
	if s.hasFaults || s.ctx.Err() != nil {
		return
	}
	s.longestCall = max(s.longestCall, s.now-start)
	if s.now-start > maxWriteDelay || err != nil && !errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
		s.reportViolation("disruption without a fault: a %s took %v, with error %v", name, s.now-start, err)
	}
}

func (s *simulation) recordLeaseEnd(leaseID int64, promisedUntil time.Duration, isReused bool) {
	if s.now < promisedUntil {
		s.reportViolation("lost lease: %x was promised until %v", leaseID, promisedUntil)
	}
	if !isReused {
		s.endedLeaseIDs = append(s.endedLeaseIDs, leaseID)
	}
}

// checkExposedLeases follows a grant or a change of epoch on side. A primary without anchors renews each of its leases.
func (s *simulation) checkExposedLeases(side protocol.Side) {
	cluster := s.clusters[side]
	if state := cluster.getState(side); state.Epoch.Primary != side || state.Epoch.RequiresAnchors() {
		return
	}
	for _, leaseID := range s.endedLeaseIDs {
		if _, found := cluster.leases[leaseID]; found {
			s.reportViolation("two holders: lease %x has ended, and exists on a primary without anchors", leaseID)
		}
	}
	for leaseID, lease := range cluster.leases {
		if len(cluster.listLeaseKeys(leaseID)) == 0 {
			s.exposedGrants[leaseID] = lease.origin
		}
	}
}

// checkLeaseTTLs requires that the new primary side keeps no lease for longer than its holder was told. It excuses a
// lease that a late grant has created.
func (s *simulation) checkLeaseTTLs(side protocol.Side) {
	cluster := s.clusters[side]
	response, _ := cluster.executeTxn(protocol.NewLeasesRequest())
	anchors, _ := protocol.ParseLeases(response)
	for _, anchor := range anchors {
		switch lease := cluster.leases[anchor.ID]; {
		case anchor.TTL == 0 || lease.ttl <= anchor.TTL:
		case lease.isLate || lease.origin != nil && lease.origin.hasFailed:
			s.stepCounts["TTL of a late grant"]++
		default:
			s.reportViolation("late expiry: lease %x has TTL %d on the %s, expected %d", anchor.ID, lease.ttl, side,
				anchor.TTL)
		}
	}
}

// checkFreeze requires that side, which is being frozen, is neither the primary nor in the other cluster's link.
func (s *simulation) checkFreeze(side protocol.Side) {
	own, other := s.clusters[side].getState(side), s.clusters[side.GetOther()].getState(side.GetOther())
	if own.Epoch.Link >= other.Epoch.Link {
		s.reportViolation("wrong freeze: the %s is in link %d, and the other cluster in link %d", side, own.Epoch.Link,
			other.Epoch.Link)
	}
}

// isRevivedByClient reports whether a grant that failed for its client has created the lease since that client's last
// call. Plain etcd renews such a lease too, as TestDelayedGrantRevivesLeaseOnPlainEtcd shows.
func (s *simulation) isRevivedByClient(leaseID int64) bool {
	return s.exposedGrants[leaseID] != nil && s.exposedGrants[leaseID].hasFailed
}

// grantLease applies a grant on side. cause has its origin and isLate.
func (s *simulation) grantLease(side protocol.Side, lease protocol.Lease, cause modelLease) (protocol.Lease, error) {
	cluster := s.clusters[side]
	lease, err := cluster.grantLease(lease, s.now)
	if err == nil {
		granted := cluster.leases[lease.ID]
		granted.origin, granted.isLate = cause.origin, cause.isLate
		cluster.leases[lease.ID] = granted
		s.checkExposedLeases(side)
	}
	return lease, err
}

func (s *simulation) reportViolation(format string, arguments ...any) {
	if s.violation == "" {
		s.violation = fmt.Sprintf("at %v: ", s.now) + fmt.Sprintf(format, arguments...)
		s.stop()
	}
}

// executeTxn applies a transaction on side. A valid cursor must prove that the histories are equal.
func (s *simulation) executeTxn(side protocol.Side, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	cluster, other := s.clusters[side], s.clusters[side.GetOther()]
	if protocol.IsReadOnly(request) {
		return cluster.executeTxn(request)
	}
	before := cluster.getState(side)
	response, err := cluster.executeTxn(request)
	after := cluster.getState(side)
	revision := after.Revision
	if after.IsReverted && !s.expectsRevert {
		s.reportViolation("false revert: the %s has been marked in epoch %+v", side, after.Epoch)
	}
	if after.Epoch != before.Epoch {
		s.checkExposedLeases(side)
	}
	if after.IsPrimary() && !before.IsPrimary() {
		s.checkLeaseTTLs(side)
		s.checkTakeover(side)
	}
	if before.Epoch.RequiresAnchors() && !after.Epoch.RequiresAnchors() {
		for _, deliver := range s.heldProposals {
			s.schedule(s.drawDuration(time.Second), deliver)
		}
		s.heldProposals = nil
	}
	switch {
	case after.Cursor == before.Cursor || after.Cursor.Revision <= 0:
	case before.Cursor.Revision != 0 && before.Cursor.Revision != before.CursorModRevision:
		s.reportViolation("a stray revision did not stop the mirror: the %s replayed a second revision after it", side)
	case after.Cursor.Revision != revision:
	case revision > other.getRevision() || cluster.history[revision].digest != other.history[revision].digest:
		s.reportViolation("silent divergence: the %s has a valid cursor at revision %d, and another history", side,
			revision)
	}
	return response, err
}

func listClientPairs(pairs []*mvccpb.KeyValue) []*mvccpb.KeyValue {
	return selectRange(pairs, []byte(allKeys), []byte(protocol.ReservedStart))
}

func areEqual[M proto.Message](a, b []M) bool {
	return slices.EqualFunc(a, b, func(a, b M) bool { return proto.Equal(a, b) })
}

// checkObservations compares what the clients saw with the history of the last primary.
func (s *simulation) checkObservations(final *model) {
	if s.getSeenRevision() > final.getRevision() {
		s.reportViolation("lost write: clients saw revision %d of %d", s.getSeenRevision(), final.getRevision())
		return
	}
	written := map[string]int64{}
	for revision, entry := range final.history {
		for _, event := range entry.events {
			value := string(event.Kv.Value)
			if event.Type != mvccpb.PUT || protocol.IsReserved(event.Kv.Key) ||
				written[value] != 0 && final.isRevert(int64(revision)) {
				continue
			}
			if written[value] != 0 {
				s.reportViolation("repeated write: %s at revisions %d and %d", value, written[value], revision)
			}
			written[value] = int64(revision)
		}
	}
	for _, record := range s.operations {
		s.checkOperation(final, record, written[record.value])
	}
	for _, revision := range s.watched {
		events := slices.DeleteFunc(slices.Clone(final.history[revision.Number].events),
			func(event *mvccpb.Event) bool {
				return protocol.IsReserved(event.Kv.Key)
			})
		if !areEqual(revision.Events, events) {
			s.reportViolation("wrong event: revision %d had %v, expected %v", revision.Number, revision.Events, events)
		}
	}
	for _, held := range s.holds {
		s.checkHold(final, held)
	}
}

// checkOperation executes the request again, on the clients' keys alone and the leases that have an anchor.
// writeRevision is where final has the operation's value, or 0.
func (s *simulation) checkOperation(final *model, record operation, writeRevision int64) {
	if record.err != nil {
		if writeRevision != 0 && !errors.Is(record.err, etcd.ErrUnknownOutcome) {
			s.reportViolation("wrong answer: %s failed with %v, and is at revision %d", record.value, record.err,
				writeRevision)
		}
		return
	}
	revision := record.response.Header.Revision
	if revision < record.minRevision {
		s.reportViolation("stale read: revision %d after a client had seen %d", revision, record.minRevision)
	}
	if record.value != "" && record.response.Succeeded {
		if writeRevision != revision {
			s.reportViolation("lost write: %s was acknowledged at revision %d, and is at %d", record.value, revision,
				writeRevision)
		}
		revision--
	}
	// Only the last revision of the history is read, so the others stay empty.
	reference := &model{history: make([]modelRevision, revision+1, revision+2), leases: map[int64]modelLease{}}
	reference.history[revision].pairs = listClientPairs(final.history[revision].pairs)
	for _, pair := range final.history[revision].pairs {
		if protocol.IsReserved(pair.Key) && slices.Max(pair.Value) != 0 {
			reference.leases[pair.Lease] = modelLease{}
		}
	}
	if past := (&model{history: final.history[:revision+1]}); !past.getState(protocol.Source).Epoch.RequiresAnchors() {
		// etcd itself has checked the lease.
		reference.leases[record.request.Success[0].GetRequestPut().GetLease()] = modelLease{}
	}
	if expected, err := reference.executeTxn(record.request); !proto.Equal(record.response, expected) {
		s.reportViolation("wrong answer: %v returned %v, expected %v with error %v", record.request, record.response,
			expected, err)
	}
}

// checkHold requires that no client saw the lock free while its holder relied on it. Otherwise it could have two
// holders.
func (s *simulation) checkHold(final *model, held *hold) {
	for revision := held.revision + 1; revision <= s.getSeenRevision(); revision++ {
		if len(selectRange(final.history[revision].pairs, []byte(held.key), nil)) > 0 {
			continue
		}
		if s.seenTimes[revision] < held.deadline {
			s.reportViolation("two holders: %s of revision %d was seen free at %v, and was promised until %v",
				held.key, held.revision, s.seenTimes[revision], held.deadline)
		}
		return
	}
}
