package metrics

import (
	"cmp"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

// PeakWindow is the period of Site.PeakWriteLatency. A scrape interval up to it misses no stall.
const PeakWindow = time.Minute

// Orchestrator is the Snapshot of an orchestrator replica.
type Orchestrator struct {
	Raft  consensus.State
	Sites []Site
}

// Site is one site as a replica sees it. Its Orchestration is not nil.
type Site struct {
	core.SiteStatus
	PeakWriteLatency time.Duration
}

func (o Orchestrator) checkReady() error { return checkRaftMember(o.Raft.Leader, o.Raft.Recovering) }

func (o Orchestrator) writeMetrics(output sampleWriter) {
	output.writeFlag("orchestrator_is_leader", "Whether this replica leads the orchestrator.", o.Raft.IsLeader)
	output.writeGauge("orchestrator_raft_term", "The Raft term.", float64(o.Raft.Term))
	writeJoinWait(output, "orchestrator", o.Raft.Wait)
	for _, site := range o.Sites {
		site.writeMetrics(output.addLabel("site", site.Name))
	}
}

func (s Site) writeMetrics(w sampleWriter) {
	w.addLabel("primary", cmp.Or(string(s.Primary), core.Unknown)).addLabel("mode", s.Mode).addLabel("link", s.Link).
		writeFlag("site_state", "The primary cluster, the replication mode and the link state.", true)
	w.writeGauge("site_epoch", "The migration epoch.", float64(s.Epoch))
	w.writeFlag("site_is_migrating", "Whether a seed has begun, and neither retire nor cancel has followed.",
		s.IsMigrating)
	w.writeFlag("site_is_retired", "Whether the source is retired.", s.IsRetired)
	w.writeFlag("site_writes_blocked", "Whether the primary cannot acknowledge writes.", s.WritesBlocked != "")
	w.writeFlag("site_rollback_available", "Whether a rollback would lose nothing and could run now.",
		s.Rollback == core.RollbackAvailable || s.Rollback == core.RollbackUnnecessary)
	for _, kind := range core.ListAlertKinds() {
		if kind == core.AlertPlanDiffers {
			continue // A replica has no plan file to compare.
		}
		isRaised := slices.ContainsFunc(s.Alerts, func(alert core.Alert) bool { return alert.Kind == kind })
		w.addLabel("kind", string(kind)).writeFlag("site_alert", "Whether the site's status has an alert of this kind.",
			isRaised)
	}
	w.writeFlag("site_is_verified", "Whether the standby's current copy passed its comparison.", s.Verified)
	w.writeFlag("site_is_paused", "Whether an operator paused the site.", s.Orchestration.Paused)
	w.writeFlag("site_step_running", "Whether a step is running, and the orchestrator can advance it.",
		s.Orchestration.Running != nil && s.StepWarning == "")
	finished := s.Orchestration.GetLastEffectiveStep()
	w.writeFlag("site_step_interrupted", "Whether the latest step ended early, and no other has started.",
		s.Orchestration.Running == nil && finished != nil && finished.Outcome == core.OutcomeInterrupted)
	if s.Lag != nil {
		w.writeGauge("site_mirror_lag_seconds",
			"Age of the oldest change that the standby lacks; 0 without a mirror, and absent if unknown.",
			s.Lag.Seconds())
	}
	w.writeGauge("site_peak_write_latency_seconds", "Longest wait of a write on any node in the last minute.",
		s.PeakWriteLatency.Seconds())
	for role, cluster := range map[string]core.ClusterStatus{"source": s.Source, "target": s.Target} {
		if role == "source" && s.IsRetired {
			continue // Its nodes are expected to be down.
		}
		w := w.addLabel("cluster", string(cluster.Name))
		w.writeGauge("site_nodes", "Nodes of the cluster in the plan.", float64(cluster.NodeCount))
		w.writeGauge("site_ready_nodes", "Nodes of the cluster that answer and may vote.",
			float64(cluster.ReadyNodeCount))
	}
	for _, group := range s.Groups {
		for _, clients := range []struct {
			cluster   core.ClusterStatus
			count     int64
			isPartial bool
		}{
			{s.Source, group.SourceClientCount, group.IsSourceCountPartial},
			{s.Target, group.TargetClientCount, group.IsTargetCountPartial},
		} {
			if clients.isPartial && clients.count == 0 {
				continue
			}
			w.addLabel("group", group.Group).addLabel("cluster", string(clients.cluster.Name)).
				writeGauge("site_clients", "Responsive clients of a group that use the cluster; absent if unknown.",
					float64(clients.count))
		}
	}
}
