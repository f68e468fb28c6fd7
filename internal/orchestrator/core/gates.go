package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// maxContactAge is the longest idle time between the clusters at which the link counts as working.
const maxContactAge = time.Second

const (
	commandStatus = "cutover status --watch"
	commandSeed   = "cutover seed"
)

// refusal is a failed gate.
type refusal struct {
	// reason states the measurement and the threshold.
	reason string
	// next is the command that the operator should run.
	next string
	// permanent is true if waiting cannot make the gate pass.
	permanent bool
}

func (r *refusal) String() string { return r.reason + "; next: " + r.next }

func (r *refusal) describeWithoutEffect() string {
	return r.reason + "; nothing changed; next: " + r.next
}

func refuseTemporarily(next, format string, arguments ...any) *refusal {
	return &refusal{reason: fmt.Sprintf(format, arguments...), next: next}
}

func refusePermanently(next, format string, arguments ...any) *refusal {
	return &refusal{reason: fmt.Sprintf(format, arguments...), next: next, permanent: true}
}

func (c *observedCluster) checkHealth() *refusal {
	if !c.hasQuorum() {
		// A recovering node waits for the others, so an unreachable node is the likelier cause.
		var unreachable, recovering string
		for _, view := range c.views {
			if c.isRecent(view) {
				recovering = cmp.Or(recovering, c.describeNodeProblem(view))
			} else {
				unreachable = cmp.Or(unreachable, c.describeNodeProblem(view))
			}
		}
		problem := cmp.Or(unreachable, recovering)
		if unreachable != "" && recovering != "" && c.countVoters() == 0 {
			problem += "; the nodes that answer are recovering, " +
				"and a new cluster starts only once all of its nodes are up"
		}
		return refuseTemporarily(commandStatus, "cluster %s has %d of %d nodes ready and needs %d (%s)",
			c.Name, c.countVoters(), len(c.Endpoints), c.getQuorumSize(), problem)
	}
	if c.leaderName == "" {
		return refuseTemporarily(commandStatus, "cluster %s has no leader", c.Name)
	}
	return nil
}

// checkPrimary passes if the primary is healthy and its reported state is of the current epoch.
func (f *observedSite) checkPrimary() *refusal {
	if failed := f.primary.checkHealth(); failed != nil {
		return failed
	}
	control := f.primary.latest.Control
	switch isExpected := control.Configuration == f.configuration && !f.isForeign(f.primary, f.primary.latest); {
	case isExpected && control.ClaimsAuthority(f.primary.Name) && control.IsUnverified():
		return refuseTemporarily(commandStatus,
			"cluster %s has restarted, and is unproven until another party verifies its disks", f.primary.Name)
	case !isExpected || !control.IsPrimary(f.primary.Name):
		return refuseTemporarily(commandStatus,
			"cluster %s is %s at epoch %d with primary %q, expected it to be the primary of epoch %d",
			f.primary.Name, describePhase(f.primary.latest), control.Configuration.Epoch, control.Configuration.Primary,
			max(1, f.configuration.Epoch))
	}
	return nil
}

func (f *observedSite) checkClusters() *refusal {
	return cmp.Or(f.checkPrimary(), f.standby.checkHealth())
}

func (f *observedSite) checkCopy() *refusal {
	switch {
	case f.isStandalone():
		return refusePermanently(commandSeed, "cluster %s has not been seeded", f.standby.Name)
	case f.checkQuarantine() != nil:
		return f.checkQuarantine()
	case !f.hasCurrentCopy():
		link := f.primary.getLink()
		return refuseTemporarily(commandSeed,
			"the copy is incomplete: the link of seed %d is %s and cluster %s is %s at seed %d, expected following "+
				"and ready",
			link.SeedID, link.State, f.standby.Name, f.standby.getPhase(), f.standby.getLink().SeedID)
	}
	return nil
}

func (f *observedSite) checkVerified() *refusal {
	seed := f.primary.getLink().SeedID
	switch {
	case f.isMismatched():
		return refusePermanently(commandSeed, "the verification of seed %d found keys that differ", seed)
	case !f.isVerified():
		return refuseTemporarily("cutover verify", "seed %d is unverified", seed)
	}
	return nil
}

func (f *observedSite) checkLag() *refusal {
	if lag := f.getLag(); lag > *f.settings.Gates.MaxLag {
		return refuseTemporarily(commandStatus, "mirror lag %s exceeds gates.max_lag %s", roundDuration(lag),
			*f.settings.Gates.MaxLag)
	}
	return nil
}

// checkContact passes if each cluster reaches the other through a bridge, which a rollback needs.
func (f *observedSite) checkContact() *refusal {
	for _, cluster := range []*observedCluster{f.source, f.target} {
		if age := cluster.getContactAge(); age > maxContactAge {
			return refuseTemporarily(commandStatus,
				"the way back does not work: cluster %s last reached %s through a bridge %s ago, and the limit is %s",
				cluster.Name, f.getOtherCluster(cluster).Name, roundDuration(age), maxContactAge)
		}
	}
	return nil
}

// checkMirror passes if both clusters are healthy and the standby is close behind.
func (f *observedSite) checkMirror() *refusal {
	return cmp.Or(f.checkClusters(), f.checkCopy(), f.checkLag(), f.checkContact())
}

// checkCutover is the gate of a promote, a reattach and a move to the target.
func (f *observedSite) checkCutover() *refusal {
	return cmp.Or(f.checkMirror(), f.checkVerified(), f.checkPreparation())
}

// checkMove is the gate of a move in either direction.
func (f *observedSite) checkMove(destination *observedCluster) *refusal {
	switch {
	case destination == f.primary && (destination == f.source || f.isDetached()):
		// The standby may be lost, and the primary is the only possible destination.
		return f.checkPrimary()
	case destination == f.source:
		// gates.max_lag is left out, because its failure is a reason to move back.
		return cmp.Or(f.checkClusters(), f.checkCopy(), f.checkContact())
	}
	return f.checkCutover()
}

func (f *observedSite) checkGroup(group string) *refusal {
	if slices.Contains(f.site.ListGroups(), group) || slices.Contains(f.listUnplannedGroups(), group) {
		return nil
	}
	return refusePermanently("cutover status", "group %q has no clients and is not one of the plan's groups (%s)",
		group, formatList(f.site.ListGroups()))
}

// isLost reports whether cluster has no quorum of statuses, and the other cluster does not reach it either.
func (f *observedSite) isLost(cluster *observedCluster) bool {
	return !cluster.hasQuorum() && (f.isStandalone() || f.getOtherCluster(cluster).getContactAge() > StallTimeout)
}

// checkClientCounts passes if a quorum of cluster reports its clients, or it is lost.
func (f *observedSite) checkClientCounts(cluster *observedCluster) *refusal {
	if cluster.hasQuorum() || f.isLost(cluster) {
		return nil
	}
	return refuseTemporarily(commandStatus,
		"the clients of cluster %s cannot be counted: %d of %d nodes answer, and %d are needed",
		cluster.Name, cluster.countVoters(), len(cluster.Endpoints), cluster.getQuorumSize())
}

// checkSeed is the gate of a seed, which erases the standby.
func (f *observedSite) checkSeed() *refusal {
	if !f.capabilities.InstallsSeeds {
		return f.checkSnapshotSeed()
	}
	return cmp.Or(f.checkIdentity(), f.checkMemberships(), f.checkClusters(),
		f.checkOwnership(), f.checkQuarantine(), f.checkDiskSpace(), f.checkMemory(), f.checkBuilds())
}

// checkIdentity fails if an endpoint of the plan belongs to another cluster or version.
// The addresses of a retired source are exempt, because a gateway or a node of the target may have taken them.
func (f *observedSite) checkIdentity() *refusal {
	clusters := []*observedCluster{f.source, f.target}
	if f.isRetired() {
		clusters = clusters[1:]
	}
	for _, cluster := range clusters {
		for _, view := range cluster.views {
			if mismatch := cluster.describeMismatch(view); mismatch != "" {
				return refusePermanently("correct the plan, then cutover preflight", "%s", mismatch)
			}
		}
	}
	return cmp.Or(f.source.checkSingleInstance(), f.target.checkSingleInstance(), f.checkMigrationID(),
		f.checkEtcdMigrationEnded())
}

func (f *observedSite) checkOwnership() *refusal {
	if f.primary == f.source && f.isTargetForeign() {
		next := "check that the plan names the right target; only if its data is disposable, start its nodes with " +
			"empty data directories"
		if f.source.getPhase() == replication.PhaseEmpty {
			next = "check whether the plan swaps source and target, because the source is an empty standby"
		}
		return refusePermanently(next,
			"cluster %s holds a keyspace of its own (%d keys), expected an empty standby", f.target.Name,
			f.target.latest.KeyCount)
	}
	return nil
}

// getRequiredDiskBytes returns the free space that a standby node needs for a seed:
// the staged image, and its first checkpoint.
func (f *observedSite) getRequiredDiskBytes() int64 { return 2 * f.primary.latest.DataBytes }

func (f *observedSite) checkDiskSpace() *refusal {
	required := f.getRequiredDiskBytes()
	count := f.standby.countNodes(func(status *replication.Status) bool {
		// The seed first erases the standby's copy.
		return status.FreeDiskBytes >= required || status.Control.Phase != replication.PhaseEmpty &&
			status.FreeDiskBytes >= required-status.DataBytes
	})
	if f.isSeedOpen() || count >= f.standby.getQuorumSize() {
		return nil
	}
	return refuseTemporarily("free disk space, then cutover preflight",
		"%d nodes of cluster %s have the %s of free disk space that a seed needs, and %d must",
		count, f.standby.Name, FormatBytes(required), f.standby.getQuorumSize())
}
