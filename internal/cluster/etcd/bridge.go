package etcd

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// renewalInterval separates two looks at the standby's leases. etcd's shortest TTL is 2 s by default.
	renewalInterval = 250 * time.Millisecond
	// takeoverDelay times a bridge's rank is for how long it lets the others fall behind before it sends too.
	takeoverDelay = 150 * time.Millisecond
	// standbyRetryTimeout is for how long a mirror keeps the reader of a long backlog while the calls to the standby
	// fail. A new reader would have to copy another snapshot.
	standbyRetryTimeout = 15 * time.Second
)

// Transport sends a bridge's proposals to one cluster. Only a later read says whether one was applied. However late it
// arrives, it takes effect only in the given protocol.State.Term.
type Transport interface {
	Send(ctx context.Context, term uint64, batch []protocol.Replay) error
	Revoke(ctx context.Context, term uint64, leaseIDs []int64) error
	// RaiseTerm makes the cluster enter a later term.
	RaiseTerm(ctx context.Context, term uint64) error
}

// Bridge mirrors in whichever direction the epochs say. It keeps no state and takes no orders.
// It needs a task of Mirror and one of MaintainLeases for each side.
type Bridge struct {
	Site
	// Transports is indexed by the receiving side.
	Transports [2]Transport
	// Rank is the bridge's index in the plan. Unless it is 0, the bridge sends only while no other keeps up, because
	// each copy of a replay takes an entry of the standby's log.
	Rank int
	// ReportError gets each error that interrupts a task for the side standby.
	ReportError func(standby protocol.Side, err error)

	// isSending is false while the bridge leaves the mirror to another.
	isSending atomic.Bool
	// isVerified is indexed by the standby. It is true from a verifyPrimary until an error, as a restart would cause.
	isVerified [2]bool
	// lastStates has by side the state that the mirror from that cluster has last read.
	lastStates [2]protocol.State
	// newLeases is indexed by the standby.
	newLeases [2]leaseQueue
}

// Mirror replays the other cluster's revisions on standby whenever that is the standby, until ctx ends.
func (b *Bridge) Mirror(ctx context.Context, standby protocol.Side) {
	b.repeatTask(ctx, standby, idleInterval, func() error {
		err := b.followLink(ctx, standby)
		b.isVerified[standby] = err == nil
		return err
	})
}

func (b *Bridge) repeatTask(ctx context.Context, standby protocol.Side, interval time.Duration, task func() error) {
	for {
		err := task()
		if b.Clock.Sleep(ctx, interval) != nil {
			return
		}
		if err != nil && !errors.Is(err, protocol.ErrNoLink) {
			b.ReportError(standby, err)
		}
	}
}

// openMirror returns the mirror to standby, and the state of the other cluster.
func (b *Bridge) openMirror(ctx context.Context, standby protocol.Side) (*protocol.Mirror, protocol.State, error) {
	from, err := b.readStateAfter(ctx, standby.GetOther(), b.lastStates[standby.GetOther()])
	if err != nil {
		return nil, from, err
	}
	b.lastStates[from.Side] = from
	to, err := b.ReadState(ctx, standby, 0)
	if err != nil {
		return nil, from, err
	}
	mirror, err := protocol.NewMirror(from, to)
	return mirror, from, err
}

// followLink mirrors until the link ends, a call fails or another bridge takes over.
func (b *Bridge) followLink(ctx context.Context, standby protocol.Side) error {
	mirror, from, err := b.openMirror(ctx, standby)
	if err == nil && !b.isVerified[standby] {
		err = b.verifyPrimary(ctx, standby)
	}
	for err == nil && b.Rank > 0 && !b.isSending.Load() {
		position, head := mirror.GetPosition(), from.Revision
		if err := b.Clock.Sleep(ctx, time.Duration(b.Rank)*takeoverDelay); err != nil {
			return err
		}
		mirror, from, err = b.openMirror(ctx, standby)
		if err == nil && mirror.GetPosition() < head && mirror.GetPosition()-position <= from.Revision-head {
			b.isSending.Store(true) // The standby is behind, and is not gaining.
		}
	}
	if err != nil {
		return err
	}
	err = b.sendReplays(ctx, standby, mirror, from.Revision-mirror.GetPosition() > maxLeaderBacklog)
	if errors.Is(err, protocol.ErrReplayTooLarge) {
		err = errors.Join(err, b.stopCursor(ctx, standby, mirror))
	}
	if errors.Is(err, protocol.ErrReplayTooLarge) || errors.Is(err, protocol.ErrRevisionBump) ||
		errors.Is(err, protocol.ErrKeysDeleted) ||
		errors.Is(err, rpctypes.ErrGRPCCompacted) && b.isCursorCompacted(ctx, standby, mirror.GetPosition()) {
		// No bridge can continue. In sync mode this is refused until the orchestrator has detached the standby.
		command := &replication.Command{CloseLink: from.Epoch.Seed}
		return errors.Join(err, (&Director{Site: b.Site}).Execute(ctx, from.Side, command))
	}
	return err
}

// stopCursor ends the wait for a bulk write's replay, which holds every client and every recovery in sync mode.
func (b *Bridge) stopCursor(ctx context.Context, standby protocol.Side, mirror *protocol.Mirror) error {
	state, err := b.ReadState(ctx, standby, 0)
	if request := mirror.NewStopRequest(state); err == nil && request != nil {
		_, err = b.Clusters[standby].Txn(ctx, request)
	}
	return err
}

// verifyPrimary fails if the other cluster lacks what standby has replayed. Its next revisions would not follow those.
func (b *Bridge) verifyPrimary(ctx context.Context, standby protocol.Side) error {
	state, err := b.ReadState(ctx, standby, 0)
	if err != nil {
		return err
	}
	witness, err := b.readWitness(ctx, state)
	if err == nil {
		state, err = b.verifyHistory(ctx, standby.GetOther(), witness)
	}
	return cmp.Or(err, state.CheckOwn())
}

// isCursorCompacted reports whether the standby is still at position after the primary has compacted that revision.
func (b *Bridge) isCursorCompacted(ctx context.Context, standby protocol.Side, position int64) bool {
	_, err := newKeyCounter(ctx, b.Clusters[standby.GetOther()])([]byte(protocol.ReservedStart), nil, position)
	if !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return false
	}
	mirror, _, err := b.openMirror(ctx, standby)
	return err == nil && mirror.GetPosition() == position
}

func (b *Bridge) sendReplays(ctx context.Context, standby protocol.Side, mirror *protocol.Mirror, hasLongBacklog bool,
) error {
	primary := b.Clusters[standby.GetOther()]
	reader := primary.OpenMirrorReader(ctx, mirror.GetPosition())
	defer reader.Close()
	// Another bridge may have replayed the grants before this mirror, and the last ones may stay unconfirmed.
	b.newLeases[standby].markIncomplete()
	defer b.newLeases[standby].markIncomplete()
	countKeys, leases := newKeyCounter(ctx, primary), &leasePreparer{Site: b.Site, standby: standby}
	var unadded []protocol.Revision
	progressTime := b.Clock.GetTime()
	// checkRetry returns nil if the mirror goes on after err, that of a call to the standby.
	checkRetry := func(err error) error {
		if err == nil || !hasLongBacklog || errors.Is(err, protocol.ErrReplayTooLarge) ||
			b.Clock.GetTime()-progressTime >= standbyRetryTimeout || b.Clock.Sleep(ctx, idleInterval) != nil {
			return err
		}
		b.ReportError(standby, err)
		return nil
	}
	for {
		to, err := b.ReadState(ctx, standby, 0)
		if err != nil {
			if err := checkRetry(err); err != nil {
				return err
			}
			continue
		}
		position := mirror.GetPosition()
		if err := mirror.Observe(to, b.Clock.GetTime()); err != nil {
			return err
		}
		b.newLeases[standby].addLeases(mirror.GetAppliedGrants())
		if mirror.IsIdle() || mirror.GetPosition() > position {
			progressTime = b.Clock.GetTime()
		}
		if b.Rank > 0 && mirror.IsOvertaken() {
			b.isSending.Store(false)
			return nil
		}
		timeout := pollInterval
		if mirror.IsIdle() {
			timeout = idleInterval
		}
		if len(unadded) == 0 {
			if unadded, err = reader.Read(ctx, timeout); err == nil {
				err = leases.prepareLeases(ctx, unadded)
			}
		} else if !mirror.HasRoom() {
			err = b.Clock.Sleep(ctx, pollInterval)
		}
		for ; err == nil && len(unadded) > 0 && mirror.HasRoom(); unadded = unadded[1:] {
			err = mirror.Add(unadded[0], countKeys)
		}
		if err != nil {
			return err
		}
		if batch := mirror.TakeBatch(b.Clock.GetTime()); len(batch) > 0 {
			if err := checkRetry(b.Transports[standby].Send(ctx, mirror.GetTerm(), batch)); err != nil {
				return err
			}
		}
	}
}

func newKeyCounter(ctx context.Context, primary Cluster) protocol.KeyCounter {
	return func(start, end []byte, revision int64) (int64, error) {
		request := &pb.RangeRequest{Key: start, RangeEnd: end, Revision: revision, CountOnly: true}
		operation := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
		response, err := primary.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{operation}})
		if err != nil {
			return 0, err
		}
		return response.Responses[0].GetResponseRange().Count, nil
	}
}

// MaintainLeases keeps the anchored leases of standby from expiring whenever it is not the primary, until ctx ends.
// It needs nothing from the other cluster. On a primary it does the bridge's part of a cleanup.
func (b *Bridge) MaintainLeases(ctx context.Context, standby protocol.Side) {
	var schedule protocol.RenewalSchedule
	b.repeatTask(ctx, standby, renewalInterval, func() error {
		for {
			readTime := b.Clock.GetTime()
			state, err := b.ReadState(ctx, standby, 0)
			schedule.Observe(state, readTime, b.Rank, b.Rank > 0 && !b.isSending.Load())
			if err != nil || state.Epoch.Number == 0 || state.IsReverted {
				return cmp.Or(err, state.CheckOwn()) // The cluster is no standby of this migration.
			}
			if state.IsPrimary() {
				return b.advanceCleanup(ctx, state)
			}
			if !state.HasStandbyCursor() {
				return nil // It is the primary, and this bridge's plan has the clusters swapped.
			}
			if hasBacklog, err := b.renewDueLeases(ctx, standby, &schedule); !hasBacklog {
				return err
			}
		}
	})
}
