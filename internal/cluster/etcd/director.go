package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// drainDuration lets every gateway see protocol.ModeDraining, and lets its revocations arrive.
const drainDuration = 2 * idleInterval

// DecisionLog is the orchestrator's durable record of the latest decision.
type DecisionLog interface {
	GetDecision() protocol.Decision
	// Append fails unless previous is still the latest decision.
	Append(ctx context.Context, previous, next protocol.Decision) error
}

// Director executes the orchestrator's steps. After an error or a restart, any step may follow.
type Director struct {
	Site
	Log DecisionLog
}

// Resume executes the latest decision, which a restart or a lost request may have left undone.
func (d *Director) Resume(ctx context.Context) error {
	executor, request := d.Log.GetDecision().NewRequest()
	_, err := d.Clusters[executor].Txn(ctx, request)
	return err
}

func (d *Director) commitDecision(ctx context.Context, previous, next protocol.Decision) error {
	if err := d.Log.Append(ctx, previous, next); err != nil {
		return err
	}
	return d.Resume(ctx)
}

// advanceEpoch logs and executes the decision after previous.
func (d *Director) advanceEpoch(ctx context.Context, previous protocol.Decision, transition protocol.Transition,
	base int64,
) (protocol.Decision, error) {
	primary, err := d.ReadState(ctx, previous.Epoch.Primary, 0)
	if err != nil {
		return previous, err
	}
	next, err := previous.Advance(transition, primary, base)
	if err != nil {
		return previous, err
	}
	return next, d.commitDecision(ctx, previous, next)
}

// Adopt anchors the leases that exist. Every client that grants leases must use the gateways by then.
func (d *Director) Adopt(ctx context.Context) (err error) {
	decision := d.Log.GetDecision()
	if decision.Epoch.RequiresAnchors() {
		return nil
	}
	if decision.Epoch.Mode == protocol.ModeTransparent {
		decision, err = d.advanceEpoch(ctx, decision, protocol.TransitionAdopt, 0)
	} else {
		err = d.Resume(ctx)
	}
	if err != nil {
		return err
	}
	if err := d.AnchorLeases(ctx, decision.Epoch); err != nil {
		return err
	}
	_, err = d.advanceEpoch(ctx, decision, protocol.TransitionUnlink, 0)
	return err
}

// Retire ends an async link, and removes the anchors. Clients may then bypass the gateways.
func (d *Director) Retire(ctx context.Context) (err error) {
	decision := d.Log.GetDecision()
	if decision.Epoch.RequiresAnchors() {
		if decision, err = d.advanceEpoch(ctx, decision, protocol.TransitionUnlink, 0); err != nil {
			return err
		}
		if err := d.EndUnanchoredLeases(ctx, decision.Epoch); err != nil {
			return err
		}
		if decision, err = d.advanceEpoch(ctx, decision, protocol.TransitionRetire, 0); err != nil {
			return err
		}
	}
	return d.DeleteAnchors(ctx, decision.Epoch)
}

// Seed starts a link. restoreSnapshot must replace the standby with one snapshot of the primary that it takes after a
// linearizable read on the same member, and return that snapshot's revision.
func (d *Director) Seed(ctx context.Context, restoreSnapshot func(standby protocol.Side) (int64, error)) error {
	decision, err := d.advanceEpoch(ctx, d.Log.GetDecision(), protocol.TransitionSeed, 0)
	if err != nil {
		return err
	}
	base, err := restoreSnapshot(decision.Epoch.Primary.GetOther())
	if err != nil {
		return err
	}
	_, err = d.advanceEpoch(ctx, decision, protocol.TransitionFollow, base)
	return err
}

// Synchronize enters sync mode, and returns once the standby is ready for a handover or a takeover.
func (d *Director) Synchronize(ctx context.Context) error {
	decision, err := d.advanceEpoch(ctx, d.Log.GetDecision(), protocol.TransitionSync, 0)
	if err != nil || decision.IsStandbyReady {
		return err
	}
	standby := decision.Epoch.Primary.GetOther()
	if err := d.waitForState(ctx, standby, decision.CheckCaughtUp); err != nil {
		return err
	}
	// Renewals that were acknowledged in async mode reached only the primary. They all precede this pass.
	uncoveredTTL, err := d.renewAllLeases(ctx, standby)
	if err != nil {
		return err
	}
	// The standby may hold an older lease with a reused id and a shorter TTL. Those renewals then have to run out.
	if err := d.Clock.Sleep(ctx, uncoveredTTL); err != nil {
		return err
	}
	if err := d.waitForState(ctx, standby, decision.CheckCaughtUp); err != nil {
		return err
	}
	ready := decision
	ready.IsStandbyReady = true
	return d.Log.Append(ctx, decision, ready)
}

// HandOver makes the ready standby the primary, in sync mode. Writes wait only while the seal is mirrored.
// If it fails after the seal, neither cluster may be the primary until TakeOver.
func (d *Director) HandOver(ctx context.Context) error {
	decision := d.Log.GetDecision()
	// An expiry after the seal would break the reverse mirror. This pass bridges the time until the bridges renew.
	if _, err := d.renewAllLeases(ctx, decision.Epoch.Primary); err != nil {
		return err
	}
	decision, err := d.advanceEpoch(ctx, decision, protocol.TransitionDrain, 0)
	if err != nil {
		return err
	}
	if err := d.Clock.Sleep(ctx, drainDuration); err != nil {
		return err
	}
	standby := decision.Epoch.Primary.GetOther()
	if err := d.waitForState(ctx, standby, decision.CheckCaughtUp); err != nil {
		return err
	}
	sealed, err := d.advanceEpoch(ctx, decision, protocol.TransitionHandover, 0)
	if err != nil {
		return err
	}
	return d.waitForState(ctx, standby, func(state protocol.State) error {
		if state.IsPrimary() {
			return nil
		}
		_, err := state.CheckStandby(decision.Epoch)
		return errors.Join(err, fmt.Errorf("%w: the standby lacks epoch %d", protocol.ErrRefused, sealed.Epoch.Number))
	})
}

// Detach leaves sync mode. The standby cannot take over until the next Synchronize.
func (d *Director) Detach(ctx context.Context) error {
	_, err := d.advanceEpoch(ctx, d.Log.GetDecision(), protocol.TransitionDetach, 0)
	return err
}

// TakeOver makes side the primary with one transaction, and ends the link. It loses nothing that was released.
func (d *Director) TakeOver(ctx context.Context, side protocol.Side) error {
	previous := d.Log.GetDecision()
	next, err := previous.TakeOver(side)
	if err != nil {
		return err
	}
	return d.commitDecision(ctx, previous, next)
}

// waitForState polls side until check passes, or fails in a way that waiting cannot mend.
func (d *Director) waitForState(ctx context.Context, side protocol.Side, check func(protocol.State) error) error {
	for {
		state, err := d.ReadState(ctx, side, 0)
		if err == nil {
			err = check(state)
		}
		if err == nil || errors.Is(err, protocol.ErrDiverged) || errors.Is(err, protocol.ErrNoLink) {
			return err
		}
		if sleepErr := d.Clock.Sleep(ctx, pollInterval); sleepErr != nil {
			return errors.Join(err, sleepErr)
		}
	}
}

// renewAllLeases renews the anchored leases of side, those with the shortest TTL last. It returns the longest TTL of an
// anchor whose lease etcd renewed for less than that, or 0.
func (d *Director) renewAllLeases(ctx context.Context, side protocol.Side) (time.Duration, error) {
	leases, err := d.listLeases(ctx, side)
	if err != nil {
		return 0, err
	}
	slices.Reverse(leases)
	leaseIDs := make([]int64, len(leases))
	for index, lease := range leases {
		leaseIDs[index] = lease.ID
	}
	ttls, err := d.Clusters[side].Renew(ctx, leaseIDs)
	var uncoveredTTL time.Duration
	for index, ttl := range ttls {
		if ttl != 0 && ttl < leases[index].TTL {
			uncoveredTTL = max(uncoveredTTL, time.Duration(leases[index].TTL)*time.Second)
		}
	}
	return uncoveredTTL, err
}
