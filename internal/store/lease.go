package store

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

const (
	// A node merges its clients' renewals into one command per renewalInterval.
	renewalInterval  = 10 * time.Millisecond
	maxRenewalRounds = 16
	// renewalTimeout bounds how long a node repeats a renewal after its caller has left.
	renewalTimeout = 2 * time.Second

	tickInterval = 100 * time.Millisecond
	// maxTickRoundTrip bounds the allowance for the link's latency, and so how far the clock runs on after the link is
	// lost.
	maxTickRoundTrip = 400 * time.Millisecond
)

func (n *Node) renew(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	return n.renewLeases(ctx, appendRenewals(make([]kv.LeaseRenewal, 0, len(request.Renew.IDs)), request))
}

func appendRenewals(renewals []kv.LeaseRenewal, request *kv.Request) []kv.LeaseRenewal {
	for index := range request.Renew.IDs {
		renewal := request.Renew.GetRenewal(index)
		renewal.Owner = request.LeaseOwner
		renewals = append(renewals, renewal)
	}
	return renewals
}

func (n *Node) renewLeases(ctx context.Context, renewals []kv.LeaseRenewal) (*kv.Response, error) {
	for {
		if err := n.current.Load().checkEtcdMigration(ctx); err != nil {
			return nil, err
		}
		round, first := n.renewals.join(renewals...)
		select {
		case <-ctx.Done():
			n.renewals.leaveRound(round)
			return nil, ctx.Err()
		case <-round.done:
		}
		if round.err == nil {
			// The round may have waited for an import.
			if err := n.current.Load().checkEtcdMigration(ctx); err != nil {
				return nil, err
			}
			response := *round.result
			response.Leases = response.Leases[first : first+len(renewals)]
			return &response, nil
		}
		if !errors.Is(round.err, context.DeadlineExceeded) {
			return nil, kv.ConvertError(round.err)
		}
	}
}

func (n *Node) renewBatch(ctx context.Context, renewals []kv.LeaseRenewal) (*kv.Response, error) {
	count := len(renewals)
	merged := &kv.RenewRequest{
		IDs: make([]kv.LeaseID, count), RenewalIDs: make([]kv.RequestID, count),
		SendClocks: make([]time.Duration, count),
	}
	for i, renewal := range renewals {
		merged.IDs[i], merged.RenewalIDs[i], merged.SendClocks[i] = renewal.Lease, renewal.ID, renewal.SendClock
		if renewal.Owner != 0 {
			if merged.Owners == nil {
				merged.Owners = make([]kv.LeaseOwner, count)
			}
			merged.Owners[i] = renewal.Owner
		}
	}
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	response, err := n.write(ctx, &kv.Request{Renew: merged}, serving.LocalOrigin)
	if err == nil && len(response.Leases) != count {
		return nil, kv.NewError(kv.CodeUnavailable, "renewal of %d leases was answered for %d", count,
			len(response.Leases))
	}
	return response, err
}

// leaseGrace is a lease.Grace that is safe for concurrent use.
type leaseGrace struct {
	mutex sync.Mutex
	grace lease.Grace
}

// recordView samples v, which must not be recovering, and returns a copy of the result.
func (g *leaseGrace) recordView(v *view, now time.Time) lease.Grace {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.grace.RecordSample(v.GetClockSample(), now)
	return g.grace
}

// recordFirstLease samples the last view without leases before next is published. The periodic samples may miss all
// such views since a start or a restart, and would take leases that were granted after it for older ones.
func (g *leaseGrace) recordFirstLease(previous, next *view) {
	if previous != nil && !previous.isRecovering && previous.LeaseCount == 0 && next.LeaseCount > 0 {
		g.recordView(previous, time.Now())
	}
}

// runLeaseClock ticks the lease clock while this node leads the primary. Each tick waits for the release of
// the earlier ones that the link has had time to carry, so the clock stops whenever renewals cannot be acknowledged.
func (n *Node) runLeaseClock(ctx context.Context) {
	var ticker lease.Ticker
	var unreleased []state.Result
	wakeup.RunEvery(ctx, tickInterval, func() {
		raft, v := n.raft.GetState(), n.current.Load()
		now := time.Now()
		if raft.Recovering || v.isRecovering {
			return
		}
		grace := n.grace.recordView(v, now)
		tick, due := ticker.GetTick(v.Local.Origin, v.LeaseClock, now)
		if !due || !raft.IsLeader || !v.NeedsTicks() {
			return
		}
		tick = grace.LimitTick(tick, now)
		tick.Deferral = v.LeaseDeferral
		result, err := n.commit(ctx, state.Command{Tick: &tick}, v.role.Done())
		if err != nil || result.Error != nil {
			return
		}
		// A release takes up to two round trips.
		maxUnreleasedCount := int(2 * min(n.health.roundTrip.getMinimum(), maxTickRoundTrip) / tickInterval)
		for unreleased = append(unreleased, result); len(unreleased) > maxUnreleasedCount; unreleased = unreleased[1:] {
			if n.waitUntilVisible(ctx, unreleased[0]) != nil {
				unreleased = nil
				return
			}
		}
		ticker.RecordApplied(tick, now)
	})
}
