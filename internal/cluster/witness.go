package cluster

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// witnessInterval is shorter than that of the polls, and far below replication.StandaloneResumeDelay.
	witnessInterval = 25 * time.Millisecond
	// fenceTimeout bounds one attempt. The next round repeats it.
	fenceTimeout = time.Second
)

// FenceOutdatedPrimaries stops each primary whose epoch another cluster has seen end, and each one outside sync mode
// that has lost changes which this process has seen, until ctx ends. The orchestrator may be gone, or know less.
func FenceOutdatedPrimaries(ctx context.Context, listClusters func() []*Client, logger *slog.Logger) {
	var witnesses map[*Client]replication.Witness
	wakeup.RunEvery(ctx, witnessInterval, func() {
		clients, previous := listClusters(), witnesses
		witnesses = map[*Client]replication.Witness{}
		for _, client := range clients {
			view, witness := client.GetView(), previous[client]
			fence := findLossFence(&witness, view)
			witnesses[client] = witness
			for _, other := range clients {
				if other != client {
					// Only this one tells the cluster of the later epoch.
					fence = cmp.Or(findFence(other.GetView(), view), fence)
				}
			}
			if fence != nil {
				attemptContext, cancel := context.WithTimeout(ctx, fenceTimeout)
				_, err := client.Execute(attemptContext, fence)
				cancel()
				logger.Debug("sent a fence", "epoch", fence.Fence.Configuration.Epoch, "error", err)
			}
		}
	})
}

// findLossFence gives witness the status of the cluster's leader, and returns its fence or nil.
func findLossFence(witness *replication.Witness, view View) *replication.Command {
	if status, found := view.GetLatest(); found && !status.Recovering {
		return witness.ObserveStatus(status)
	}
	return nil
}

// findFence returns the fence for to, or nil. Any node of from can give the proof. An old status may predate a restore
// of the whole site, so it counts only while from is unresponsive, and only against a primary that would resume
// unaided.
func findFence(from, to View) *replication.Command {
	isUnresponsive := isClusterUnresponsive(from)
	for _, status := range to.GetRecent() {
		acceptsOldStatus := isUnresponsive && status.Control.Configuration.Mode == replication.ModeStandalone
		for _, witness := range from.Nodes {
			if witness.Status == nil || !witness.IsRecent() && !acceptsOldStatus || status.Recovering ||
				status.Leader == "" {
				continue
			}
			if fence := replication.GetFence(witness.Status, status); fence != nil {
				return fence
			}
		}
	}
	return nil
}

// isClusterUnresponsive reports whether no node of view answers, other than a minority that has lost its disks and so
// knows no epoch.
func isClusterUnresponsive(view View) bool {
	recent := view.GetRecent()
	for _, status := range recent {
		runningCount := max(len(recent), len(status.ConnectedPeers)+1)
		if !status.Recovering || status.Control.Phase != replication.PhaseEmpty || runningCount > len(view.Nodes)/2 {
			return false
		}
	}
	return true
}
