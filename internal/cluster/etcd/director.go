package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// drainDuration lets every gateway see protocol.ModeDraining, and lets its revocations arrive.
	drainDuration = 2 * idleInterval
	// maxDrainAge is for how long the renewals before a drain cover a handover. etcd's shortest TTL is 2 s by default.
	maxDrainAge = 500 * time.Millisecond
	// generationTimeout outlasts the restart of a bridge, or an election.
	generationTimeout = 5 * time.Second
	// passChunkCount is the number of leases that a pass over all of them renews at once. Clients' calls wait behind no
	// more than that, and a slow cluster slows the pass. See journal/etcd-lease-load.md.
	passChunkCount = 512
)

// Director executes the orchestrator's commands. Any number can run at once, and any command may follow an error.
type Director struct {
	Site
	// lastDrain only saves work: a handover after another director's drain renews and waits again.
	lastDrain atomic.Pointer[drain]
	// generationWait outlasts the calls of AcceptGeneration, which the orchestrator repeats.
	generationWait atomic.Pointer[generationWait]
	// renewedNumber is that of the last epoch whose cleanup has renewed the leases. Each renewal extends dead ones.
	renewedNumber atomic.Uint64
	// ownProofs is used unless sharedProofs is set.
	ownProofs    idleProofs
	sharedProofs *idleProofs
	// obstacles holds by side the last result of CheckMembers, as an obstacle.
	obstacles [2]atomic.Value
}

type generationWait struct {
	generation replication.Generation
	start      time.Duration
}

type drain struct {
	epoch protocol.Epoch
	time  time.Duration
}

// planner returns the next step from a state, or nil if there is nothing left to do.
type planner func(protocol.State) (*protocol.Step, error)

// Execute returns once command has taken effect on side. It may take as long as a renewal of all leases, or a TTL.
func (d *Director) Execute(ctx context.Context, side protocol.Side, command *replication.Command) error {
	plan := func(state protocol.State) (*protocol.Step, error) {
		switch {
		case command.Transition != nil:
			return state.PlanTransition(*command.Transition)
		case command.Prepare != nil:
			return state.PlanPreparation(*command.Prepare)
		case command.OpenLink != nil:
			return state.PlanSeed(command.OpenLink.Configuration.Epoch, command.OpenLink.Link)
		case command.CompleteSeed != nil:
			return state.PlanFollow(command.CompleteSeed.Link.SeedID)
		case command.CloseLink != 0:
			return state.PlanLinkEnd(command.CloseLink)
		}
		return nil, fmt.Errorf("%w: an etcd cluster has no such command", protocol.ErrRefused)
	}
	if command.Discard != nil {
		standby, err := d.ReadState(ctx, side, 0)
		if err != nil {
			return err
		}
		side, plan = side.GetOther(), func(state protocol.State) (*protocol.Step, error) {
			return state.PlanDiscard(standby, command.DiscardedSeed, int64(command.Discard.Revision))
		}
	}
	return d.executeSteps(ctx, side, command.Generation, plan)
}

// AcceptGeneration returns once side can execute no decision from before orchestrator generation. A source in sync mode
// gets the orchestrator generation through the mirror, or else after generationTimeout by a write of its own, which
// costs a seed.
func (d *Director) AcceptGeneration(ctx context.Context, side protocol.Side, generation replication.Generation) error {
	for {
		start := d.Clock.GetTime()
		state, err := d.ReadState(ctx, side, 0)
		if err = cmp.Or(err, state.CheckGeneration(generation)); err != nil || !state.LacksGeneration(generation) {
			return err
		}
		wait := d.generationWait.Load()
		isWaiting := wait != nil && wait.generation == generation
		if state.IsPrimary() || isWaiting && start-wait.start >= generationTimeout {
			return d.executeStep(ctx, state.PlanGeneration(generation))
		}
		other, err := d.ReadState(ctx, side.GetOther(), 0)
		if err == nil && other.LacksGeneration(generation) {
			err = d.executeStep(ctx, other.PlanGeneration(generation))
		}
		if err == nil && !isWaiting {
			d.generationWait.Store(&generationWait{generation, d.Clock.GetTime()})
		}
		if err = cmp.Or(err, d.Clock.Sleep(ctx, idleInterval)); err != nil {
			return err
		}
	}
}

// executeSteps gives up if another process changes the epoch, so two commands that undo each other cannot alternate.
func (d *Director) executeSteps(
	ctx context.Context, side protocol.Side, generation replication.Generation, plan planner,
) error {
	state, err := d.ReadState(ctx, side, 0)
	for err == nil {
		var step *protocol.Step
		step, err = plan(state)
		if err = cmp.Or(state.CheckGeneration(generation), err); step == nil || err != nil {
			break
		}
		step.Next.Generation = max(step.Next.Generation, generation)
		if err = d.executeStep(ctx, step); errors.Is(err, errHasTombstones) {
			if state, err = d.ReadState(ctx, side, 0); err == nil {
				step = step.Previous.PlanRevocation(state.Term)
				err = d.executeStep(ctx, step)
			}
		}
		if err == nil {
			state, err = d.ReadState(ctx, side, 0)
		}
		// A takeover that has only stopped the cursor leaves the epoch as it was.
		if err == nil && state.Epoch != step.Next && state.Epoch != step.Previous.Epoch {
			break
		}
	}
	return err
}

func (d *Director) executeStep(ctx context.Context, step *protocol.Step) error {
	for work := protocol.Work(1); work != 0; work <<= 1 {
		if err := d.doWork(ctx, step.Work&work, step.Previous.Epoch); err != nil {
			return err
		}
	}
	err := d.writeStep(ctx, step)
	if err == nil && step.Work&protocol.WorkRenewPrimary != 0 {
		d.lastDrain.Store(&drain{step.Next, d.Clock.GetTime()})
	}
	return err
}

// writeStep sends the transaction of step, even to a full cluster: in sync mode its reads may depend on a detach.
func (s Site) writeStep(ctx context.Context, step *protocol.Step) error {
	side := step.Previous.Side
	response, err := s.Clusters[side].Txn(ctx, step.NewRequest())
	isApplied := err == nil && response.Succeeded
	if errors.Is(err, rpctypes.ErrGRPCNoSpace) {
		if err := s.Clusters[side].ProposePastQuota(ctx, step.NewRequest()); err != nil {
			return fmt.Errorf("the %s has reached its quota: %w", side, err)
		}
		var state protocol.State
		state, err = s.ReadState(ctx, side, 0)
		isApplied = state.Epoch == step.Next
	}
	if err == nil && !isApplied {
		return fmt.Errorf("%w: the epoch of the %s has changed meanwhile", protocol.ErrRefused, side)
	}
	return err
}

func (d *Director) doWork(ctx context.Context, work protocol.Work, epoch protocol.Epoch) error {
	switch work {
	case protocol.WorkAnchorLeases:
		return d.AnchorLeases(ctx, epoch)
	case protocol.WorkCheckMembers:
		_, _, err := d.readIdleState(ctx, epoch.Primary.GetOther())
		return err
	case protocol.WorkCheckRenewal:
		_, err := d.Clusters[epoch.Primary.GetOther()].Renew(ctx, []int64{protocol.AbsentLeaseID})
		return err
	case protocol.WorkPrepareTakeover:
		return d.prepareTakeover(ctx, epoch)
	case protocol.WorkProveStandby:
		return d.proveStandby(ctx, epoch)
	case protocol.WorkRenewPrimary:
		return d.renewPrimary(ctx, epoch)
	case protocol.WorkAwaitDrain:
		return d.awaitDrain(ctx, epoch)
	case protocol.WorkAwaitTerm:
		return d.waitForElection(ctx, epoch)
	case protocol.WorkEndUnanchoredLeases:
		return d.endUnanchoredLeases(ctx, epoch)
	case protocol.WorkAwaitRevocations:
		return d.waitForRevocations(ctx, epoch)
	case protocol.WorkDeleteAnchors:
		return d.deleteAnchors(ctx, epoch)
	}
	return nil
}

// proveStandby returns nil once the standby of the sync epoch holds every visible revision, and every lease until its
// acknowledged deadline.
func (d *Director) proveStandby(ctx context.Context, epoch protocol.Epoch) error {
	if err := d.waitForStandby(ctx, epoch); err != nil {
		return err
	}
	// Renewals that were acknowledged in async mode reached only the primary. They all precede this pass.
	uncovered, err := d.renewAllLeases(ctx, epoch.Primary.GetOther())
	if err != nil {
		return err
	}
	// The standby may hold an older lease with a reused id and a shorter TTL, from a late grant or a gateway of v0.3.0.
	// Those renewals then have to run out.
	if uncovered.TTL > maxAwaitedSeconds {
		return fmt.Errorf("lease %x has a TTL of %d s, and a shorter one on the %s; revoke it, or seed again",
			uncovered.ID, uncovered.TTL, epoch.Primary.GetOther())
	}
	if err := d.Clock.Sleep(ctx, time.Duration(uncovered.TTL)*time.Second); err != nil {
		return err
	}
	return d.waitForStandby(ctx, epoch)
}

// renewPrimary covers the time from a seal until the bridges renew. An expiry in it would break the reverse mirror.
func (d *Director) renewPrimary(ctx context.Context, epoch protocol.Epoch) error {
	_, err := d.renewAllLeases(ctx, epoch.Primary)
	return err
}

func (d *Director) awaitDrain(ctx context.Context, epoch protocol.Epoch) error {
	start := d.Clock.GetTime()
	if last := d.lastDrain.Load(); last != nil && last.epoch == epoch && start-last.time < maxDrainAge {
		start = last.time
	} else if err := d.renewPrimary(ctx, epoch); err != nil {
		return err
	}
	if err := d.Clock.Sleep(ctx, max(0, start+drainDuration-d.Clock.GetTime())); err != nil {
		return err
	}
	if err := d.waitForStandby(ctx, epoch); err != nil {
		return err
	}
	standby, _, err := d.readIdleState(ctx, epoch.Primary.GetOther())
	if err != nil {
		return err
	}
	return protocol.CheckCaughtUp(epoch, standby)
}

// waitForStandby polls until the standby has replayed epoch, or never will.
func (d *Director) waitForStandby(ctx context.Context, epoch protocol.Epoch) error {
	for {
		state, err := d.ReadState(ctx, epoch.Primary.GetOther(), 0)
		if err == nil {
			err = protocol.CheckCaughtUp(epoch, state)
		}
		if err == nil || errors.Is(err, protocol.ErrDiverged) || errors.Is(err, protocol.ErrNoLink) {
			return err
		}
		if sleepErr := d.Clock.Sleep(ctx, pollInterval); sleepErr != nil {
			return errors.Join(err, sleepErr)
		}
	}
}

// renewAllLeases renews the anchored leases of side, those with the shortest TTL last. It returns the anchor with the
// longest TTL whose lease etcd renewed for less than that, if any.
func (d *Director) renewAllLeases(ctx context.Context, side protocol.Side) (uncovered protocol.Lease, _ error) {
	leases, err := d.listLeases(ctx, side)
	if err != nil {
		return uncovered, err
	}
	// Equal TTLs keep the order in which the bridges renew after a seal, so no lease is first here and last there.
	slices.SortStableFunc(leases, func(a, b protocol.Lease) int { return cmp.Compare(b.TTL, a.TTL) })
	for chunk := range slices.Chunk(leases, passChunkCount) {
		leaseIDs := make([]int64, len(chunk))
		for index, lease := range chunk {
			leaseIDs[index] = lease.ID
		}
		ttls, err := d.Clusters[side].Renew(ctx, leaseIDs)
		if err != nil {
			return uncovered, err
		}
		for index, ttl := range ttls {
			if ttl != 0 && ttl < chunk[index].TTL && uncovered.TTL == 0 {
				uncovered = chunk[index]
			}
		}
	}
	return uncovered, nil
}
