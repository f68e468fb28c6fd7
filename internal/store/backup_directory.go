package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/checkpoint"
	"github.com/zorvanne/cutover/kv"
)

// ReplayedDirectory is the state after the whole log of one data directory.
type ReplayedDirectory struct {
	Cluster kv.ClusterName
	Image   *state.Image
	// Certain is the part of the image's history that the directory proves to be committed and visible.
	Certain replication.History
}

// ReplayDirectory applies every entry in diskStore, whether or not it was committed.
func ReplayDirectory(ctx context.Context, diskStore *disk.Store) (*ReplayedDirectory, error) {
	initialCommand, err := loadInitialCommand(diskStore)
	if err != nil {
		return nil, err
	}
	stored, err := consensus.ReadStoredLog(diskStore, initialCommand)
	if err != nil {
		return nil, err
	}
	name := kv.ClusterName(stored.Cluster)
	if name == "" {
		return nil,
			errors.New("it names no cluster: it is empty, or of a release before v0.2.0, whose nodes must first " +
				"start with this one")
	}
	machine := state.NewStandby(name)
	if len(stored.Checkpoint.Data) > 0 {
		if machine, err = checkpoint.Load(diskStore, name, stored.Checkpoint); err != nil {
			return nil, err
		}
	}
	if machine, err = replayCommands(ctx, diskStore, machine, stored.Committed); err != nil {
		return nil, err
	}
	committed := machine.GetView(state.PeerState{})
	if machine, err = replayCommands(ctx, diskStore, machine, stored.Unverified); err != nil {
		return nil, err
	}
	last := machine.GetView(state.PeerState{})
	if !last.Control.HoldsCopy() {
		return nil, fmt.Errorf("it holds no copy of a keyspace: cluster %s is %s", name, last.Control.Phase)
	}
	// The committed state says nothing about a copy that an unverified entry has replaced, so every revision is then
	// uncertain.
	if last.Local.Origin != committed.Local.Origin {
		committed = state.NewStandby(name).GetView(state.PeerState{})
	}
	certain := committed.Control.GetCopy(replication.Fingerprint{
		Position: committed.Position, Digest: committed.Digest,
	}, committed.GetVisible()).History
	if visible := last.GetVisible(); visible.Sequence < certain.Position.Sequence {
		certain.Position, certain.Digest = visible, 0
	}
	return &ReplayedDirectory{Cluster: name, Image: machine.Capture(), Certain: certain}, nil
}

// replayCommands returns machine, or the one that a seed has replaced it with.
func replayCommands(
	ctx context.Context, diskStore *disk.Store, machine *state.Machine, commands [][]byte,
) (*state.Machine, error) {
	for _, encoded := range commands {
		var command state.Command
		if err := errors.Join(state.DecodeCommand(diskStore.Format(), encoded, &command), ctx.Err()); err != nil {
			return nil, err
		}
		if machine.IsSeedCompletedBy(&command) {
			root, stagedID, err := loadStagedRoot(diskStore)
			if seedID := command.Control.CompleteSeed.Link.SeedID; err == nil && stagedID != seedID {
				err = fmt.Errorf("it lacks the image of seed %d; use another node's directory", seedID)
			}
			if err == nil {
				machine, err = checkpoint.Load(diskStore, machine.GetView(state.PeerState{}).Name, root)
			}
			if err != nil {
				return nil, err
			}
		}
		machine.Apply(&command)
	}
	return machine, nil
}
