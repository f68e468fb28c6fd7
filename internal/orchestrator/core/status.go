package core

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// SiteStatus is the state of one site as its clusters report it.
type SiteStatus struct {
	Name string `json:"name"`
	// Primary, Epoch and Mode are the newest configuration that a node reported.
	// Primary is empty if no node answered.
	Primary kv.ClusterName    `json:"primary"`
	Epoch   replication.Epoch `json:"epoch"`
	Mode    string            `json:"mode"`
	// WritesBlocked says why the primary does not acknowledge writes. It is empty if it does.
	WritesBlocked string `json:"writes_blocked,omitempty"`
	// Link is the state of the mirror. The lag is measured only if IsMirroring is true.
	Link          string             `json:"link"`
	IsMirroring   bool               `json:"is_mirroring"`
	Lag           time.Duration      `json:"lag_ns"`
	LagRevisions  kv.Revision        `json:"lag_revisions"`
	Seed          replication.SeedID `json:"seed"`
	RetainedBytes int64              `json:"retained_bytes"`
	// Verified is false if the orchestrator did not answer.
	Verified bool `json:"verified"`
	// RollbackBlocked says why rollback is unavailable. It is empty if it is available.
	RollbackBlocked string `json:"rollback_blocked,omitempty"`
	// RollbackWarning names the failure that a rollback does not cover under the plan's async_reverse_mirror.
	RollbackWarning string `json:"rollback_warning,omitempty"`

	Source ClusterStatus `json:"source"`
	Target ClusterStatus `json:"target"`
	Groups []GroupStatus `json:"groups"`
	// EtcdHosts counts the stock etcd clients on the source and on the gateways.
	EtcdHosts []EtcdHost `json:"etcd_hosts"`
	// Orchestration is nil if the orchestrator did not answer or does not know the site.
	Orchestration *Orchestration `json:"orchestration,omitempty"`
	// Next is the command that continues the migration. It is empty after retire.
	Next string `json:"next,omitempty"`
}

// IsMigrating reports whether a seed has begun, and neither retire nor cancel has followed.
func (s SiteStatus) IsMigrating() bool {
	return s.Epoch > 0 && s.Mode != replication.ModeStandalone.String()
}

// IsRetired reports whether the target runs without the source for good.
func (s SiteStatus) IsRetired() bool { return !s.IsMigrating() && s.Primary == s.Target.Name }

// DescribeMirror returns Link, or "stalled" while an open link has a cluster without a leader or a quorum.
func (s SiteStatus) DescribeMirror() string {
	if s.IsMirroring && (!s.Source.Healthy || !s.Target.Healthy) {
		return "stalled"
	}
	return s.Link
}

// ClusterStatus summarizes the nodes of one cluster.
type ClusterStatus struct {
	Name    kv.ClusterName `json:"name"`
	Version string         `json:"version"`
	Healthy bool           `json:"healthy"`
	// Phase is "unknown" if no node answered.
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
}

// HasAnswered reports whether any node answered. If none did, the counts are unknown and 0.
func (c ClusterStatus) HasAnswered() bool { return c.Phase != "unknown" }

// GroupStatus is the route of one group and where its responsive clients are.
type GroupStatus struct {
	replication.Route
	Planned           bool  `json:"planned"`
	SourceClientCount int64 `json:"source_client_count"`
	TargetClientCount int64 `json:"target_client_count"`
	UnresponsiveCount int64 `json:"unresponsive_count"`
	WatchCount        int64 `json:"watch_count"`
}

// GetClientCount returns the responsive clients on both clusters.
func (g GroupStatus) GetClientCount() int64 { return g.SourceClientCount + g.TargetClientCount }

// Orchestration is the part of a site's status that only the orchestrator knows.
type Orchestration struct {
	// Decided is the latest decided transition; Applied is true once its primary has it.
	Decided        replication.Transition `json:"decided"`
	Applied        bool                   `json:"applied"`
	VerifiedSeed   replication.SeedID     `json:"verified_seed"`
	MismatchedSeed replication.SeedID     `json:"mismatched_seed"`
	Paused         bool                   `json:"paused"`
	LastRecovery   string                 `json:"last_recovery,omitempty"`
	Running        *Progress              `json:"running,omitempty"`
	Finished       *Progress              `json:"finished,omitempty"`
}

// DescribeOrchestration returns the site's orchestration state. progress is the latest Output.Progress.
func (s SiteState) DescribeOrchestration(progress Progress) *Orchestration {
	orchestration := &Orchestration{
		Decided: s.Record.Transition, Applied: s.Record.Applied, Paused: s.Paused, LastRecovery: s.Record.LastRecovery,
		VerifiedSeed: s.Record.VerifiedSeed, MismatchedSeed: s.Record.MismatchedSeed,
	}
	if operation := s.Record.Operation; operation != nil {
		if progress.ID != operation.ID {
			progress, _ = s.FindProgress(operation.ID)
		}
		orchestration.Running = &progress
	}
	if len(s.History) > 0 {
		orchestration.Finished = new(s.History[len(s.History)-1])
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

// AddSiteFlag makes Next valid for a plan with several sites.
func (s *SiteStatus) AddSiteFlag() {
	if strings.Contains(s.Next, "cutover ") {
		s.Next += " --site " + s.Name
	}
}

// DescribeSite returns the status of site. orchestration may be nil.
func DescribeSite(site plan.Site, settings plan.Settings, observation Observation, orchestration *Orchestration) SiteStatus {
	var record Record
	if orchestration != nil {
		record.VerifiedSeed, record.MismatchedSeed = orchestration.VerifiedSeed, orchestration.MismatchedSeed
	}
	f := newSiteFacts(site, settings.ApplyDefaults(), record, observation)
	status := SiteStatus{
		Name: site.Name, Primary: f.configuration.Primary, Epoch: f.configuration.Epoch, Mode: f.configuration.Mode.String(),
		Link: f.primary.getLink().State.String(), Seed: f.primary.getLink().SeedID, RetainedBytes: f.primary.latest.RetainedBytes,
		Verified: f.isVerified(), WritesBlocked: f.describeWriteBlock(), RollbackBlocked: f.describeRollbackBlock(),
		Source: f.source.describeCluster(), Target: f.target.describeCluster(), EtcdHosts: f.listEtcdHosts(),
		Orchestration: orchestration, Next: f.suggestCommand(orchestration),
	}
	if f.configuration.Epoch == 0 {
		status.Mode = "unknown"
	}
	if f.isRetired() {
		status.Source.Problems = nil // Its nodes are expected to be down.
	}
	if f.isDetachedByPlan() {
		status.RollbackWarning = f.describeAsyncRisk()
	}
	if f.isDetached() && status.RollbackBlocked != "" && status.Next != commandStatus {
		status.Next = "repair the source or the bridges to restore rollback, or continue without it: " + status.Next
	}
	if len(f.primary.fresh) == 0 {
		status.Link = "unknown"
	}
	if f.primary.getLink().IsRetaining() {
		status.IsMirroring, status.Lag = true, f.getLag()
		status.LagRevisions = max(0, f.primary.latest.Position.Revision-f.primary.latest.Acknowledged.Revision)
	}
	routes := f.primary.latest.Control.Routes
	if len(f.primary.fresh) == 0 {
		routes = f.standby.latest.Control.Routes
	}
	for _, group := range slices.Concat(site.ListGroups(), f.listUnplannedGroups()) {
		source, target := f.source.sumClients(group), f.target.sumClients(group)
		status.Groups = append(status.Groups, GroupStatus{
			Route: routes.Get(group), Planned: slices.Contains(site.ListGroups(), group),
			SourceClientCount: source.ActiveCount, TargetClientCount: target.ActiveCount,
			UnresponsiveCount: source.UnresponsiveCount + target.UnresponsiveCount, WatchCount: source.WatchCount + target.WatchCount,
		})
	}
	return status
}

func (c *clusterFacts) describeCluster() ClusterStatus {
	status := ClusterStatus{
		Name: c.Name, Version: c.Version.String(), Healthy: c.isHealthy(), Phase: c.getPhase().String(), Epoch: c.getEpoch(),
		ReadyNodeCount: c.countVoters(), NodeCount: len(c.Endpoints), WriteLatency: c.getWriteLatency(),
		Revision: c.latest.Released.Revision, KeyCount: c.latest.KeyCount, LeaseCount: c.latest.LeaseCount,
		Leader: c.leaderName, UnmanagedClients: c.listUnmanagedClients(),
	}
	if len(c.fresh) == 0 {
		status.Phase = "unknown"
	}
	for _, view := range c.views {
		if problem := c.describeNodeProblem(view); problem != "" {
			status.Problems = append(status.Problems, problem)
		}
	}
	return status
}

func (f *siteFacts) describeWriteBlock() string {
	if failed := f.checkPrimary(); failed != nil {
		return failed.reason
	}
	stall := max(f.primary.getContactAge(), f.primary.getLag())
	if f.configuration.Mode == replication.ModeSync && stall > maxContactAge {
		return fmt.Sprintf("cluster %s has confirmed nothing for %s", f.standby.Name, roundDuration(stall))
	}
	return ""
}

func (f *siteFacts) describeRollbackBlock() string {
	switch {
	case f.isRetired():
		return "the source is retired"
	case f.isDetachedByPlan():
		if failed := f.checkMirror(); failed != nil {
			return failed.reason
		}
	case f.isDetached():
		return "the source is detached"
	case !f.source.isHealthy():
		return f.source.checkHealth().reason
	case !f.canForceRollback(f.configuration.Epoch):
		return fmt.Sprintf("the source has not applied epoch %d", f.configuration.Epoch)
	}
	return ""
}

func (f *siteFacts) suggestCommand(orchestration *Orchestration) string {
	switch {
	case orchestration != nil && orchestration.Paused:
		return "cutover resume"
	case orchestration != nil && orchestration.Running != nil, f.checkPrimary() != nil:
		return commandStatus
	case f.isRetired():
		return ""
	}
	failed := f.checkMove(f.target)
	if orchestration == nil && !f.isDetached() {
		failed = f.checkMirror() // Only the orchestrator knows whether the seed is verified.
	}
	if failed != nil {
		return failed.next
	}
	for _, group := range f.site.ListGroups() {
		if !f.isRoutedTo(group, f.target) {
			return "cutover move " + group
		}
	}
	return cmp.Or(f.checkRetire(), &refusal{next: "cutover retire"}).next
}
