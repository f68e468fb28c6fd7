package core

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// probe gets a cluster's status through its log. Unlike a polled status, that follows every
// command committed before it was requested, whichever nodes the orchestrator can reach.
type probe struct {
	sender
	cause probeCause
	// requestedAt is the latest tick that asked for status.
	requestedAt time.Time
	status      *replication.Status
	// pendingIDs holds, oldest first, the commands that were sent after the one that status answers.
	pendingIDs []CommandID
	// comparisonSender sends the cluster's CompareCommand, whose result a later status shows.
	comparisonSender sender
}

// maxPendingProbeCount bounds probe.pendingIDs. That many resends outlast the driver's timeout of a command.
const maxPendingProbeCount = 64

// probeCause is what a probed status must be newer than.
type probeCause struct {
	version    uint64
	generation replication.Generation
	restarts   [2]replication.RestartID
	// otherBranch is the other cluster's, so the probed lineage lacks it only after a fork.
	otherBranch replication.BranchID
}

func (p *probe) receiveResult(result Result, now time.Time) {
	if index := slices.Index(p.pendingIDs, result.ID); index >= 0 && result.Status != nil {
		p.status, p.pendingIDs = result.Status, p.pendingIDs[index+1:]
	}
	p.sender.receiveResult(result, now)
	p.comparisonSender.receiveResult(result, now)
}

// probeCluster returns a status of cluster that is newer than the site's record and than
// each restart seen so far, or nil until there is one. The cluster has then accepted orchestrator generation.
func (t *tick) probeCluster(cluster *observedCluster, generation replication.Generation) *replication.Status {
	p := &t.probes[cluster.role]
	cause := probeCause{t.durable.getBaseVersion(), generation,
		[2]replication.RestartID{t.source.latest.Control.Restart.ID, t.target.latest.Control.Restart.ID},
		t.getOtherCluster(cluster).latest.Control.Lineage.GetCurrent().ID}
	if cause != p.cause || t.now.Sub(p.requestedAt) > t.elapsed || !cluster.isHealthy() {
		*p = probe{cause: cause}
	}
	p.requestedAt = t.now
	if cluster.isHealthy() {
		previousID := p.id
		t.executeCommand(&p.sender, 0, repeatInterval, cluster, replication.Command{Generation: generation})
		if p.id != previousID {
			p.pendingIDs = append(p.pendingIDs[max(0, len(p.pendingIDs)+1-maxPendingProbeCount):], p.id)
		}
	}
	return p.status
}
