package store

import (
	"context"
	"fmt"

	"github.com/zorvanne/cutover/internal/disk"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// loadInitialCommand returns consensus.Config.InitialCommand for the node whose data is in diskStore.
func loadInitialCommand(diskStore *disk.Store) ([]byte, error) {
	isPrimary, err := diskStore.HasPrimaryMarker()
	if err != nil {
		return nil, fmt.Errorf("read the role marker of the data directory: %w", err)
	}
	if !isPrimary {
		return nil, nil
	}
	return state.EncodeUnversionedInit(diskStore.Format()), nil
}

// confirmEmptyState handles a request that finds this node's state machine empty, as it is until the log has been replayed.
// It returns errRoleChanged if the cluster is not empty.
func (n *Node) confirmEmptyState(ctx context.Context) error {
	if err := n.raft.ReadBarrier(ctx); err != nil {
		return err
	}
	if n.current.Load().Control.Phase != replication.PhaseEmpty {
		return errRoleChanged
	}
	return kv.NewEmptyClusterError(n.config.Cluster)
}
