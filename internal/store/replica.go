package store

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/checkpoint"
)

// replica is the Node as a consensus.StateMachine.
type replica Node

// Apply implements consensus.StateMachine.
func (r *replica) Apply(index uint64, encodedCommands [][]byte) error {
	n := (*Node)(r)
	defer n.entryDecoder.Reset()
	commands, err := n.entryDecoder.DecodeCommands(encodedCommands)
	if err != nil {
		return fmt.Errorf("log entry %d: %w", index, err)
	}
	previous := n.current.Load()
	before := previous.Control
	n.compactor.recordHolds(commands)
	n.recordVersionHolds(commands, before.GetFeatureVersion())
	startedAt, progress := time.Now(), previous.Keys.GetBulkProgress()
	n.bulk.beginEntry(startedAt)
	results, err := n.applyCommands(index, commands)
	endedAt := time.Now()
	n.bulk.endEntry(endedAt)
	n.recordSlowApply(commands, previous.Keys.GetBulkProgress()-progress, endedAt.Sub(startedAt))
	if err != nil {
		return err
	}
	if n.current.Load().Position.Revision != previous.Position.Revision && n.raft.GetState().Recovering {
		n.replayed.add(index, previous.Position.Revision+1)
	}
	if after := n.current.Load().Control; after.Configuration != before.Configuration {
		fault.Reach(PointEpochApplied)
	}
	n.applyLock.recordCommands(commands, time.Now)
	n.proposals.deliver(commands, results)
	return n.recordFeatureVersion()
}

func (n *Node) applyCommands(index uint64, commands []state.Command) ([]state.Result, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	results := make([]state.Result, len(commands))
	for i := range n.machine.VisitCommands(commands) {
		command := &commands[i]
		if n.machine.IsSeedCompletedBy(command) {
			machine, err := n.takeStagedSeed(command.Control.CompleteSeed.Link.SeedID)
			if err != nil {
				return nil, err
			}
			n.machine = machine
			n.raft.RequestCheckpoint()
		}
		results[i] = n.machine.Apply(command)
		// An entry can hold a thousand writes, whose large replies only the proposing nodes need.
		if response := results[i].Response; response != nil &&
			response.Result.GetSize() > replication.MaxAmplificationBytes && !n.proposals.hasWaiter(command.Token) {
			results[i].Response = nil
		}
		if command.Control != nil && command.Control.BeginSeed != nil && results[i].Error == nil {
			n.recordSeedStart(command.Control.BeginSeed.Link.SeedID, index)
		}
	}
	n.publishView()
	return results, nil
}

// Checkpoint implements consensus.StateMachine.
func (r *replica) Checkpoint() func(context.Context, disk.Root) (disk.Root, error) {
	n := (*Node)(r)
	n.mutex.Lock()
	image, v := n.machine.Capture(), n.GetView()
	n.mutex.Unlock()
	return func(ctx context.Context, previous disk.Root) (disk.Root, error) {
		defer image.Release()
		n.space.isSaving.Store(true)
		defer n.space.isSaving.Store(false)
		staged, err := n.loadUsefulStagedRoot(previous)
		if err != nil {
			return disk.Root{}, err
		}
		root, err := checkpoint.Save(ctx, n.config.Disk, image, previous, staged)
		if err == nil {
			n.recordCheckpoint(v, root)
		}
		return root, err
	}
}

// Restore implements consensus.StateMachine.
func (r *replica) Restore(root disk.Root) error {
	n := (*Node)(r)
	machine, err := checkpoint.Load(n.config.Disk, n.config.Cluster, root)
	if err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.machine = machine
	n.publishView()
	n.recordCheckpoint(n.GetView(), root)
	return n.recordFeatureVersion()
}

// updatePeer records news of the other cluster.
func (n *Node) updatePeer(update func(*state.PeerState)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	before := n.peer
	update(&n.peer)
	if n.peer != before {
		n.publishView()
	}
}

// publishView makes the machine's state visible to requests. The caller holds n.mutex.
func (n *Node) publishView() {
	previous, next := n.current.Load(), &view{View: n.machine.GetView(n.peer)}
	n.peer, next.isRecovering = next.Peer, previous == nil || n.raft.GetState().Recovering
	endPreviousRole := n.endRole
	roleChanged := previous == nil || previous.GetRole() != next.GetRole()
	if roleChanged {
		next.role, n.endRole = context.WithCancel(context.Background())
		n.relays.setAddresses(next.Control.Link.GetMember(next.Name).Relays)
		n.config.Logger.Info("role changed", "phase", next.Control.Phase, "epoch", next.Control.Configuration.Epoch,
			"primary", next.Control.Configuration.Primary, "mode", next.Control.Configuration.Mode, "link",
			next.Control.Link.State,
			"seed", next.Control.Link.SeedID, "superseded", next.IsSuperseded(), "unproven",
			next.Control.IsUnverified(), "revision", next.Position.Revision)
	} else {
		next.role = previous.role
	}
	next.recordEtcdMigration(previous)
	n.grace.recordFirstLease(previous, next)
	n.current.Store(next)
	if previous != nil && next.Keys != previous.Keys {
		n.hub.ReplaceStore(next.Keys)
	}
	if next.IsReady() && !next.isRecovering {
		n.hub.Advance(next.GetVisible().Revision, next.GetFirstWatchableRevision())
	}
	if previous == nil {
		return
	}
	if roleChanged {
		endPreviousRole()
	}
	if roleChanged || next.isRecovering != previous.isRecovering || next.GetVisible() != previous.GetVisible() {
		n.visible.fire()
		n.releases.fire(next.GetVisible().Sequence)
	}
	if roleChanged || next.isRecovering != previous.isRecovering || next.Local.Origin != previous.Local.Origin {
		n.releases.fire(math.MaxUint64)
	}
	if next.Position != previous.Position && next.RetainedBytes > 0 {
		n.produced.fire()
	}
}
