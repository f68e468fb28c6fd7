package core

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zorvanne/cutover/internal/replication"
)

// ReplicaWait is why the orchestrator's own replicas cannot join, as in replication.Status.
type ReplicaWait struct {
	MissingMembers []string
	NeedsRestore   bool
}

// checkMembersAnswer fails while a restarted node or replica waits for a member that does not answer.
func (f *observedStatus) checkMembersAnswer() *refusal {
	refuse := func(group, flag string, missing []string) *refusal {
		names := slices.Compact(slices.Sorted(slices.Values(missing)))
		return refuseTemporarily(
			fmt.Sprintf("start the member; only if its disk is lost: cutover member declare-destroyed %s %s",
				strings.Join(names, " "), flag),
			"%s has restarted and waits for %s, which may hold the only copy of a write", group,
			strings.Join(names, " and "))
	}
	for _, cluster := range []*observedCluster{f.primary, f.standby} {
		var missing []string
		for _, status := range cluster.recent {
			missing = append(missing, status.MissingMembers...)
		}
		if len(missing) > 0 {
			return refuse("cluster "+string(cluster.Name), "--cluster "+string(cluster.Name), missing)
		}
	}
	if missing := f.orchestrator.ReplicaWait.MissingMembers; len(missing) > 0 {
		return refuse("the orchestrator", "--orchestrator", missing)
	}
	return nil
}

// checkDisksAreOriginals fails while a group cannot start from the data directories that it has.
func (f *observedStatus) checkDisksAreOriginals() *refusal {
	for _, cluster := range []*observedCluster{f.primary, f.standby} {
		if cluster.countNodes(func(status *replication.Status) bool { return status.NeedsRestore }) > 0 {
			return refuseTemporarily(
				"bring back the original directories; or stop the nodes, and accept the loss: cutover restore "+
					"--from-data-dir DIR",
				"most data directories of cluster %s are copies, empty or corrupt, so acknowledged writes may be "+
					"missing", cluster.Name)
		}
	}
	if f.orchestrator.ReplicaWait.NeedsRestore {
		return refuseTemporarily(
			"stop every replica, and copy the most current directory over the others, or empty them all",
			"most data directories of the orchestrator are empty or corrupt")
	}
	return f.checkPrimaryHasHistory()
}
