package store

import (
	"context"
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/version"
	"github.com/zorvanne/cutover/internal/wakeup"
)

const upgradeInterval = time.Second

// runUpgrades makes the primary's leader raise the feature version once every party's build supports a higher one.
func (n *Node) runUpgrades(ctx context.Context) {
	wakeup.RunEvery(ctx, upgradeInterval, func() {
		v, supported := n.current.Load(), n.raft.GetSupportedVersion()
		if supported <= v.Control.GetFeatureVersion() || !v.IsPrimary() || !n.raft.GetState().IsLeader {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
		defer cancel()
		if v.Control.Link.State != replication.LinkNone {
			supported = min(supported, n.relays.getSupportedVersion(ctx, &v.Control.Link))
		}
		if supported > v.Control.GetFeatureVersion() {
			// The next round repeats a command that failed.
			_, _ = n.commit(ctx, state.Command{Upgrade: &state.Upgrade{Version: supported, SeedID: v.Control.Link.SeedID}}, v.role.Done())
		}
	})
}

// getSupportedVersion returns the lowest version among the builds of the bridges and the other cluster, or 0 if one does not answer.
func (s *relaySet) getSupportedVersion(ctx context.Context, link *replication.Link) (lowest version.Number) {
	for index, relay := range s.getRelays() {
		reply, err := relay.Destination.Confirm(ctx, &replication.Empty{})
		if err != nil || reply.Keyspace != link.Keyspace {
			return 0
		}
		if index == 0 || reply.SupportedVersion < lowest {
			lowest = reply.SupportedVersion
		}
	}
	return lowest
}

// recordFeatureVersion makes the data directory, and with it this node's listeners, refuse builds below the replicated version.
func (n *Node) recordFeatureVersion() error {
	current := n.current.Load().Control.GetFeatureVersion()
	if current <= n.config.Disk.GetRequiredVersion() {
		return nil
	}
	if err := n.config.Disk.RequireVersion(current); err != nil {
		return fmt.Errorf("record feature version %d: %w", current, err)
	}
	n.config.Logger.Info("raised the feature version; older builds are refused from now on", "version", current)
	return nil
}
