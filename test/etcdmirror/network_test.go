package etcdmirror

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

const callTimeout = 400 * time.Millisecond

// process is a gateway, a bridge or an orchestrator, with its own faults.
type process struct {
	*simulation
	pausedUntil time.Duration
	// cutUntil and contactTimes, the arrivals of the latest replies, are indexed by side.
	cutUntil, contactTimes [2]time.Duration
	// restart ends the process's tasks and starts new ones, without any state.
	restart func()
	// onWrite, unless it is nil, takes the place of the next transaction that writes. deliver executes that later.
	onWrite func(deliver func())
	// staleSource, unless it is nil, answers the read-only transactions on the source.
	staleSource *model
}

func (p *process) getSite() etcd.Site {
	return etcd.Site{Clock: p, Migration: migrationID,
		Clusters: [2]etcd.Cluster{connection{p, protocol.Source}, connection{p, protocol.Target}}}
}

func (p *process) GetTime() time.Duration { return p.now }

func (p *process) Sleep(ctx context.Context, duration time.Duration) error {
	p.sleep(duration)
	p.waitForResume()
	return ctx.Err()
}

func (p *process) waitForResume() {
	for p.now < p.pausedUntil {
		p.sleep(p.pausedUntil - p.now)
	}
}

// connection is an etcd.Cluster.
type connection struct {
	*process
	side protocol.Side
}

// transmit loses or delays a message in either direction. A delay can outlast several epochs and a seed.
func (c connection) transmit(deliver func()) {
	if c.now < c.cutUntil[c.side] || c.drawChance(c.lossRate) {
		return
	}
	delay := c.drawDuration(c.latency)
	if c.drawChance(c.lossRate) {
		delay += c.drawDuration(8 * time.Second)
	}
	c.schedule(delay, deliver)
}

// serve runs handle on the cluster once it has a leader. handle returns false to be called again later.
func (c connection) serve(handle func(*model) bool) {
	cluster := &c.clusters[c.side]
	if c.ctx.Err() == nil && !cluster.isDestroyed && (c.now < cluster.leaderlessUntil || !handle(cluster.model)) {
		c.schedule(25*time.Millisecond, func() { c.serve(handle) })
	}
}

// call is one round trip. A request that has timed out may still be executed.
func call[R any](ctx context.Context, c connection, isBlocked func(*model) bool, handle func(*model) (R, error)) (R,
	error) {
	var result R
	err := rpctypes.ErrGRPCTimeout
	if ctx.Err() != nil {
		return result, ctx.Err()
	}
	c.waitForWake(callTimeout, func(wake func()) {
		c.transmit(func() {
			c.serve(func(cluster *model) bool {
				if isBlocked != nil && isBlocked(cluster) {
					return false
				}
				reply, replyErr := handle(cluster)
				c.transmit(func() {
					result, err, c.contactTimes[c.side] = reply, replyErr, c.now
					wake()
				})
				return true
			})
		})
	})
	c.waitForResume()
	return result, err
}

func (c connection) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if onWrite := c.onWrite; onWrite != nil && ctx.Err() == nil && !protocol.IsReadOnly(request) {
		c.onWrite = nil
		onWrite(func() {
			c.serve(func(*model) bool {
				_, _ = c.executeTxn(c.side, request)
				return true
			})
		})
		return nil, rpctypes.ErrGRPCTimeout
	}
	return call(ctx, c, nil, func(*model) (*pb.TxnResponse, error) {
		response, err := c.executeTxn(c.side, request)
		if c.staleSource != nil && c.side == protocol.Source && protocol.IsReadOnly(request) {
			response, err = c.staleSource.executeTxn(request)
		}
		if request == protocol.NewStateRequest(0) {
			response.Header.RaftTerm = c.clusters[c.side].term
		}
		return response, err
	})
}

func (c connection) ProposePastQuota(ctx context.Context, request *pb.TxnRequest) error {
	_, err := call(ctx, c, nil, func(cluster *model) (any, error) {
		defer func(isFull bool) { cluster.isFull = isFull }(cluster.isFull)
		cluster.isFull = false
		_, _ = c.executeTxn(c.side, request)
		return nil, nil
	})
	return err
}

func (c connection) Grant(ctx context.Context, lease protocol.Lease) (protocol.Lease, error) {
	origin, _ := ctx.Value(grantCallKey{}).(*grantCall)
	if origin.hasUnknownOutcome && ctx.Err() == nil {
		c.reportViolation("repeated grant: a copy of lease %x is in flight, and its client will see no error", lease.ID)
	}
	isChosen := lease.ID != 0 && !protocol.IsTagged(lease.ID)
	granted, err := call(ctx, c, nil, func(*model) (protocol.Lease, error) {
		if lease.ID == 0 {
			lease.ID = c.random.Int64()
		}
		return c.grantLease(c.side, lease, modelLease{origin: origin})
	})
	origin.hasUnknownOutcome = isChosen && errors.Is(err, rpctypes.ErrGRPCTimeout)
	return granted, err
}

func (c connection) Revoke(ctx context.Context, leaseID int64) error {
	_, err := call(ctx, c, nil, func(cluster *model) (any, error) { return nil, cluster.revokeLease(leaseID) })
	return err
}

func (c connection) Renew(ctx context.Context, leaseIDs []int64) ([]int64, error) {
	isBlocked := func(cluster *model) bool {
		return slices.ContainsFunc(leaseIDs, func(leaseID int64) bool { return cluster.isOverdue(leaseID, c.now) })
	}
	return call(ctx, c, isBlocked, func(cluster *model) ([]int64, error) {
		ttls := make([]int64, len(leaseIDs))
		for index, leaseID := range leaseIDs {
			ttls[index] = cluster.renewLease(leaseID, c.now)
		}
		return ttls, nil
	})
}

func (c connection) ListLeaseIDs(ctx context.Context) ([]int64, error) {
	return call(ctx, c, nil, func(cluster *model) ([]int64, error) {
		return slices.Sorted(maps.Keys(cluster.leases)), nil
	})
}

func (c connection) InspectLease(ctx context.Context, leaseID int64, _ bool) (*pb.LeaseTimeToLiveResponse, error) {
	leases, err := c.InspectLeases(ctx, []int64{leaseID})
	return append(leases, nil)[0], err
}

func (c connection) InspectLeases(ctx context.Context, leaseIDs []int64) ([]*pb.LeaseTimeToLiveResponse, error) {
	return call(ctx, c, nil, func(cluster *model) (responses []*pb.LeaseTimeToLiveResponse, _ error) {
		for _, leaseID := range leaseIDs {
			lease := cluster.leases[leaseID]
			responses = append(responses, &pb.LeaseTimeToLiveResponse{GrantedTTL: lease.ttl,
				TTL: int64((lease.deadline - c.now) / time.Second), Keys: cluster.listLeaseKeys(leaseID)})
		}
		return responses, nil
	})
}

func (c connection) Compact(ctx context.Context, revision int64) error {
	_, err := call(ctx, c, nil, func(cluster *model) (any, error) { return nil, cluster.compactHistory(revision) })
	return err
}

func (c connection) HasSkipped(context.Context, int64) (bool, error) { return false, nil }

// Freeze reads the cluster and raises the alarm on one connection, which a restore closes.
func (c connection) Freeze(ctx context.Context, standby protocol.State) error {
	connected, err := call(ctx, c, nil, func(cluster *model) (*model, error) {
		if cluster.getState(c.side).Epoch.Link != standby.Epoch.Link {
			return nil, protocol.ErrRefused
		}
		return cluster, nil
	})
	if err != nil {
		return err
	}
	_, err = call(ctx, c, nil, func(cluster *model) (any, error) {
		if cluster != connected {
			return nil, rpctypes.ErrGRPCTimeout
		}
		c.checkFreeze(c.side)
		cluster.isFrozen = true
		return nil, nil
	})
	return err
}

// proposal is an etcd.Transport.
type proposal struct{ connection }

// propose has no reply and may be repeated. An election may keep only a prefix of its entryCount entries.
func (p proposal) propose(ctx context.Context, term uint64, entryCount int, apply func(index int)) error {
	for isSent := ctx.Err() != nil; !isSent; isSent = !p.drawChance(10 * p.lossRate) {
		keptCount := entryCount
		if p.drawChance(p.lossRate) {
			keptCount = p.random.IntN(entryCount)
		}
		deliver := func() {
			p.serve(func(*model) bool {
				for index := 0; index < keptCount && p.clusters[p.side].term == term; index++ {
					apply(index)
				}
				return true
			})
		}
		p.transmit(deliver)
		if p.hasFaults && p.drawChance(0.05) {
			p.heldProposals = append(p.heldProposals, deliver)
		}
		if p.drawChance(10 * p.lossRate) {
			p.schedule(p.drawDuration(8*time.Second), deliver)
		}
	}
	return ctx.Err()
}

func (p proposal) Send(ctx context.Context, term uint64, batch []protocol.Replay) error {
	return p.propose(ctx, term, len(batch), func(index int) {
		cluster := p.clusters[p.side]
		isLate := len(batch[index].Grants) > 0 && slices.ContainsFunc(batch[index].Transaction.Compare, cluster.isFalse)
		for _, lease := range batch[index].Grants {
			_, _ = p.grantLease(p.side, lease, modelLease{isLate: isLate})
		}
		_, _ = p.executeTxn(p.side, batch[index].Transaction)
	})
}

func (p proposal) Revoke(ctx context.Context, term uint64, leaseIDs []int64) error {
	return p.propose(ctx, term, len(leaseIDs), func(index int) { _ = p.clusters[p.side].revokeLease(leaseIDs[index]) })
}

func (p proposal) RaiseTerm(ctx context.Context, term uint64) error {
	return p.propose(ctx, term, 1, func(int) { p.startElection(p.side, p.latency) })
}

type modelReader struct {
	connection
	ctx   context.Context
	after int64
}

func (c connection) OpenReader(ctx context.Context, after int64) etcd.Reader {
	return &modelReader{c, ctx, after}
}

func (c connection) OpenMirrorReader(ctx context.Context, after int64) etcd.Reader {
	return c.OpenReader(ctx, after)
}

func (c connection) OpenWatch(ctx context.Context, after int64, _ bool) etcd.Reader {
	return c.OpenReader(ctx, after)
}

func (r *modelReader) Read(_ context.Context, timeout time.Duration) ([]protocol.Revision, error) {
	after, deadline := r.after, r.now+timeout
	isHeld := func() bool { return r.now < r.clusters[r.side].watchesHeldUntil }
	isBlocked := func(cluster *model) bool { return (cluster.getRevision() <= after || isHeld()) && r.now < deadline }
	revisions, err := call(r.ctx, r.connection, isBlocked, func(cluster *model) ([]protocol.Revision, error) {
		if isHeld() {
			return nil, nil
		}
		return cluster.readRevisions(after, 1+r.random.IntN(20))
	})
	r.after += int64(len(revisions))
	return revisions, err
}

func (r *modelReader) Close() {}
