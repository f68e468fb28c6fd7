package core

import (
	"strings"

	"github.com/zorvanne/cutover/internal/replication"
)

// countStep counts an accepted step that holds, resumes or undoes others or changes the planned mode, and a record's
// first step. It precedes startStep. Until a reconciliation the serial stays, so that a cluster with a higher one shows
// that the log is old.
func (s *SiteState) countStep(step Step, changesMode bool) {
	isRepeated := false
	if count := len(s.History); count > 0 && s.Record.Operation == nil && !step.isImmediate() {
		isRepeated = s.History[count-1].Step.isSameAs(step) && s.History[count-1].Outcome == OutcomeDone
	}
	if s.Record.countsSteps() &&
		(changesMode || !isRepeated && (step.isStopping() || step.isImmediate() || s.Record.StepSerial == 0)) {
		s.Record.StepSerial++
	}
	if step.isImmediate() {
		s.Record.IsResumed = step.Action == ActionResume
	}
}

func (r Record) countsSteps() bool { return r.Transition.To.Epoch > 0 && !r.IsUnverified }

func (s SiteState) getStepSummary() replication.StepSummary {
	summary := replication.StepSummary{
		Serial: s.Record.StepSerial, IsPaused: s.Paused, IsSyncPlanned: !s.Settings.AsyncReverseMirror,
	}
	if s.Paused {
		// Only a leader of v0.2.0 reads PausedAt, during a rolling upgrade.
		// A pause that a reconciliation has restored is in no audit record.
		summary.PausedAt = int64(s.Record.Generation)
		for _, record := range s.Audit {
			summary.PausedAt = max(summary.PausedAt, record.Time.UnixMicro())
		}
	}
	return summary
}

// canStoreStep reports whether cluster would store the step summary of a command.
func (f *observedSite) canStoreStep(cluster *observedCluster) bool {
	return f.capabilities.TracksHistory && cluster.isHealthy() && f.holdsCopy(cluster, cluster.latest)
}

func (f *observedSite) lacksLastStep(cluster *observedCluster) bool {
	return f.lacksStep(cluster, f.record.StepSerial)
}

func (f *observedSite) lacksStep(cluster *observedCluster, serial uint64) bool {
	control := &cluster.latest.Control
	return f.canStoreStep(cluster) && control.Generation <= f.record.Generation && control.LastStep.Serial < serial
}

func (t *tick) sendLastStep() {
	for _, cluster := range []*observedCluster{t.source, t.target} {
		if !t.needsReconciliation() && t.lacksLastStep(cluster) {
			t.executeCommand(&t.stepSenders[cluster.role], t.record.StepSerial, repeatInterval, cluster,
				replication.Command{})
		}
	}
}

// reconcileLastStep continues after the latest step that statuses show, and reports whether the log lacks it. A status
// may be nil.
func (t *tick) reconcileLastStep(statuses ...*replication.Status) (isLogOlder bool) {
	last := replication.StepSummary{Serial: t.record.StepSerial}
	for _, status := range statuses {
		if status != nil && status.Control.Link.Keyspace == t.getKeyspace() &&
			status.Control.LastStep.Serial > last.Serial {
			last = status.Control.LastStep
		}
	}
	t.next.StepSerial, t.next.IsResumed, t.decision.Pauses = last.Serial+1, false, last.IsPaused && !t.record.IsResumed
	t.decision.PlansSync = last.IsSyncPlanned && t.settings.AsyncReverseMirror && !t.record.isPlanConfirmed()
	return last.Serial > t.record.StepSerial
}

// isPlanConfirmed reports whether a step since the orchestrator's restart was checked against the running plan.
func (r Record) isPlanConfirmed() bool {
	return r.IsResumed || r.Operation != nil && !r.Operation.PredatesRestart && !r.Operation.Step.isStopping()
}

// reconcileLateStep continues after a step that the reconciliation missed, because its cluster was down.
// That cluster would otherwise refuse every route update.
func (t *tick) reconcileLateStep() {
	isAhead := func(cluster *observedCluster) bool {
		return t.canStoreStep(cluster) && cluster.latest.Control.LastStep.Serial > t.record.StepSerial &&
			cluster.latest.Control.Generation <= t.record.Generation
	}
	if t.needsReconciliation() {
		return
	}
	if !isAhead(t.source) && !isAhead(t.target) {
		t.reconcilePause()
		return
	}
	if !t.reconcileLastStep(t.source.latest, t.target.latest) {
		return
	}
	t.decide(DecisionAdvance, "a cluster has seen step %d, and the log only step %d", t.next.StepSerial-1,
		t.record.StepSerial)
	if operation := t.record.Operation; operation != nil && operation.PredatesRestart {
		t.endOperation(OutcomeInterrupted, olderLogMessage)
	}
}

// reconcilePause pauses the site under a new serial if the log and a cluster disagree on the pause of the current one.
// A pause in log format 2 took no serial, and a reconciliation may take that of a pause that it missed.
func (t *tick) reconcilePause() {
	for _, cluster := range []*observedCluster{t.source, t.target} {
		control := &cluster.latest.Control
		if t.canStoreStep(cluster) && control.Generation <= t.record.Generation &&
			control.LastStep.Serial == t.record.StepSerial && control.LastStep.IsPaused != t.durable.Paused {
			t.next.StepSerial++
			t.decision.Pauses = true
			t.decide(DecisionAdvance, "only one of the log and cluster %s has the pause of step %d", cluster.Name,
				t.record.StepSerial)
			return
		}
	}
}

// IsPauseStored reports whether every cluster that could keep the site's pause does, or the site is no longer paused.
func (s SiteState) IsPauseStored(observation Observation) bool {
	f := newObservedSite(s.Site, s.Settings, s.Record, observation)
	lacksPause := func(cluster *observedCluster) bool {
		return f.canStoreStep(cluster) && !f.holdsPause(cluster)
	}
	return !s.Paused || !lacksPause(f.source) && !lacksPause(f.target)
}

func (f *observedSite) holdsPause(cluster *observedCluster) bool {
	return f.canStoreStep(cluster) && cluster.latest.Control.LastStep.IsPaused && !f.lacksLastStep(cluster)
}

// AddPauseWarning returns progress, with a warning if it is the result of a pause that the primary is not known to
// store.
func (s SiteState) AddPauseWarning(progress Progress, observation Observation) Progress {
	if progress.Step.Action != ActionPause || progress.Outcome != OutcomeDone || !s.Paused {
		return progress
	}
	if f := newObservedSite(s.Site, s.Settings, s.Record, observation); !f.isRetired() &&
		(f.needsReconciliation() || !f.holdsPause(f.primary)) {
		const warning = "; warning: the primary has not confirmed this pause, " +
			"so repeat it if the orchestrator is restored"
		progress.Message = strings.Replace(progress.Message, "; next: ", warning+"; next: ", 1)
	}
	return progress
}
