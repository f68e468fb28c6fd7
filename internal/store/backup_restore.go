package store

import (
	"context"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

var _ replication.Archiver = (*Node)(nil)

// Restore implements replication.Archiver. It is the staging of a seed, but only on a cluster that holds nothing.
func (n *Node) Restore(ctx context.Context, request *replication.RestoreRequest) (*replication.Status, error) {
	switch {
	case request.Begin != 0:
		if n.raft.GetSupportedVersion() < version.Version4 {
			return nil, kv.NewError(kv.CodeUnavailable,
				"a restore needs every node of cluster %s running, with feature version %d or later",
				n.config.Cluster, version.Version4)
		}
		begin := &replication.SeedCommand{Link: replication.Link{SeedID: request.Begin}, IsRestore: true}
		return n.Execute(ctx, &replication.Command{BeginSeed: begin})
	case request.Stage != nil:
		if !n.current.Load().Control.IsRestoring() {
			return nil, kv.NewError(kv.CodeRefused, "node %s awaits no restore", n.config.Name)
		}
		if _, err := n.StageSeed(ctx, request.Stage); err != nil {
			return nil, err
		}
		return n.GetStatus(ctx, nil)
	case request.Complete != 0:
		return n.completeRestore(ctx, request.Complete)
	case request.Fence != nil:
		if request.Fence.Configuration.Primary == n.config.Cluster &&
			n.current.Load().Control.Phase != replication.PhaseFenced {
			return nil, kv.NewError(kv.CodeRefused, "cluster %s is the primary, which a restore does not fence",
				n.config.Cluster)
		}
		return n.Execute(ctx, &replication.Command{Fence: request.Fence})
	}
	return nil, kv.NewError(kv.CodeInvalidRequest, "the restore request has no known field set")
}

func (n *Node) completeRestore(ctx context.Context, seedID replication.SeedID) (*replication.Status, error) {
	if v := n.current.Load(); v.Control.IsRestoring() && v.CanCompleteSeed(seedID, n.seed.getProgress()) {
		complete := &replication.SeedCommand{Link: replication.Link{SeedID: seedID}}
		// The command's result is a refusal in any case, because the installed image has no link.
		if _, err := n.commit(ctx, state.Command{Control: &replication.Command{CompleteSeed: complete}},
			nil); err != nil {
			return nil, err
		}
	}
	if v := n.current.Load(); v.Local.Origin != seedID {
		return nil, kv.NewError(kv.CodeRefused, "node %s has not staged restore %d: it is %s with seed %d",
			n.config.Name, seedID, v.Control.Phase, v.Control.Link.SeedID)
	}
	return n.GetStatus(ctx, nil)
}
