package core

import (
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// standbyNodeTimeout covers the transfer of the largest checkpoint to a node that has missed the seed.
const standbyNodeTimeout = 10 * time.Minute

// waitForStandbyNodes reports whether a move to the target or a promote must wait for a node that is still fetching its
// copy. The other nodes would take that node's clients, while they also send it the copy.
func (t *tick) waitForStandbyNodes(task Task) bool {
	if task.Kind != taskMove && task.Kind != taskPromote || t.record.Operation.TaskStarted ||
		!t.capabilities.InstallsSeeds || t.standby != t.target || t.checkCutover() != nil ||
		t.describeEffect(task) == alreadyDone {
		return false
	}
	names := t.listFetchingNodes()
	if len(names) == 0 {
		return false
	}
	t.reportActivity("%s: waiting until %s of cluster %s can serve, or is stopped", task, formatList(names),
		t.target.Name)
	if t.measureDuration(t.getTaskTimer(timerStandbyNodes)) >= standbyNodeTimeout {
		t.blockTask(refusePermanently("check their logs, or stop those nodes",
			"%s of cluster %s still cannot serve after %s", formatList(names), t.target.Name, standbyNodeTimeout))
	}
	return true
}

// listFetchingNodes returns the target's nodes that follow a leader, and lack the seed or the changes that the target
// had when the last of them got it. A node that lags only because of its network soon has those.
func (t *tick) listFetchingNodes() (names []string) {
	for _, status := range t.target.recent {
		if status.Serving || status.Leader == "" || status.IsDiskFull || status.LogWriteAge >= extendedStallTimeout {
			continue
		}
		lacksSeed := status.Control.Phase != replication.PhaseReady ||
			status.Control.Link.SeedID != t.target.getLink().SeedID
		if lacksSeed || t.task.standbySequence == 0 {
			t.task.standbySequence = t.target.latest.Position.Sequence
		}
		if lacksSeed || status.IsLagging && status.Position.Sequence < t.task.standbySequence {
			names = append(names, "node "+status.Node)
		}
	}
	return names
}
