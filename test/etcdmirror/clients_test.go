package etcdmirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

const (
	requestTimeout = 3 * time.Second
	// longTTL is more than a retire waits for.
	longTTL = 100
)

// gatewayInstance is one life of a gateway process. ctx ends with it.
type gatewayInstance struct {
	*etcd.Gateway
	ctx context.Context
}

// chooseGateway returns a random gateway and the context of one request to it.
func (s *simulation) chooseGateway() (context.Context, *etcd.Gateway) {
	chosen := s.gateways[s.random.IntN(len(s.gateways))]
	return s.withTimeout(chosen.ctx, requestTimeout), chosen.Gateway
}

// sendTxn records a client's transaction. A write's value is unique.
func (s *simulation) sendTxn(value string, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	ctx, gateway := s.chooseGateway()
	record := operation{value: value, request: request, minRevision: s.getSeenRevision()}
	start := s.now
	record.response, record.err = gateway.Txn(ctx, request)
	s.recordCall("transaction", start, record.err)
	if record.err == nil {
		s.recordSeen(record.response.Header.Revision)
	}
	s.operations = append(s.operations, record)
	return record.response, record.err
}

func (s *simulation) newValue() string {
	s.valueCount++
	return fmt.Sprint("value-", s.valueCount)
}

// runWriter writes to keys after the locks' keys, so that its open-ended deletes reach only the reserved keys.
func (s *simulation) runWriter() {
	key, value := fmt.Sprint("x", s.random.IntN(4)), s.newValue()
	request := []*pb.TxnRequest{
		newTxn(newPut(key, value, 0)),
		newTxn(newPut(key, value, 0), newRange(allKeys, allKeys)),
		newCreate(key, value, 0),
		newTxn(newPut("w", value, 0), newDelete(key, allKeys)),
		newTxn(newNested(newTxn(newPut(key, value, 0))), newNested(newTxn(newDelete(key, "")))),
	}[s.random.IntN(5)]
	_, _ = s.sendTxn(value, request)
	s.sleep(s.drawDuration(200 * time.Millisecond))
}

func (s *simulation) runReader() {
	_, _ = s.sendTxn("", newTxn(newRange(allKeys, allKeys)))
	s.sleep(s.drawDuration(200 * time.Millisecond))
}

func (s *simulation) runCompactor() {
	s.sleep(s.drawDuration(3 * time.Second))
	ctx, gateway := s.chooseGateway()
	_ = gateway.Compact(ctx, s.getSeenRevision())
}

// newWatcher returns one step of a watcher, which resumes on another gateway at each step.
func (s *simulation) newWatcher() func() {
	after := int64(1)
	return func() {
		ctx, gateway := s.chooseGateway()
		err := gateway.Watch(ctx, after, false, func(revisions []protocol.Revision) {
			for _, revision := range revisions {
				if revision.Number != after+1 {
					s.reportViolation("watch gap: revision %d follows %d", revision.Number, after)
				}
				after = revision.Number
			}
			s.recordSeen(after)
			s.watched = append(s.watched, revisions...)
		})
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			after = s.getSeenRevision()
		}
	}
}

// runHolder takes a lock with a new lease, and holds it until it revokes the lease or learns of its end. Unless
// leaseID is 0, every lease has that id, and is never revoked: on plain etcd too a late revocation ends the next one.
func (s *simulation) runHolder(key string, leaseID int64) {
	s.sleep(s.drawDuration(300 * time.Millisecond))
	ctx, gateway := s.chooseGateway()
	start := s.now
	requested := protocol.Lease{ID: leaseID, TTL: minTTL + 3*s.random.Int64N(2)}
	if leaseID == 0 && s.drawChance(0.05) {
		requested.TTL = longTTL
	}
	origin := &grantCall{}
	delete(s.exposedGrants, leaseID)
	lease, err := gateway.Grant(context.WithValue(ctx, grantCallKey{}, origin), requested)
	s.recordCall("grant", start, err)
	origin.hasFailed = err != nil
	if origin.hasFailed {
		return
	}
	held := &hold{key: key, deadline: start + time.Duration(lease.TTL)*time.Second}
	value := s.newValue()
	if response, err := s.sendTxn(value, newCreate(key, value, lease.ID)); err == nil && response.Succeeded {
		held.revision = response.Header.Revision
		s.holds = append(s.holds, held)
	}
	for ttl := lease.TTL; ttl > 0 && s.ctx.Err() == nil; {
		if leaseID == 0 && s.drawChance(0.25) {
			held.deadline = min(held.deadline, s.now)
			ctx, gateway = s.chooseGateway()
			start = s.now
			err := gateway.Revoke(ctx, lease.ID)
			s.recordCall("revocation", start, err)
			if err == nil {
				s.endedLeaseIDs = append(s.endedLeaseIDs, lease.ID)
			}
			break
		}
		s.sleep(s.drawDuration(700 * time.Millisecond))
		if ttl < longTTL && s.drawChance(0.3) {
			s.sleep(time.Duration(ttl)*time.Second + s.drawDuration(time.Second)) // The holder pauses.
		}
		ctx, gateway = s.chooseGateway()
		start = s.now
		renewedTTLs, err := gateway.Renew(ctx, []int64{lease.ID})
		s.recordCall("renewal", start, err)
		if err == nil {
			ttl = renewedTTLs[0]
		}
		if err == nil && ttl == 0 {
			s.recordLeaseEnd(lease.ID, held.deadline, leaseID != 0)
		}
		if s.isRevivedByClient(lease.ID) {
			s.stepCounts["lease revived by its client"]++
			break
		}
		if err == nil && ttl > 0 {
			held.deadline = max(held.deadline, start+time.Duration(ttl)*time.Second)
		}
	}
	value = s.newValue()
	_, _ = s.sendTxn(value, newTxn(newPut("late", value, lease.ID)))
}

// renewEndedLeases is a client that ignores the end of its leases.
func (s *simulation) renewEndedLeases() {
	s.sleep(time.Second)
	ctx, gateway := s.chooseGateway()
	leaseIDs := s.endedLeaseIDs
	if ttls, err := gateway.Renew(ctx, leaseIDs); err == nil {
		if index := slices.IndexFunc(ttls, func(ttl int64) bool { return ttl != 0 }); index >= 0 {
			s.reportViolation("two holders: lease %x has ended, and was renewed for %d s", leaseIDs[index], ttls[index])
		}
	}
}

// runDirectHolder bypasses the gateways. It keeps a lease without keys on one cluster until the next cleanup there.
func (s *simulation) runDirectHolder() {
	s.sleep(s.drawDuration(2 * time.Second))
	side := s.getPrimary()
	cluster := s.clusters[side].model
	isHeld := func() bool {
		return s.ctx.Err() == nil && s.clusters[side].model == cluster && cluster.getState(side).Epoch.RequiresAnchors()
	}
	requested := protocol.Lease{ID: s.random.Int64N(1 << 62), TTL: []int64{minTTL, longTTL}[s.random.IntN(2)]}
	if !isHeld() {
		return
	}
	if _, err := cluster.grantLease(requested, s.now); err != nil {
		return
	}
	for ; isHeld(); s.sleep(tickInterval) {
		if cluster.renewLease(requested.ID, s.now) == 0 {
			s.reportViolation("lost lease: %x of a client that bypasses the gateways", requested.ID)
		}
	}
	_ = cluster.revokeLease(requested.ID)
}
