package store

import (
	"context"

	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// declareDestroyed executes replication.Command.Declaration.
func (n *Node) declareDestroyed(ctx context.Context, declaration *replication.Declaration) (*replication.Status, error) {
	if err := n.raft.DeclareDestroyed(ctx, consensus.Declaration(*declaration)); ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		return nil, kv.NewError(kv.CodeRefused, "%v", err)
	}
	return n.GetStatus(ctx, nil)
}
