package core

import (
	"github.com/zorvanne/cutover/internal/replication"
)

// isStandbyAhead reports whether standby holds all of primary's history and more.
func (f *observedSite) isStandbyAhead(primary, standby *replication.Status) bool {
	return !f.isStandalone() && f.holdsCopy(f.standby, standby) &&
		isComplete(standby, primary) && !isComplete(primary, standby)
}

// isComplete reports whether the cluster with status holds every change that the one with other may have made visible.
// Either status may be the older one.
func isComplete(status, other *replication.Status) bool {
	switch control := &status.Control; {
	case control.IsUnverified() && control.ClaimsAuthority(status.Cluster) &&
		other.Control.Lineage.Includes(control.Lineage.GetCurrent().ID):
		// The cluster began that branch at its restart, so it has made whatever follows status.
		return true
	case other.IsTailRefutedBy(status):
		return true
	case status.IsTailRefutedBy(other):
		return false
	case other.Control.HoldsCopy() && other.Control.Configuration.Epoch > control.Configuration.Epoch:
		// Each epoch begins with a change. Only this shows a forced rollback of release v0.1.0, which began no branch.
		return false
	}
	return status.GetHistory().Contains(other.GetCopy().History)
}

// compareCopies returns the cluster whose history contains the other's, or else the one at the later epoch. It returns
// nil if neither has a copy.
func (f *observedSite) compareCopies(source, target *replication.Status) *observedCluster {
	hasSourceCopy, hasTargetCopy := f.holdsCopy(f.source, source), f.holdsCopy(f.target, target)
	isSourceComplete, isTargetComplete := isComplete(source, target), isComplete(target, source)
	sourceEpoch, targetEpoch := source.Control.Configuration.Epoch, target.Control.Configuration.Epoch
	prefersTarget := targetEpoch > sourceEpoch ||
		targetEpoch == sourceEpoch && target.Control.Configuration.Primary == f.target.Name
	switch {
	case !hasSourceCopy && !hasTargetCopy:
		return nil
	case !hasTargetCopy:
		return f.source
	case !hasSourceCopy || target.Control.IsPrimary(f.target.Name):
		return f.target
	case isTargetComplete && !isSourceComplete, isTargetComplete == isSourceComplete && prefersTarget:
		return f.target
	}
	return f.source
}

// revokeAuthority reports whether probed, a result of probeCluster, shows that cluster can make no further change.
// Until then it fences cluster. An unverified primary is not enough: a Resume or an acknowledgement may be on its way
// to it.
func (t *tick) revokeAuthority(cluster *observedCluster, probed *replication.Status) bool {
	if !probed.Control.ClaimsAuthority(cluster.Name) || t.isForeign(cluster, probed) {
		return true
	}
	t.sendFence(cluster)
	return false
}

// requestComparisons has each cluster compare the other's copy with its own history, wherever the lineages are no
// proof.
func (t *tick) requestComparisons() {
	for _, cluster := range []*observedCluster{t.source, t.target} {
		if command := t.getCompareCommand(cluster, cluster.latest, t.getOtherCluster(cluster).latest); command != nil {
			t.executeCommand(&t.probes[cluster.role].comparisonSender, 0, repeatInterval, cluster,
				replication.Command{Compare: command})
		}
	}
}

// getCompareCommand returns the comparison that cluster has yet to make, given its status and the other cluster's, or
// nil.
func (f *observedSite) getCompareCommand(
	cluster *observedCluster, status, other *replication.Status,
) *replication.CompareCommand {
	if !f.source.isHealthy() || !f.target.isHealthy() || f.isForeign(cluster, status) ||
		f.isForeign(f.getOtherCluster(cluster), other) {
		return nil
	}
	return status.GetCompareCommand(other)
}

// awaitsComparison reports whether either cluster has restarted, and has yet to compare the other's copy. status is
// that of cluster. One comparison is enough for a copy that advances, because the mirror checks each further change.
func (f *observedSite) awaitsComparison(cluster *observedCluster, status, other *replication.Status) bool {
	isDue := func(cluster *observedCluster, status, other *replication.Status) bool {
		control := &status.Control
		return control.IsUnverified() && control.Comparison.RestartID != control.Restart.ID &&
			f.getCompareCommand(cluster, status, other) != nil
	}
	return isDue(cluster, status, other) || isDue(f.getOtherCluster(cluster), other, status)
}
