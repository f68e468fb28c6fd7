package store

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
)

const (
	upgradeInterval    = 200 * time.Millisecond
	memberPollInterval = 10 * time.Millisecond
	// minSupportedRounds lets the node that was upgraded last hold the version.
	minSupportedRounds = 4
)

// A cluster knows no dedicated gateway, and without a link no bridge, but an older one would exit at the upgrade. So a
// node of either cluster that serves such a gateway logs an Upgrade to the version in use, which any build applies
// without effect. It holds the version for versionHoldDuration.
const versionHoldDuration = 3 * time.Second

func (n *Node) recordVersionHolds(commands []state.Command, current version.Number) {
	for index := range commands {
		if upgrade := commands[index].Upgrade; upgrade != nil && upgrade.Version == current {
			n.versionHeldAt.Store(new(time.Now()))
		}
	}
}

// getSupportedVersion returns the lowest version among the builds of this cluster's nodes and their gateways, or 0.
func (n *Node) getSupportedVersion(v *view) version.Number {
	supported := n.raft.GetSupportedVersion()
	if heldAt := n.versionHeldAt.Load(); heldAt != nil && time.Since(*heldAt) < versionHoldDuration {
		return min(supported, v.Control.GetFeatureVersion())
	}
	return supported
}

// HasLink reports whether this cluster is, or has been left as, one side of a migration between v1 and v2.
func (n *Node) HasLink() bool { return n.current.Load().Control.Link.State != replication.LinkNone }

// runUpgrades makes the primary's leader raise the feature version once every party's build supports a higher one.
func (n *Node) runUpgrades(ctx context.Context) {
	supportedRoundCount := 0
	// A restore can begin and end between two rounds.
	var knownRestore replication.RestoreRecord
	wakeup.RunEvery(ctx, upgradeInterval, func() {
		v := n.current.Load()
		current := v.Control.GetFeatureVersion()
		supportedRoundCount++
		if n.raft.GetSupportedVersion() <= current {
			supportedRoundCount = 0
		}
		switch {
		case !v.IsReady() || v.Control.Restore != knownRestore:
			// Gateways connect only once a restore has given the cluster its keyspace.
			knownRestore = v.Control.Restore
			supportedRoundCount = -int(versionHoldDuration / upgradeInterval)
		case current >= version.Current:
		case v.Control.IsOutdated() && !v.IsPrimary():
		case v.Control.IsOutdated():
			// Every process that this build talks to supports it.
			n.proposeVersion(ctx, v, version.Oldest)
		case n.OlderGatewayCount.Load() > 0:
			n.proposeVersion(ctx, v, current)
		case supportedRoundCount >= minSupportedRounds && n.raft.GetState().IsLeader:
			n.raiseFeatureVersion(ctx)
		}
	})
}

func (n *Node) raiseFeatureVersion(ctx context.Context) {
	v := n.current.Load()
	supported := n.getSupportedVersion(v)
	if supported <= v.Control.GetFeatureVersion() || !v.IsPrimary() {
		return
	}
	if v.Control.Link.State != replication.LinkNone {
		supported = min(supported, n.relays.getSupportedVersion(ctx, &v.Control.Link))
	}
	if supported > v.Control.GetFeatureVersion() {
		n.proposeVersion(ctx, v, supported)
	}
}

// waitForMemberVersions returns once raiseFeatureVersion can follow command, or the cluster holds another keyspace and
// will refuse it.
func (n *Node) waitForMemberVersions(ctx context.Context, command *replication.InitCommand) error {
	for n.raft.GetSupportedVersion() == 0 {
		if control := n.current.Load().Control; control.Phase != replication.PhaseEmpty &&
			control.Link.Keyspace != command.Keyspace {
			break
		}
		if !wakeup.Sleep(ctx, memberPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// proposeVersion leaves it to the next round to repeat a command that failed.
func (n *Node) proposeVersion(ctx context.Context, v *view, number version.Number) {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	_, _ = n.commit(ctx, state.Command{Upgrade: &state.Upgrade{Version: number, SeedID: v.Control.Link.SeedID}},
		v.role.Done())
}

// getSupportedVersion returns the lowest version among the builds of the bridges and the other cluster, or 0 if one
// does not answer. Only a seed changes the link's relays, so a bridge that the plan of every answering one omits is not
// waited for.
func (s *relaySet) getSupportedVersion(ctx context.Context, link *replication.Link) version.Number {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	relays := s.getRelays()
	replies := make([]*replication.Confirmation, len(relays))
	var group sync.WaitGroup
	for index, relay := range relays {
		group.Go(func() {
			if reply, err := relay.Destination.Confirm(ctx, &replication.Empty{}); err == nil &&
				reply.Keyspace == link.Keyspace {
				replies[index] = reply
			}
		})
	}
	group.Wait()
	var versions []version.Number
	for index, relay := range relays {
		if replies[index] != nil {
			versions = append(versions, replies[index].SupportedVersion)
		} else if slices.ContainsFunc(replies, func(reply *replication.Confirmation) bool {
			return reply != nil && (reply.PlannedRelays == "" ||
				slices.Contains(strings.Fields(reply.PlannedRelays), relay.Destination.address))
		}) {
			return 0
		}
	}
	if len(versions) == 0 {
		return 0
	}
	return slices.Min(versions)
}

// recordFeatureVersion makes the data directory, and with it this node's listeners, refuse builds below the replicated
// version.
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
