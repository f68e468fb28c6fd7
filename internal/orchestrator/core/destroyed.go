package core

import (
	"errors"
	"fmt"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// No protocol can tell a destroyed cluster from a partitioned one. So an override fences the other cluster first,
// and otherwise needs the operator's statement that it is destroyed. See journal/destroyed-statement.md.

// findPossiblePrimary returns the name of a cluster that no fence reaches, and that may
// acknowledge writes after a takeover by cluster. It returns "" if there is none.
func (f *observedSite) findPossiblePrimary(cluster *observedCluster) kv.ClusterName {
	other := f.getOtherCluster(cluster)
	switch {
	case !f.needsReconciliation() && (other.isHealthy() || cluster == f.primary && f.record.Applied):
		return ""
	case cluster == f.source && f.predatesPreviousRetire():
		return cluster.getLink().GetPeer(cluster.Name).Name
	case !other.isHealthy() || f.isReplacedInPlan(other):
		return other.Name
	}
	return ""
}

// isReplacedInPlan reports whether the cluster that answers at the endpoints of planned
// may have a predecessor or a successor at other endpoints.
func (f *observedSite) isReplacedInPlan(planned *observedCluster) bool {
	link := f.getOtherCluster(planned).getLink()
	isOtherInstance := link.CheckMember(planned.Name, planned.getInstance()) != nil &&
		planned.getLink().SeedID <= link.SeedID
	return isOtherInstance && link.GetMember(planned.Name).Name != "" && !f.isLinkedToEndpoints(link, planned) ||
		f.getRecordedEpoch() > max(f.record.Transition.To.Epoch, f.source.getEpoch(), f.target.getEpoch())
}

// newOverride returns the step that makes cluster the primary, with the statements that it needs now.
func (f *observedSite) newOverride(cluster *observedCluster) Step {
	return Step{
		Action: ActionRecover, Primary: cluster.Name, Destroyed: f.findPossiblePrimary(cluster),
		LongestTTL: cluster.getLongestTTL(),
	}
}

func (f *observedSite) formatRecoverCommand(cluster *observedCluster) string {
	return "cutover " + f.newOverride(cluster).String()
}

// ErrOtherClusterMayRun ends a refusal that can be transient, because a node's contact age begins at its start.
var ErrOtherClusterMayRun = errors.New("stop its nodes first")

// checkStatement fails if a takeover by cluster needs another statement than destroyed, which may be empty.
func (f *observedSite) checkStatement(cluster *observedCluster, destroyed kv.ClusterName) *refusal {
	required, other := f.findPossiblePrimary(cluster), f.getOtherCluster(cluster)
	switch {
	case required != "" && destroyed != required:
		next := fmt.Sprintf("bring back cluster %s; or, once none of its nodes can start again, %s", required,
			f.formatRecoverCommand(cluster))
		return refuseTemporarily(next, "cluster %s cannot be fenced, and may be the primary", required)
	case required == "" && destroyed != "" && destroyed != other.Name:
		return refusePermanently(f.formatRecoverCommand(cluster), "--destroyed is %q, expected cluster %s or none",
			destroyed, other.Name)
	case required == "" && destroyed != "" && other.isHealthy():
		return refuseTemporarily(f.formatRecoverCommand(cluster), "cluster %s is not destroyed: it answers", destroyed)
	}
	return nil
}

// findWitness names a party that is in contact with the cluster called destroyed, which has no quorum of statuses,
// or returns "".
func (f *observedSite) findWitness(cluster *observedCluster, destroyed kv.ClusterName) string {
	other := f.getOtherCluster(cluster)
	if destroyed == "" {
		return ""
	}
	isPlanned := destroyed == other.Name && !other.isHealthy()
	for _, view := range other.views {
		if isPlanned && other.isRecent(view) {
			return "its node at " + view.Address + " answers"
		}
	}
	age := cluster.getContactAge()
	if age > 0 && age <= maxStatusAge && cluster.getLink().State != replication.LinkNone &&
		(isPlanned || destroyed != other.Name) {
		return fmt.Sprintf("cluster %s reaches it", cluster.Name)
	}
	for _, gateway := range f.listRecentGateways() {
		// Until this migration has opened its link, the gateway's target is that of the previous one.
		_, linkedTarget := gateway.Status.Site.GetLinkedClusters()
		if isPlanned && other == f.target && gateway.Status.ReachesOnlyTarget &&
			(linkedTarget == "" || linkedTarget == other.Name) {
			return "the gateway at " + gateway.Address + " reaches it"
		}
	}
	return ""
}

// checkNoWitness fails if some party contradicts the statement that the cluster called destroyed is destroyed.
func (f *observedSite) checkNoWitness(cluster *observedCluster, destroyed kv.ClusterName) *refusal {
	if witness := f.findWitness(cluster, destroyed); witness != "" {
		return refuseTemporarily(ErrOtherClusterMayRun.Error(), "cluster %s is not destroyed: %s", destroyed, witness)
	}
	return nil
}
