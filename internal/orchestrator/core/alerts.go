package core

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// AlertKind names a condition that needs the operator. It is the label of a metric.
type AlertKind string

// The kinds of alert.
const (
	AlertMemberMissing      AlertKind = "member_missing"
	AlertRestoreNeeded      AlertKind = "restore_needed"
	AlertUnverified         AlertKind = "unproven"
	AlertQuarantined        AlertKind = "quarantined"
	AlertDatabaseFull       AlertKind = "database_full"
	AlertDatabaseNearlyFull AlertKind = "database_nearly_full"
	AlertDiskFull           AlertKind = "disk_full"
	AlertMirrorUnknown      AlertKind = "mirror_unknown"
	AlertPlanDiffers        AlertKind = "plan_differs"
	AlertCopyMismatched     AlertKind = "copy_mismatched"
	AlertGatewayDown        AlertKind = "gateway_down"
	AlertSeedRefused        AlertKind = "seed_refused"
	AlertMembersDiffer      AlertKind = "members_differ"
	AlertTakeoverBlocked    AlertKind = "takeover_blocked"
)

// getDatabaseRemedy returns the advice for a database that is full or nearly so.
func (c *observedCluster) getDatabaseRemedy() string {
	if c.Version == codec.Etcd {
		return "delete keys and compact, then etcdctl defrag, or restart the members with a higher " +
			"--quota-backend-bytes; then etcdctl alarm disarm"
	}
	return "delete keys and compact, or restart the nodes with more memory or a higher --max-database-bytes"
}

// Alert is a condition that needs the operator.
type Alert struct {
	Kind    AlertKind `json:"kind"`
	Message string    `json:"message"`
	// Next is the command to run.
	Next string `json:"next"`
}

// alertChecks holds each kind's check, most urgent first. A failed check raises the alert.
var alertChecks = []struct {
	kind  AlertKind
	check func(*observedStatus) *refusal
}{
	{AlertRestoreNeeded, (*observedStatus).checkDisksAreOriginals},
	{AlertTakeoverBlocked, (*observedStatus).checkTakeoverIsPossible},
	{AlertMemberMissing, (*observedStatus).checkMembersAnswer},
	{AlertUnverified, (*observedStatus).checkVerification},
	{AlertQuarantined, (*observedStatus).checkQuarantineIsFinal},
	{AlertDatabaseFull, (*observedStatus).checkDatabaseHasSpace},
	{AlertDiskFull, (*observedStatus).checkDisksHaveSpace},
	{AlertCopyMismatched, (*observedStatus).checkCopyMatches},
	{AlertSeedRefused, (*observedStatus).checkReseed},
	{AlertMirrorUnknown, (*observedStatus).checkMirrorReported},
	{AlertGatewayDown, (*observedStatus).checkGateways},
	{AlertDatabaseNearlyFull, (*observedStatus).checkDatabaseHeadroom},
	{AlertMembersDiffer, (*observedStatus).checkMemberships},
	{AlertPlanDiffers, (*observedStatus).checkPlan},
}

// ListAlertKinds returns every kind of alert.
func ListAlertKinds() []AlertKind {
	var kinds []AlertKind
	for _, entry := range alertChecks {
		kinds = append(kinds, entry.kind)
	}
	return kinds
}

func (f *observedStatus) listAlerts() []Alert {
	alerts := []Alert{}
	for _, entry := range alertChecks {
		if failed := entry.check(f); failed != nil {
			alerts = append(alerts, Alert{Kind: entry.kind, Message: failed.reason, Next: failed.next})
		}
	}
	return alerts
}

// checkTakeoverIsPossible fails if the source should become the primary, and cannot.
func (f *observedStatus) checkTakeoverIsPossible() *refusal {
	isDue := f.isPending(replication.Rollback) || f.isPending(replication.ForcedRollback) ||
		f.configuration.Mode == replication.ModeSync && f.checkPrimary() != nil
	if adapter := f.source.latest.Adapter; isDue && adapter.BlocksTakeover {
		return refuseTemporarily(commandStatus, "cluster %s cannot take over: %s", f.source.Name, adapter.Obstacle)
	}
	return nil
}

func hasSpaceAlarm(status *replication.Status) bool { return status.Adapter.HasSpaceAlarm }

func (f *observedStatus) checkDatabaseHasSpace() *refusal {
	if status := f.primary.getSpaceStatus(); status.IsDatabaseFull() {
		return refuseTemporarily(f.primary.getDatabaseRemedy(), "%s, so puts, lease grants and locks are refused",
			f.primary.describeDatabaseSize())
	}
	if f.primary.countNodes(hasSpaceAlarm) > 0 {
		return refuseTemporarily("delete keys and compact, then etcdctl defrag and etcdctl alarm disarm on its members",
			"cluster %s has etcd's NOSPACE alarm, so puts, lease grants and locks are refused", f.primary.Name)
	}
	return nil
}

func (f *observedStatus) checkDisksHaveSpace() *refusal {
	var names []string
	for _, status := range slices.Concat(f.source.recent, f.target.recent) {
		if status.IsDiskFull {
			names = append(names, fmt.Sprintf("%s/%s", status.Cluster, status.Node))
		}
	}
	for _, replica := range f.orchestrator.FullDiskReplicas {
		names = append(names, "orchestrator/"+replica)
	}
	if len(names) > 0 {
		return refuseTemporarily("free or add space on the file system of --data-dir; the node then resumes by itself",
			"the disk is full on %s", strings.Join(names, ", "))
	}
	return nil
}

func (f *observedStatus) checkDatabaseHeadroom() *refusal {
	if !f.primary.getSpaceStatus().IsDatabaseFull() && f.primary.isDatabaseNearlyFull() {
		return refuseTemporarily(f.primary.getDatabaseRemedy(), "%s", f.primary.describeDatabaseSize())
	}
	if !f.isStandalone() && f.standby.countNodes(hasSpaceAlarm) > 0 {
		return refuseTemporarily("etcdctl defrag or a higher --quota-backend-bytes, then etcdctl alarm disarm",
			"cluster %s has etcd's NOSPACE alarm, so it replays nothing", f.standby.Name)
	}
	return nil
}

func (c *observedCluster) isDatabaseNearlyFull() bool {
	status := c.getSpaceStatus()
	return status.MaxDatabaseBytes > 0 &&
		status.DatabaseBytes > status.MaxDatabaseBytes/100*replication.NearlyFullPercent
}

// getSpaceStatus returns the recent status with the least room in its database, or a zero one. Each node applies its
// own limit.
func (c *observedCluster) getSpaceStatus() *replication.Status {
	if len(c.recent) == 0 {
		return c.latest
	}
	return slices.MinFunc(c.recent, func(a, b *replication.Status) int {
		return cmp.Compare(a.MaxDatabaseBytes-a.DatabaseBytes, b.MaxDatabaseBytes-b.DatabaseBytes)
	})
}

func (c *observedCluster) describeDatabaseSize() string {
	status := c.getSpaceStatus()
	return fmt.Sprintf("the database of cluster %s has %s, and the limit on node %s is %s",
		c.Name, FormatBytes(status.DatabaseBytes), status.Node, FormatBytes(status.MaxDatabaseBytes))
}

func (f *observedStatus) checkPlan() *refusal {
	if failed := f.checkKeyspacePin(); failed != nil {
		return failed
	}
	running := f.orchestrator.Orchestration
	if running == nil {
		return nil
	}
	if running.Running == nil && f.isStandalone() && running.Transition.To.Mode == replication.ModeStandalone {
		return nil
	}
	given := f.givenPlan
	given.Site, _ = SiteState{Site: running.Site, Record: running.Record}.restoreSource(given.Site)
	return checkPlanIsRunning(plan.SitePlan{Site: running.Site, Settings: running.Settings}, given)
}

func (f *observedStatus) checkCopyMatches() *refusal {
	if f.isMismatched() {
		return f.checkVerified()
	}
	return nil
}

// checkMirrorReported fails during a migration unless the link's state and the lag are current.
// A primary without writes reports a lag of 0 whether or not anything mirrors them.
func (f *observedStatus) checkMirrorReported() *refusal {
	// A standby that awaits its restore need not run.
	if f.isStandalone() || f.needsRestore() {
		return nil
	}
	failed := cmp.Or(f.primary.checkHealth(), f.standby.checkHealth(), f.checkContact())
	if failed == nil {
		return nil
	}
	return refuseTemporarily("cutover preflight", "the mirror's state and lag are unknown: %s", failed.reason)
}
