package core

import (
	"cmp"
	"fmt"

	"github.com/zorvanne/cutover/internal/replication"
)

// checkProof fails while writes wait for evidence that only a missing party or the operator can give.
// Its next command is the override.
func (f *observedSite) checkProof() *refusal {
	if !f.capabilities.TracksHistory {
		return nil
	}
	if failed := f.checkPlanIsCurrent(); failed != nil && f.needsReconciliation() {
		return failed
	}
	if failed := f.checkHistory(); failed != nil {
		return failed
	}
	// A site that has no record yet waits for nothing, unless its writes need both clusters.
	isNewSite := f.record.Transition.To.Epoch == 0 && !f.record.IsUnverified &&
		f.configuration.Mode != replication.ModeSync
	for _, cluster := range []*observedCluster{f.primary, f.standby} {
		other := f.getOtherCluster(cluster)
		if !cluster.isHealthy() || !f.holdsCopy(cluster, cluster.latest) ||
			isNewSite && cluster.latest.Control.IsUsable() {
			continue
		}
		next := fmt.Sprintf("bring back cluster %s; or %s, which continues without the writes that only %s holds%s",
			other.Name, f.formatRecoverCommand(cluster), other.Name, cluster.describeLockDelay())
		switch {
		case (other.isHealthy() || !f.site.HasSource()) && f.needsReconciliation() &&
			!other.latest.Control.HoldsCopy() && cluster.isFencedStandalonePrimary():
			override := f.describeOverride(cluster)
			if !f.site.HasSource() && f.record.Keyspace == 0 {
				override = droppedSourceRemedy + ", with which cutover status names the override"
			}
			return refuseTemporarily("start the nodes on their latest disks; or "+override,
				"cluster %s was fenced, because it lacks acknowledged writes", cluster.Name)
		case other.isHealthy():
			isPrimaryLost := !f.needsReconciliation() && !f.dependsOnBothClusters() && other == f.primary &&
				!f.holdsCopy(other, other.latest)
			if isPrimaryLost || f.needsReconciliation() && f.getObservedConfiguration().Epoch == 0 {
				return refuseTemporarily(fmt.Sprintf("start cluster %s on its own disks; or %s", other.Name,
					f.describeOverride(cluster)),
					"cluster %s has lost the keyspace, and the copy on cluster %s may be incomplete", other.Name,
					cluster.Name)
			}
		case f.needsReconciliation() && !f.isSolePrimary(cluster, cluster.latest):
			return refuseTemporarily(next,
				"the orchestrator's log may be old, and it decides nothing until it has heard from cluster %s",
				other.Name)
		case f.dependsOnBothClusters() && !cluster.latest.Control.IsUsable():
			return refuseTemporarily(next,
				"cluster %s has restarted, and serves nothing until its disks have been compared with cluster %s",
				cluster.Name, other.Name)
		}
	}
	return nil
}

// isFencedStandalonePrimary reports whether the cluster was fenced without the evidence of a later epoch.
func (c *observedCluster) isFencedStandalonePrimary() bool {
	control := &c.latest.Control
	return control.Phase == replication.PhaseFenced && control.LaterEpoch == 0 &&
		control.Configuration.Primary == c.Name && control.Configuration.Mode == replication.ModeStandalone
}

// describeOverride says what a takeover by cluster loses. A former primary shares only those changes that the other
// cluster has acknowledged.
func (f *observedSite) describeOverride(cluster *observedCluster) string {
	command, end, shared := f.formatRecoverCommand(cluster), cluster.latest.GetCopy().History.Position,
		cluster.latest.Acknowledged
	if shared.Sequence >= end.Sequence {
		return fmt.Sprintf("%s, which continues without any write after revision %d%s", command, end.Revision,
			cluster.describeLockDelay())
	}
	return fmt.Sprintf(
		"%s, which continues from a fork: it may lack any write after revision %d, and brings back its own up to "+
			"revision %d%s", command, shared.Revision, end.Revision, cluster.describeLockDelay())
}

// isAsyncPrimaryLost reports whether writes wait for a primary that only the operator can give up, and none of whose
// nodes is starting.
func (f *observedSite) isAsyncPrimaryLost() bool {
	return f.capabilities.TracksHistory && f.configuration.Mode == replication.ModeAsync && !f.primary.hasQuorum() &&
		f.primary.countVoters() == len(f.primary.recent) &&
		f.standby.isHealthy() && f.holdsCopy(f.standby, f.standby.latest)
}

// checkVerification is checkProof and checkCopyExists, and also fails while a restarted cluster waits for an
// orchestrator that cannot answer it.
func (f *observedStatus) checkVerification() *refusal {
	const resume = "cutover resume, which gives the orchestrator the plan"
	for _, cluster := range []*observedCluster{f.primary, f.standby} {
		control := &cluster.latest.Control
		if !control.IsUnverified() || control.Phase != replication.PhaseReady || control.CanResumeAlone(cluster.Name) {
			continue
		}
		const reason = "cluster %s has restarted, and serves nothing until the orchestrator verifies its disks"
		if !f.orchestrator.HasLeader {
			next := "start the orchestrator"
			if override := f.describeStandaloneOverride(cluster.Name); override != "" {
				next += "; or " + override
			}
			return refuseTemporarily(next, reason, cluster.Name)
		}
		if f.orchestrator.Orchestration == nil {
			return refuseTemporarily(resume, reason, cluster.Name)
		}
	}
	switch {
	case f.orchestrator.HasLeader && f.orchestrator.Orchestration != nil ||
		f.configuration.Mode != replication.ModeSync:
		failed := f.checkProof()
		if failed != nil && !f.orchestrator.HasLeader {
			failed.next = "start the orchestrator, which an override needs too; then " + failed.next
		}
		return cmp.Or(failed, f.checkCopyExists())
	case f.describeWriteBlock() == "":
		return nil
	case f.orchestrator.HasLeader:
		return refuseTemporarily(resume,
			"writes are blocked, and no recovery runs because the orchestrator does not know the site")
	}
	return refuseTemporarily("start the orchestrator, with empty data directories if its disks are lost",
		"writes are blocked, and no recovery runs without an orchestrator")
}
