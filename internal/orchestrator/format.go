package orchestrator

import (
	"context"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

const formatCheckInterval = 100 * time.Millisecond

// raiseLogFormat makes the leader end the earlier rules once every replica's build knows the current ones.
// A log with sites also waits for a cluster's feature version, until which any process may return to the older build.
func (s *server) raiseLogFormat(ctx context.Context) {
	if !s.log.getSnapshot().HasEarlierRules || s.node.GetSupportedVersion() < version.Version3 || !s.confirmLeadership(ctx) {
		return
	}
	if len(s.log.getSnapshot().Sites) == 0 || s.hasUpgradedCluster() {
		s.proposeRecord(ctx, logFormatVersion, logEntry{})
		s.waitForState(ctx, reproposeInterval, func(state core.State) bool { return !state.HasEarlierRules })
	}
}

func (s *server) hasUpgradedCluster() bool {
	isUpgraded := func(view core.NodeView) bool {
		return view.Status != nil && view.Status.Control.GetFeatureVersion() >= version.Version3
	}
	for _, observation := range s.getRecordedObservations() {
		if slices.ContainsFunc(slices.Concat(observation[:]...), isUpgraded) {
			return true
		}
	}
	return false
}
