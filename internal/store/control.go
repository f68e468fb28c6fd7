package store

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

const (
	// maxPromoteLag bounds the backlog that writes wait behind during a promote.
	maxPromoteLag = 150 * time.Millisecond
	// maxPromoteRoundTrip bounds the allowance for the link's latency. A write in sync
	// mode waits up to two round trips, which must stay below the lag at which a node stops serving.
	maxPromoteRoundTrip = 200 * time.Millisecond
)

// Execute implements replication.Endpoint.
func (n *Node) Execute(ctx context.Context, command *replication.Command) (*replication.Status, error) {
	if command.Declaration != nil {
		return n.declareDestroyed(ctx, command.Declaration)
	}
	if command.Members != nil {
		return n.changeMembers(ctx, command.Members)
	}
	transition := command.Transition
	if v := n.current.Load(); serving.NeedsCloseStandby(v.View, command) {
		if err := n.checkStandbyIsClose(ctx, v); err != nil && serving.NeedsCloseStandby(n.GetView(), command) {
			return nil, err
		}
	}
	if seed := command.BeginSeed; seed != nil {
		if err := seed.Link.CheckMember(n.current.Load().Name, n.GetInstance()); err != nil {
			return nil, kv.NewError(kv.CodeRefused, "%v; restart every bridge with the running plan", err)
		}
	}
	if seed := command.CompleteSeed; seed != nil &&
		!n.current.Load().CanCompleteSeed(seed.Link.SeedID, n.seed.getProgress()) {
		return nil, kv.NewError(kv.CodeUnavailable, "node %s has not staged seed %d", n.config.Name, seed.Link.SeedID)
	}
	if command.Init != nil {
		if err := n.waitForMemberVersions(ctx, command.Init); err != nil {
			return nil, err
		}
	}
	if transition != nil {
		fault.Reach(PointTransitionProposed)
	}
	upgrade := state.GetControlUpgrade(command, n.raft.GetSupportedVersion())
	now := n.raft.GetMedianTime().UnixMicro()
	result, err := n.commit(ctx, state.Command{Control: command, Upgrade: upgrade, UnixMicroseconds: now}, nil)
	if err != nil {
		return nil, err
	}
	if result.Error != nil {
		return nil, result.Error
	}
	if command.Init != nil {
		// With a node of v0.2.0, the Init had no Upgrade.
		n.raiseFeatureVersion(ctx)
	}
	return n.GetStatus(ctx, nil)
}

// checkStandbyIsClose returns nil once a quorum of the standby, asked after the call
// began, holds everything in v.
func (n *Node) checkStandbyIsClose(ctx context.Context, v *view) error {
	// Even without a backlog, the first Confirm may overtake the mirror, and a second is needed.
	timeout := maxPromoteLag + 2*min(n.health.roundTrip.getMinimum(), maxPromoteRoundTrip)
	deadline := time.After(timeout)
	for {
		round, _ := n.confirmations.join()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-deadline:
			return kv.NewError(kv.CodeRefused,
				"promote refused: the standby did not confirm sequence %d within %v; it was last known at %d",
				v.Position.Sequence, timeout.Round(time.Millisecond), n.current.Load().GetPeerPosition().Sequence)
		case <-round.done:
		}
		if round.err == nil && serving.IsStandbyClose(v.View, round.result) {
			return nil
		}
	}
}
