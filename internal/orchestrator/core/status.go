package core

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// Unknown is the mode, link state or phase that no current report gives.
const Unknown = "unknown"

// SiteStatus is what is known about one site. The text and JSON of the status command,
// the metrics and the dashboard only format it.
type SiteStatus struct {
	Name   string     `json:"name"`
	Health SiteHealth `json:"health"`
	// Keyspace is 0 if it is unknown. It is a string in JSON, where a number keeps only 53 bits.
	Keyspace kv.KeyspaceID `json:"keyspace,omitempty,string"`
	// Primary, Epoch and Mode are the newest configuration that was decided or applied. If a newer one
	// may exist, Primary is empty, Mode is Unknown and Epoch is a lower bound.
	Primary kv.ClusterName    `json:"primary"`
	Epoch   replication.Epoch `json:"epoch"`
	Mode    string            `json:"mode"`
	// IsMigrating is true from a seed until a retire or cancel is known.
	IsMigrating bool `json:"is_migrating"`
	IsRetired   bool `json:"is_retired"`
	// WritesBlocked says why the primary does not acknowledge writes. It is empty if it does.
	WritesBlocked string `json:"writes_blocked,omitempty"`
	// LockDelay is for how long the primary still refuses locks after a lost history.
	LockDelay time.Duration `json:"lock_delay_ns,omitempty"`
	// Restore is the keyspace's latest restore or import, or zero.
	Restore replication.RestoreRecord `json:"restore,omitzero"`
	// Link is the state of the mirror, or Unknown. IsMirroring is true if it is known to seed or follow.
	Link        string `json:"link"`
	IsMirroring bool   `json:"is_mirroring"`
	// Lag and LagRevisions are nil if Link is Unknown. MinLag is the lag's lower bound in any case.
	Lag           *time.Duration     `json:"lag_ns"`
	LagRevisions  *kv.Revision       `json:"lag_revisions"`
	MinLag        time.Duration      `json:"min_lag_ns"`
	Seed          replication.SeedID `json:"seed"`
	RetainedBytes int64              `json:"retained_bytes"`
	// Verified is false if the orchestrator did not answer.
	Verified bool          `json:"verified"`
	Rollback RollbackState `json:"rollback"`
	// RollbackBlocked says why a rollback is delayed or unavailable.
	RollbackBlocked string `json:"rollback_blocked,omitempty"`
	// RollbackWarning names the failure that would prevent a rollback.
	RollbackWarning string  `json:"rollback_warning,omitempty"`
	Alerts          []Alert `json:"alerts"`

	Source ClusterStatus `json:"source"`
	Target ClusterStatus `json:"target"`
	Groups []GroupStatus `json:"groups"`
	// Gateways lists the dedicated gateways.
	Gateways []GatewayStatus `json:"gateways,omitempty"`
	// EtcdHosts counts the stock etcd clients on the source and on the gateways.
	EtcdHosts []EtcdHost `json:"etcd_hosts"`
	// Orchestration is nil if the orchestrator did not answer or does not know the site.
	Orchestration *Orchestration `json:"orchestration,omitempty"`
	// StepWarning says why the running step cannot advance, or that the last one has been undone.
	StepWarning string `json:"step_warning,omitempty"`
	// Instruction is set while a seed waits for the operator.
	Instruction *Instruction `json:"instruction,omitempty"`
	// Next is the command that continues the migration. It is empty after retire.
	Next string `json:"next,omitempty"`
}

// ClusterStatus summarizes the nodes of one cluster.
type ClusterStatus struct {
	Name    kv.ClusterName `json:"name"`
	Version string         `json:"version"`
	Healthy bool           `json:"healthy"`
	// Phase is Unknown if no node answered.
	Phase            string            `json:"phase"`
	Epoch            replication.Epoch `json:"epoch"`
	Leader           string            `json:"leader"`
	ReadyNodeCount   int               `json:"ready_node_count"`
	NodeCount        int               `json:"node_count"`
	Revision         kv.Revision       `json:"revision"`
	KeyCount         int64             `json:"key_count"`
	LeaseCount       int64             `json:"lease_count"`
	WriteLatency     time.Duration     `json:"write_latency_ns"`
	UnmanagedClients []string          `json:"unmanaged_clients,omitempty"`
	Problems         []string          `json:"problems,omitempty"`
	// Obstacle and BlocksTakeover are those of replication.AdapterStatus.
	Obstacle       string `json:"obstacle,omitempty"`
	BlocksTakeover bool   `json:"blocks_takeover,omitempty"`
	// LacksCounts is true if KeyCount and LeaseCount are unknown.
	LacksCounts bool `json:"lacks_counts,omitempty"`
}

// HasAnswered reports whether any node answered. If none did, Revision is unknown and 0.
func (c ClusterStatus) HasAnswered() bool { return c.Phase != Unknown }

// GroupStatus is the route of one group and where its responsive clients are.
type GroupStatus struct {
	replication.Route
	Planned           bool  `json:"planned"`
	SourceClientCount int64 `json:"source_client_count"`
	TargetClientCount int64 `json:"target_client_count"`
	UnresponsiveCount int64 `json:"unresponsive_count"`
	WatchCount        int64 `json:"watch_count"`
	// A partial count is a lower bound, because a server that may have such clients does not answer.
	IsSourceCountPartial bool `json:"is_source_count_partial,omitempty"`
	IsTargetCountPartial bool `json:"is_target_count_partial,omitempty"`
}

// IsPartial reports whether the counts that cover both clusters are lower bounds.
func (g GroupStatus) IsPartial() bool { return g.IsSourceCountPartial || g.IsTargetCountPartial }

// GetClientCount returns the responsive clients on both clusters.
func (g GroupStatus) GetClientCount() int64 { return g.SourceClientCount + g.TargetClientCount }

// OrchestratorView is what the orchestrator contributes to a site's status.
type OrchestratorView struct {
	// HasLeader is true if a replica leads a quorum. Otherwise Orchestration may be out of date.
	HasLeader bool
	// LogStall is nil unless the log takes no entries, which a leader with a quorum does not rule out.
	LogStall *LogStall
	// LostReplicaCount counts the replicas that do not answer.
	LostReplicaCount int
	// FullDiskReplicas names the replicas that are known to have no space for their log.
	FullDiskReplicas []string
	// LacksLogSpace is true if the replicas that a log entry needs have used up their reserves too.
	LacksLogSpace bool
	// Certificates holds those of etcd's files on the replicas' machines.
	Certificates []replication.Certificate
	ReplicaWait  ReplicaWait
	// Orchestration is nil if the orchestrator did not answer or does not know the site.
	Orchestration *Orchestration
}

// LogStall describes an entry of the orchestrator's log that is overdue.
type LogStall struct {
	Replica string        `json:"replica"`
	Age     time.Duration `json:"age_ns"`
}

func (s LogStall) String() string {
	return fmt.Sprintf("orchestrator replica %s has waited %s for its log to take an entry; check the replicas' disks",
		s.Replica, s.Age.Round(time.Second))
}

// describeOutage says why no step or recovery runs, or returns "".
func (v OrchestratorView) describeOutage() string {
	switch {
	case !v.HasLeader:
		return "no orchestrator leader is reachable"
	case v.LogStall != nil:
		return v.LogStall.String()
	case v.LacksLogSpace:
		return "the orchestrator's disks have no space for a log entry"
	}
	return ""
}

// Orchestration is the part of a site's status that only the orchestrator knows.
type Orchestration struct {
	// Record has no Operation; Running describes it.
	Record
	// Site and Settings are the running plan.
	Site      plan.Site     `json:"site"`
	Settings  plan.Settings `json:"settings"`
	Paused    bool          `json:"paused"`
	Watermark Watermark     `json:"watermark,omitzero"`
	Running   *Progress     `json:"running,omitempty"`
	Finished  *Progress     `json:"finished,omitempty"`
	// BeforePause is the latest step other than a pause or resume, if Finished is one of those.
	BeforePause *Progress `json:"before_pause,omitempty"`
	// BeforeRefusal is the latest such step that was not refused, if GetLastStep was.
	BeforeRefusal *Progress `json:"before_refusal,omitempty"`
}

// describesClustersOf reports whether the running plan names the clusters of site, which may omit a retired source.
func (o *Orchestration) describesClustersOf(site plan.Site) bool {
	site, _ = SiteState{Site: o.Site, Record: o.Record}.restoreSource(site)
	return o.Site.Source.Name == site.Source.Name && o.Site.Target.Name == site.Target.Name
}

// GetLastStep returns the latest finished step, or nil. A pause or resume hides no earlier outcome.
func (o *Orchestration) GetLastStep() *Progress {
	if o.Finished != nil && o.Finished.Step.isImmediate() {
		return o.BeforePause
	}
	return o.Finished
}

// GetLastEffectiveStep is GetLastStep without the refused steps.
func (o *Orchestration) GetLastEffectiveStep() *Progress {
	last := o.GetLastStep()
	if last != nil && last.Outcome == OutcomeRefused {
		return o.BeforeRefusal
	}
	return last
}

func (s SiteState) findLastStep(includesRefused bool) *Progress {
	for _, progress := range slices.Backward(s.History) {
		if !progress.Step.isImmediate() && (includesRefused || progress.Outcome != OutcomeRefused) {
			return &progress
		}
	}
	return nil
}

// DescribeOrchestration returns the site's orchestration state. progress is the latest Output.Progress.
func (s SiteState) DescribeOrchestration(progress Progress) *Orchestration {
	orchestration := &Orchestration{
		Record: s.Record, Site: s.Site, Settings: s.Settings, Paused: s.Paused, Watermark: s.Watermark,
	}
	orchestration.Operation = nil
	if operation := s.Record.Operation; operation != nil {
		if progress.ID != operation.ID {
			progress, _ = s.FindProgress(operation.ID)
		}
		orchestration.Running = &progress
	}
	if len(s.History) > 0 {
		orchestration.Finished = new(s.History[len(s.History)-1])
		if orchestration.Finished.Step.isImmediate() {
			orchestration.BeforePause = s.findLastStep(true)
		}
	}
	if last := orchestration.GetLastStep(); last != nil && last.Outcome == OutcomeRefused {
		orchestration.BeforeRefusal = s.findLastStep(false)
	}
	return orchestration
}

// DescribeActiveTask returns the current task, or "" if o is nil, waits to start it, or finds it already done.
func (o *Operation) DescribeActiveTask() string {
	if o == nil || o.PreviousSite != "" || !o.TaskStarted && !o.isAtTask(taskBake) && !o.isAtTask(taskVerify) {
		return ""
	}
	return o.Tasks[o.TaskIndex].String()
}

// AddSiteFlag makes the suggested commands valid for a plan with several sites.
func (s *SiteStatus) AddSiteFlag() {
	s.Next = addSiteFlag(s.Next, s.Name)
	for index := range s.Alerts {
		s.Alerts[index].Next = addSiteFlag(s.Alerts[index].Next, s.Name)
	}
}

// observedStatus is what a status is derived from. Its observedSite are those of the orchestrator's gates.
type observedStatus struct {
	*observedSite
	// applied ignores a transition that is decided and not yet applied.
	applied      *observedSite
	orchestrator OrchestratorView
	// givenPlan is the caller's plan, which may differ from the running one.
	givenPlan plan.SitePlan
}

func newObservedStatus(
	site plan.Site, settings plan.Settings, observation Observation, orchestrator OrchestratorView,
) *observedStatus {
	f := &observedStatus{orchestrator: orchestrator, givenPlan: plan.SitePlan{Site: site, Settings: settings}}
	var record Record
	if running := orchestrator.Orchestration; running != nil && running.describesClustersOf(site) {
		record, settings = running.Record, running.Settings
		if running.Site.Name != site.Name && newObservedSite(site, settings, record, observation).isRecreated() {
			record = Record{}
		}
	}
	settings = settings.ApplyDefaults()
	if record.Keyspace == 0 {
		// Beside an empty source, a restored target is the site's only copy, also if no orchestrator knows the site.
		if sole := newObservedSite(site, settings, record, observation); sole.target.isRestored() &&
			sole.source.isHealthy() && sole.source.getPhase() == replication.PhaseEmpty {
			record.Keyspace = sole.target.getLink().Keyspace
		}
	}
	if sole := newObservedSite(site, settings, record, observation); sole.isRestoredTargetInUse() {
		record = Record{Keyspace: sole.target.getLink().Keyspace}
	}
	undecided := record
	undecided.Transition = replication.Transition{}
	f.observedSite, f.applied = newObservedSite(site, settings, record, observation),
		newObservedSite(site, settings, undecided, observation)
	if orchestrator.Orchestration != nil {
		f.watermark = orchestrator.Orchestration.Watermark
	}
	if f.needsReconciliation() {
		f.observedSite = f.applied
	} else if record.Applied {
		f.applied = f.observedSite
	}
	return f
}

// isConfigurationKnown reports whether f.configuration is certainly the newest. A primary
// that acknowledges writes proves that, and so does the absence of a newer one on both clusters.
func (f *observedStatus) isConfigurationKnown() bool {
	return f.configuration.Epoch > 0 && (f.isRetired() || f.orchestrator.HasLeader && !f.needsReconciliation() ||
		f.applied.describeWriteBlock() == "" || f.source.isHealthy() && f.target.isHealthy())
}

// DescribeSite returns the status of site. settings apply unless the orchestrator has a running plan for it.
func DescribeSite(
	site plan.Site, settings plan.Settings, observation Observation, orchestrator OrchestratorView,
) SiteStatus {
	f := newObservedStatus(site, settings, observation, orchestrator)
	status := SiteStatus{
		Name: site.Name, Keyspace: f.getKeyspace(),
		Epoch: f.configuration.Epoch, Mode: Unknown, IsMigrating: !f.isStandalone(), IsRetired: f.isRetired(),
		Link: Unknown, Seed: f.primary.getLink().SeedID, RetainedBytes: f.primary.latest.RetainedBytes,
		Verified: f.isVerified(), Alerts: f.listAlerts(),
		WritesBlocked: cmp.Or(f.applied.describeWriteBlock(), f.applied.primary.describeFullDisks()),
		Source:        f.source.describeCluster(), Target: f.target.describeCluster(), EtcdHosts: f.listEtcdHosts(),
		Gateways: f.describeGateways(site.Gateways), Instruction: f.findInstruction(),
		Orchestration: orchestrator.Orchestration, Next: f.suggestCommand(orchestrator.Orchestration),
	}
	if f.primary.getLink().IsRetaining() {
		status.MinLag = f.getLag()
	}
	if f.isConfigurationKnown() {
		status.Primary, status.Mode = f.configuration.Primary, f.configuration.Mode.String()
		if f.checkMirrorReported() == nil {
			link := f.getEffectiveLink()
			status.Link, status.IsMirroring = link.State.String(), link.IsRetaining()
			status.Lag, status.LagRevisions = new(status.MinLag), new(f.countUnacknowledgedRevisions())
		}
	}
	status.LockDelay, status.Restore = f.applied.primary.latest.LockDelay, f.applied.primary.latest.Control.Restore
	status.Rollback, status.RollbackBlocked = f.describeRollback()
	switch {
	case f.isRetired():
		status.Source.Problems = nil // Its nodes are expected to be down.
	case f.isDetachedByPlan(), f.isDetached() && status.Rollback == RollbackAvailable:
		status.RollbackWarning = f.describeAsyncRisk()
	case status.Rollback == RollbackAvailable && len(orchestrator.FullDiskReplicas) > 0:
		status.RollbackWarning = fmt.Sprintf("the disk of orchestrator replica %s is full, and a rollback needs a "+
			"quorum with space or an unused reserve", formatList(orchestrator.FullDiskReplicas))
	}
	status.StepWarning = f.describeStepWarning()
	if f.isDetached() && f.checkPrimary() == nil && f.checkReattach() != nil && status.Next != commandStatus {
		status.Next = "repair the source or the bridges to restore rollback, or continue without it: " + status.Next
	}
	routes := f.primary.latest.Control.Routes
	if len(f.primary.recent) == 0 {
		routes = f.standby.latest.Control.Routes
	}
	for _, group := range slices.Concat(site.ListGroups(), f.listUnplannedGroups()) {
		status.Groups = append(status.Groups, f.describeGroup(group, routes.Get(group), status.EtcdHosts))
	}
	status.Health = f.assessHealth(&status)
	return status
}

// getEffectiveLink returns the primary's link, as broken if the standby takes no changes. The primary itself only keeps
// retaining them.
func (f *observedSite) getEffectiveLink() *replication.Link {
	link, phase := *f.primary.getLink(), f.standby.getPhase()
	if link.State == replication.LinkFollowing &&
		(phase == replication.PhaseFenced || phase == replication.PhaseEmpty) ||
		link.IsRetaining() && f.checkQuarantineIsFinal() != nil {
		link.State = replication.LinkBroken
	}
	return &link
}

func (f *observedStatus) describeStepWarning() string {
	orchestration := f.orchestrator.Orchestration
	switch outage := f.orchestrator.describeOutage(); {
	case orchestration == nil:
	case orchestration.Running != nil && outage != "":
		return "stalled: " + outage
	case orchestration.Site.Source.Name != f.source.Name || orchestration.Site.Target.Name != f.target.Name:
		// The step belongs to another migration than the given plan.
	case orchestration.Running == nil && f.isConfigurationKnown():
		if last := orchestration.GetLastEffectiveStep(); last != nil && last.Outcome == OutcomeDone {
			return f.describeUndoneStep(last.Step, orchestration.Site.ListGroups())
		}
	}
	return ""
}

// describeUndoneStep says which effect of the finished step a recovery has reversed, or returns "".
func (f *observedSite) describeUndoneStep(step Step, groups []string) string {
	if (step.Action == ActionPromote || step.Action == ActionRun) && f.primary == f.source {
		return fmt.Sprintf("undone: cluster %s is the primary again", f.source.Name)
	}
	for _, task := range listTasks(step, groups, f.settings) {
		if task.Kind == taskMove && f.isRoutedTo(task.Group, f.source) {
			return fmt.Sprintf("undone: group %q is routed to cluster %s", task.Group, f.source.Name)
		}
	}
	return ""
}

func (c *observedCluster) describeCluster() ClusterStatus {
	status := ClusterStatus{
		Name: c.Name, Version: c.Version.String(), Healthy: c.isHealthy(), Phase: describePhase(c.latest),
		Epoch:          c.getEpoch(),
		ReadyNodeCount: c.countReadyNodes(), NodeCount: len(c.Endpoints), WriteLatency: c.getWriteLatency(),
		Revision: c.latest.Visible.Revision, KeyCount: c.latest.KeyCount, LeaseCount: c.latest.LeaseCount,
		Leader: c.leaderName, UnmanagedClients: c.listUnmanagedClients(),
		LacksCounts: c.countVoters() == 0 || c.latest.Adapter.LacksCounts,
		Obstacle:    c.latest.Adapter.Obstacle, BlocksTakeover: c.latest.Adapter.BlocksTakeover,
	}
	switch {
	case len(c.recent) == 0:
		status.Phase = Unknown
	case c.countVoters() == 0:
		status.Phase = "recovering" // A node looks empty until it has replayed its log.
	case !c.hasQuorum():
		status.Phase = "no quorum"
	}
	for _, view := range c.views {
		if problem := c.describeUnreadyNode(view); problem != "" {
			status.Problems = append(status.Problems, problem)
		}
	}
	return status
}

func (f *observedSite) describeWriteBlock() string {
	if failed := f.checkPrimary(); failed != nil {
		return failed.reason + f.describeUnconfirmedRestore()
	}
	if age := f.primary.getLogWriteAge(); age > StallTimeout {
		return fmt.Sprintf("the disks of cluster %s have completed no log write on a quorum for %s", f.primary.Name,
			roundDuration(age))
	}
	stall := max(f.primary.getContactAge(), f.primary.getLag())
	if f.configuration.Mode == replication.ModeSync && stall > maxContactAge {
		return fmt.Sprintf("cluster %s has confirmed nothing for %s", f.standby.Name, roundDuration(stall))
	}
	return ""
}

// describeFullDisks returns "" unless the cluster refuses every put because each quorum has a full disk. Its nodes then
// lower their limit to the database's size, or to 1 if that is empty.
func (c *observedCluster) describeFullDisks() string {
	fullCount := c.countNodes(func(status *replication.Status) bool { return status.IsDiskFull })
	if space := c.getSpaceStatus(); len(c.Endpoints)-fullCount >= c.getQuorumSize() ||
		!space.IsDatabaseFull() && space.MaxDatabaseBytes != 1 {
		return ""
	}
	return fmt.Sprintf("cluster %s refuses puts, because %d of its %d disks are full", c.Name, fullCount,
		len(c.Endpoints))
}

// countUnacknowledgedRevisions does not count the revisions that a revision bump has skipped.
func (f *observedSite) countUnacknowledgedRevisions() kv.Revision {
	position, acknowledged := f.primary.latest.Position, f.primary.latest.Acknowledged
	if !f.primary.getLink().IsRetaining() || position.Sequence <= acknowledged.Sequence {
		return 0
	}
	return min(position.Revision-acknowledged.Revision, kv.Revision(position.Sequence-acknowledged.Sequence))
}

func (f *observedSite) suggestCommand(orchestration *Orchestration) string {
	switch {
	case orchestration != nil && orchestration.Transition.To.Mode != replication.ModeStandalone &&
		(!orchestration.describesClustersOf(f.site) || orchestration.Site.Migration != f.site.Migration):
		// Advice for another migration could erase a cluster of this one.
		return "use the running plan, which has other clusters or another migration id"
	case f.isAsyncPrimaryLost():
		return fmt.Sprintf("bring back cluster %s; only if it is lost for good, %s", f.primary.Name,
			f.describeOverride(f.standby))
	case !f.capabilities.TracksHistory && f.configuration.Mode == replication.ModeAsync && !f.primary.hasQuorum():
		return fmt.Sprintf(`bring back cluster %s; or see "Losing a cluster" in docs/migrate-etcd.md`, f.primary.Name)
	case orchestration != nil && orchestration.Paused:
		return "cutover resume"
	case f.findInstruction() != nil:
		return f.findInstruction().Message
	case orchestration != nil && orchestration.Running != nil, f.checkPrimary() != nil:
		return commandStatus
	case f.needsRestore():
		return cmp.Or(f.checkStandbyIsErasable(), &refusal{next: commandSeed}).next
	case f.isRetired():
		return ""
	case f.checkMigrationID() != nil:
		return f.checkMigrationID().next
	}
	failed := f.checkMove(f.target)
	if orchestration == nil && !f.isDetached() {
		failed = f.checkMirror() // Only the orchestrator knows whether the seed is verified.
	}
	if failed != nil {
		return failed.next
	}
	for _, group := range f.site.ListGroups() {
		if !f.isRoutedTo(group, f.target) || f.source.sumClients(group).ActiveCount > 0 {
			return formatMoveCommand(group)
		}
	}
	return cmp.Or(f.checkRetire(), &refusal{next: "cutover retire"}).next
}
