package core

import (
	"fmt"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// `cutover restore` makes a new instance of either cluster the standalone primary, at an epoch above all others.
// That ends the migration: a restored source can be seeded from again, and a restored target counts as retired.

// isRestored reports whether the cluster is the primary that a restore has made, and has had no standby since.
func (c *observedCluster) isRestored() bool {
	control := &c.latest.Control
	return control.Restore.UnixMicroseconds != 0 && control.ClaimsAuthority(c.Name) &&
		control.Configuration.Mode == replication.ModeStandalone && len(control.Link.Members) == 0
}

// findUnreconciledRestore returns the cluster whose restore follows the decided epoch, or nil.
func (f *observedSite) findUnreconciledRestore() *observedCluster {
	for _, cluster := range []*observedCluster{f.source, f.target} {
		isNewest := cluster.getEpoch() > max(f.record.Transition.To.Epoch, f.getOtherCluster(cluster).getEpoch())
		if isNewest && cluster.isRestored() && !f.isForeign(cluster, cluster.latest) {
			return cluster
		}
	}
	return nil
}

// findSoleRestoredCopy returns the cluster whose restore follows the decided epoch if the other one is empty, or nil.
// The site then has no other keyspace, so the new id that a snapshot of stock etcd gets replaces the recorded one.
func (f *observedSite) findSoleRestoredCopy() *observedCluster {
	for _, cluster := range []*observedCluster{f.source, f.target} {
		other := f.getOtherCluster(cluster)
		isOtherEmpty := other.isHealthy() && other.getPhase() == replication.PhaseEmpty
		if isOtherEmpty && f.record.Keyspace != 0 && cluster.isRestored() &&
			cluster.getEpoch() > f.record.Transition.To.Epoch {
			return cluster
		}
	}
	return nil
}

// hasUnconfirmedRestore reports whether the target was restored with a keyspace that is not known as the site's, and
// the source cannot tell. A wrong plan beside a lost source looks the same.
func (f *observedSite) hasUnconfirmedRestore() bool {
	return f.target.isRestored() && f.isTargetForeign() && f.target.isHealthy() && !f.source.isHealthy() &&
		f.site.HasSource()
}

// isRestoredTargetInUse reports whether the plan's pin, or else a gateway that serves it, shows that the keyspace of an
// unconfirmed restore is the one that the site's clients use.
func (f *observedSite) isRestoredTargetInUse() bool {
	keyspace := f.target.getLink().Keyspace
	switch {
	case !f.hasUnconfirmedRestore() || f.target.getEpoch() <= f.record.Transition.To.Epoch:
		return false
	case f.site.Keyspace != 0:
		return f.site.Keyspace == keyspace
	}
	return slices.ContainsFunc(f.listRecentGateways(), func(view NodeView) bool {
		return view.Status.Serving && view.Status.Site != nil && view.Status.Site.Link.Keyspace == keyspace
	})
}

// describeUnconfirmedRestore returns a suffix for the report of blocked writes, or "".
func (f *observedSite) describeUnconfirmedRestore() string {
	if !f.hasUnconfirmedRestore() {
		return ""
	}
	return fmt.Sprintf("; cluster %s was restored, and accepts writes to keyspace %d; if that is the site's, "+
		"pin it in the plan, start cluster %s empty, or use a plan with cluster %[1]s as its source", f.target.Name,
		f.target.getLink().Keyspace, f.source.Name)
}

// isMigratingSinceRestore reports whether a restored source has been linked to the target since the decided epoch.
// After a retire that shows an old log, and no next migration.
func (f *observedSite) isMigratingSinceRestore() bool {
	control, members := &f.source.latest.Control, f.source.getLink().Members
	hasPlannedRoles := len(members) == 2 && members[RoleSource].Name == f.source.Name &&
		members[RoleTarget].Name == f.target.Name
	return control.Restore.UnixMicroseconds != 0 && hasPlannedRoles && f.holdsCopy(f.source, f.source.latest) &&
		f.source.getEpoch() > f.record.Transition.To.Epoch
}

// precedesRestore reports whether cluster could still serve a history that the primary's restore has ended.
// Once it is fenced, it is quarantined if it holds more than the backup.
func (f *observedSite) precedesRestore(cluster *observedCluster) bool {
	return cluster == f.standby && f.primary.isRestored() && !f.needsReconciliation() &&
		cluster.getPhase() == replication.PhaseReady &&
		!f.isForeign(cluster, cluster.latest) && cluster.getEpoch() < f.configuration.Epoch
}

// recordRestore describes the restore of cluster in the reconciliation that t has decided, and ends the step that it
// has overtaken.
func (t *tick) recordRestore(cluster *observedCluster) {
	t.decide(DecisionReconcile, "cluster %s %s", cluster.Name, DescribeRestore(cluster.latest.Control.Restore))
	t.setLastRecovery("restore at epoch %d: %s", cluster.getEpoch(), t.decision.Reason)
	t.next.PendingGroupBake, t.next.LacksBaseline = nil, false
	t.clearPendingBake("")
	if operation := t.record.Operation; operation != nil && (operation.HasEffect || operation.PredatesRestart) {
		t.endOperation(OutcomeInterrupted, t.decision.Reason+", which ends the migration; next: cutover status")
	}
}

// DescribeRestore returns the rest of a sentence whose subject is the restored cluster or keyspace.
func DescribeRestore(restore replication.RestoreRecord) string {
	verb := "restored"
	if restore.IsImport {
		verb = "imported"
	}
	startedAt := time.UnixMicro(restore.UnixMicroseconds).UTC().Format(time.RFC3339)
	return fmt.Sprintf("was %s at %s from a backup of revision %d", verb, startedAt, restore.BackupRevision)
}

// ListRelocatedSites returns the migrating sites to whose primary submission would give only new addresses. Such a plan
// is refused, unless ListRestoredSites finds that a restore has ended the migration.
func (s State) ListRelocatedSites(submission Submission) (sites []plan.Site) {
	for _, name := range submission.Sites {
		stored := s.Sites[name]
		planned, _ := submission.Plan.GetSite(name) // Validate found it.
		if submission.ReplacePlan && !stored.isIdle() && stored.namesOtherClusters(planned) &&
			planned.Source.Name == stored.Site.Source.Name && planned.Target.Name == stored.Site.Target.Name {
			sites = append(sites, planned)
		}
	}
	return sites
}

// ListRestoredSites returns Submission.RestoredSites. observations holds the sites of ListRelocatedSites by name.
func (s State) ListRestoredSites(submission Submission, observations map[string]Observation) (names []string) {
	for _, planned := range s.ListRelocatedSites(submission) {
		stored := s.Sites[planned.Name]
		f := newObservedSite(planned, stored.Settings, stored.Record, observations[planned.Name])
		if restored := f.findUnreconciledRestore(); restored != nil && restored.isHealthy() &&
			stored.Record.Transition.To.Epoch > 0 {
			names = append(names, planned.Name)
		}
	}
	return names
}
