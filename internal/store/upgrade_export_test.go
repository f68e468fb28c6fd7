package store

import (
	"context"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
)

// InitializeAtVersion creates a keyspace as a build of feature version number does.
func (n *Node) InitializeAtVersion(ctx context.Context, number version.Number) error {
	initialize := &replication.Command{Init: &replication.InitCommand{Keyspace: 7}}
	upgrade := state.GetControlUpgrade(initialize, number)
	_, err := n.commit(ctx, state.Command{Control: initialize, Upgrade: upgrade}, nil)
	return err
}
