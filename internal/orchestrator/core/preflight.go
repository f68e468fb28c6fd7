package core

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// Severity grades a Check.
type Severity string

// The severities. Only SeverityFailed stops a migration.
const (
	SeverityPassed  Severity = "ok"
	SeverityWarning Severity = "warning"
	SeverityFailed  Severity = "failed"
)

// Check is the result of one preflight check.
type Check struct {
	Name     string   `json:"name"`
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
}

// PlannedTask is one line of a dry run.
type PlannedTask struct {
	Task   string `json:"task"`
	Effect string `json:"effect"`
}

// PreflightReport says whether a site can be migrated, and what would move.
type PreflightReport struct {
	Site   string  `json:"site"`
	Checks []Check `json:"checks"`
	// Tasks is set by a dry run.
	Tasks []PlannedTask `json:"tasks,omitempty"`
}

// HasFailed reports whether any check failed.
func (r PreflightReport) HasFailed() bool {
	return slices.ContainsFunc(r.Checks, func(check Check) bool { return check.Severity == SeverityFailed })
}

// RunPreflight evaluates the gates of a seed on one observation, and lists the tasks that step would run.
func RunPreflight(site plan.Site, settings plan.Settings, observation Observation, step Step) PreflightReport {
	observed := newObservedSite(site, settings.ApplyDefaults(), Record{}, observation)
	report := PreflightReport{Site: site.Name}
	report.Checks, _ = observed.listChecks()
	report.Tasks = observed.describeTasks(listTasks(step, site.ListGroups(), settings))
	return report
}

type checkList struct {
	checks       []Check
	firstFailure *refusal
}

// addGate takes the message of a gate that has passed.
func (l *checkList) addGate(name string, failed *refusal, format string, arguments ...any) {
	check := Check{Name: name, Severity: SeverityPassed, Message: fmt.Sprintf(format, arguments...)}
	if failed != nil {
		check.Severity, check.Message = SeverityFailed, failed.String()
	}
	l.checks, l.firstFailure = append(l.checks, check), cmp.Or(l.firstFailure, failed)
}

func (l *checkList) addWarning(name, format string, arguments ...any) {
	l.checks = append(l.checks, Check{
		Name: name, Severity: SeverityWarning, Message: fmt.Sprintf(format, arguments...),
	})
}

func (l *checkList) addQuorumGate(cluster *observedCluster) {
	l.addGate("quorum", cluster.checkHealth(), "cluster %s (%s) has %d of %d nodes ready", cluster.Name,
		cluster.Version, cluster.countReadyNodes(), len(cluster.Endpoints))
	for _, view := range cluster.views {
		if problem := cluster.describeUnreadyNode(view); problem != "" && cluster.hasQuorum() {
			l.addWarning("node", "%s", problem)
		}
	}
}

func (l *checkList) addBridgeWarnings(site *observedSite) {
	for _, problem := range site.describeSilentBridges() {
		l.addWarning("bridge", "%s", problem)
	}
}

// listChecks returns the checks and the first that failed. It omits those that need an unreachable cluster.
func (f *observedSite) listChecks() (checks []Check, firstFailure *refusal) {
	if !f.capabilities.InstallsSeeds && !f.isRetired() {
		return f.listSnapshotChecks()
	}
	var list checkList
	addGate, addWarning := list.addGate, list.addWarning
	addKeyspaceGate := func() {
		addGate("keyspace", f.checkSingleKeyspace(),
			"the site has one keyspace, and one cluster that assigns its revisions")
	}
	if failed := f.checkDroppedSource(); failed != nil {
		addGate("plan", failed, "")
		return list.checks, failed
	}
	if f.isRetired() {
		addGate("primary", f.checkPrimary(), "cluster %s is standalone: the migration is finished", f.target.Name)
		addKeyspaceGate()
		return list.checks, list.firstFailure
	}

	views := slices.Concat(f.source.views, f.target.views)
	answeredCount := len(slices.DeleteFunc(slices.Clone(views), func(view NodeView) bool { return view.Status == nil }))
	if answeredCount > 0 {
		addGate("identity", f.checkIdentity(),
			"%d of %d nodes answered, each with the planned cluster name and version", answeredCount, len(views))
	}
	for _, cluster := range []*observedCluster{f.source, f.target} {
		if failed := cluster.checkMembership(); failed != nil {
			addGate("members", failed, "")
		}
		list.addQuorumGate(cluster)
	}
	if list.firstFailure != nil {
		return list.checks, list.firstFailure
	}

	addGate("primary", f.checkPrimary(), "cluster %s accepts writes at epoch %d (%s)", f.primary.Name,
		f.configuration.Epoch, f.configuration.Mode)
	addGate("standby", cmp.Or(f.checkOwnership(), f.checkQuarantineIsFinal()),
		"cluster %s is %s and holds no other keyspace", f.standby.Name, f.standby.getPhase())
	addKeyspaceGate()
	if f.isStandalone() && f.standby.getPhase() == replication.PhaseReady && f.checkOwnership() == nil {
		addWarning("standby",
			"a seed erases the earlier copy on cluster %s, which is at revision %d; cluster %s is at revision %d",
			f.standby.Name, f.standby.latest.Position.Revision, f.primary.Name, f.primary.latest.Position.Revision)
	}
	if failed := f.checkBuilds(); failed != nil {
		addGate("builds", failed, "")
	}
	addGate("memory", f.checkMemory(), "the database of %s is within the size limit of cluster %s",
		FormatBytes(f.primary.latest.DatabaseBytes), f.standby.Name)
	addGate("disk", f.checkDiskSpace(), "a seed needs %s on each node of cluster %s",
		FormatBytes(f.getRequiredDiskBytes()), f.standby.Name)
	if f.hasCurrentCopy() {
		addGate("mirror", f.checkMirror(), "lag is %s, and each cluster reaches the other", roundDuration(f.getLag()))
	} else if shortage := forecastRetention(f.primary.latest,
		*f.settings.RetentionBytes).describeShortage(); shortage != "" {
		addWarning("retention", "%s", shortage)
	}
	if failed := f.checkBridges(); failed != nil && !f.hasCurrentCopy() {
		addGate("bridge", failed, "")
	} else {
		list.addBridgeWarnings(f)
	}
	if failed := f.checkGateways(); failed != nil {
		addWarning("gateways", "%s", failed.reason)
	}
	for _, shortage := range f.listCapacityShortages() {
		addWarning("capacity", "%s", shortage)
	}
	if groups := f.listUnplannedGroups(); len(groups) > 0 {
		addWarning("groups", "groups missing from the plan, which only cutover move GROUP moves: %s",
			formatList(quoteAll(groups)))
	}
	if failed := f.source.checkNodesObserved(); failed != nil {
		addWarning("clients", "retire will be refused while %s", failed.reason)
	}
	// Nodes learn of the gateways when the migration starts.
	if failed := f.checkForwarding(); failed != nil && (!f.isForwardingPlanned() || f.hasCurrentCopy()) {
		addWarning("forwarding", "retire will be refused while %s", failed.reason)
	}
	var moving replication.GroupClients
	for _, group := range f.site.ListGroups() {
		clients := f.countMovingClients(group)
		moving.ActiveCount += clients.ActiveCount
		moving.WatchCount += clients.WatchCount
	}
	addGate("scope", nil, "%d clients, %d watches, %d leases and %d keys (%s) would move",
		moving.ActiveCount, moving.WatchCount, f.primary.latest.LeaseCount, f.primary.latest.KeyCount,
		FormatBytes(f.primary.latest.DataBytes))
	return list.checks, list.firstFailure
}

func quoteAll(names []string) []string {
	quoted := make([]string, len(names))
	for index, name := range names {
		quoted[index] = fmt.Sprintf("%q", name)
	}
	return quoted
}

// formatCount formats the cluster's number of keys or leases, which an adapter takes time to count.
func (c *observedCluster) formatCount(count int64) string {
	if c.latest.Adapter.LacksCounts {
		return "all"
	}
	return fmt.Sprint(count)
}

// alreadyDone is the effect of a task that has nothing to do.
const alreadyDone = "already done"

func (f *observedSite) describeTasks(tasks []Task) (described []PlannedTask) {
	for _, task := range tasks {
		if effect := f.describeEffect(task); effect != "" {
			described = append(described, PlannedTask{Task: task.String(), Effect: effect})
		}
	}
	return described
}

// describeEffect says what task would do now, or returns "" for a task without an effect.
func (f *observedSite) describeEffect(task Task) string {
	switch {
	case task.Kind == taskPreflight, task.Kind == taskListUnplanned:
		return ""
	case task.Kind == taskTakeover:
		return "make the named cluster the sole primary, revoke every lease and delay locks"
	case task.Kind == taskDiscard:
		return fmt.Sprintf("erase cluster %s", f.standby.Name)
	case f.isRetired() && (task.Kind == taskMoveBack || task.Kind == taskReturnAuthority || task.Kind == taskCloseLink):
		return ""
	case task.Kind == taskMoveBack && f.isRoutedTo(task.Group, f.source), task.Kind == taskCloseLink &&
		f.isStandalone(), task.Kind == taskReturnAuthority && f.primary == f.source:
		return alreadyDone
	case task.Kind == taskMoveBack:
		return fmt.Sprintf("move %d clients to cluster %s", f.target.sumClients(task.Group).ActiveCount, f.source.Name)
	case task.Kind == taskReturnAuthority:
		return fmt.Sprintf("make cluster %s the primary, by force if cluster %s is unhealthy", f.source.Name,
			f.target.Name)
	case task.Kind == taskCloseLink:
		return fmt.Sprintf("stop mirroring to cluster %s", f.target.Name)
	case f.isRetired(), task.Kind == taskSeed && f.keepsCopy(), task.Kind == taskPromote && f.primary == f.target,
		task.Kind == taskMove && f.isRoutedTo(task.Group, f.target):
		return alreadyDone
	case task.Kind == taskSeed:
		return fmt.Sprintf("copy %s keys (%s) to cluster %s", f.primary.formatCount(f.primary.latest.KeyCount),
			FormatBytes(f.primary.latest.DataBytes), f.standby.Name)
	case task.Kind == taskVerify:
		return "compare all keys of both clusters"
	case task.Kind == taskMove:
		clients := f.countMovingClients(task.Group)
		return fmt.Sprintf("move %d clients with %d watches to cluster %s", clients.ActiveCount, clients.WatchCount,
			f.target.Name)
	case task.Kind == taskBake:
		return fmt.Sprintf("observe for %s if the previous task changed anything", *f.settings.BakeTime)
	case task.Kind == taskPromote:
		return fmt.Sprintf("make cluster %s the primary, with %s leases", f.target.Name,
			f.primary.formatCount(f.primary.latest.LeaseCount))
	case task.Kind == taskRetire:
		return fmt.Sprintf("drop cluster %s, which ends the option to roll back", f.source.Name)
	}
	return ""
}

func (t *tick) runPreflight() {
	// A site's first step also starts its polling, so a node without an answer may be healthy.
	isUnpolled := func(view NodeView) bool { return view.Status == nil && view.Err == nil }
	if t.isWithin(t.getTaskTimer(timerFirstPoll),
		slices.ContainsFunc(slices.Concat(t.source.views, t.target.views), isUnpolled), gateTimeout) {
		t.reportActivity("preflight: waiting for each node's first answer")
		return
	}
	inspected, inspectionFailure, isInspected := t.inspectClusters(&t.task.inspection)
	if !isInspected {
		t.reportActivity("preflight: inspecting each node")
		return
	}
	checks, failed := t.listChecks()
	if failed := cmp.Or(inspectionFailure, failed); failed != nil {
		t.blockTask(failed)
		return
	}
	checks = append(inspected, checks...)
	notes := []string{"preflight passed"}
	for index, check := range checks {
		if check.Severity == SeverityWarning || index == len(checks)-1 {
			notes = append(notes, check.Message)
		}
	}
	t.finishTask("%s", strings.Join(notes, "; "))
}
