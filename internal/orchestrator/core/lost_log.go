package core

import "github.com/zorvanne/cutover/internal/replication"

// pauseAfterLostLog completes a reconciliation by a log that was copied, or that is new although the site is migrating.
// It may lack a pause, a plan or a stopping step that no cluster could store, so only a resume continues the site.
func (t *tick) pauseAfterLostLog() {
	isEmptied := t.record.Transition.To.Epoch == 0 && t.record.EarlierEpoch == 0 &&
		t.configuration.Mode != replication.ModeStandalone
	t.next.IsCopied = false
	if !t.record.IsCopied && !isEmptied {
		return
	}
	for _, group := range t.site.ListGroups() {
		// The rest of an unfinished move would measure a baseline that includes the clients already admitted.
		if baseline, _ := t.record.findPendingBake(group); baseline == nil &&
			t.getRoute(group).MovingTo == t.target.Name {
			t.next.LacksBaseline = true
		}
	}
	if t.record.IsResumed {
		return
	}
	const reason = "the orchestrator's log was restored from a copy or emptied, so the site is paused"
	t.decision.Pauses = true
	t.next.MayLackPlan = t.next.MayLackPlan || !t.record.isPlanConfirmed()
	if t.decision.Kind == DecisionReconcile {
		t.setLastRecovery("%s", reason)
	}
	if operation := t.record.Operation; operation != nil && operation.Step.isForward() && operation.Failure == "" &&
		t.decision.Outcome == "" {
		t.endOperation(OutcomeInterrupted, reason+"; next: check the plan and cutover status, then cutover resume")
	}
}

// checkBaselineIsKnown fails if a run would retire the source on the evidence of a bake without its original baseline.
func (t *tick) checkBaselineIsKnown(task Task) *refusal {
	if task.Kind != taskRetire || t.record.Operation.Step.Action != ActionRun || !t.record.LacksBaseline ||
		t.isRetired() {
		return nil
	}
	return refusePermanently(
		"compare the rates of failed requests and lease expiries with those before the migration, then cutover retire",
		"the gates' baseline was measured after a move or the promote, so it may include their effect")
}
