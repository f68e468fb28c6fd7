package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
)

// ListSitesToReview returns the planned sites on which submission would end a step, replace the running plan or change
// the clusters.
func (s State) ListSitesToReview(submission Submission) (sites []plan.Site) {
	next, err := s.Apply(Entry{Submission: &submission})
	if err != nil {
		return nil
	}
	for _, name := range submission.Sites {
		before, after := s.Sites[name], next.Sites[name]
		if !after.IsInactive && (before.hasOtherEndpoints(after.Site) ||
			after.Record.Operation != nil && after.describeChanges(before) != "") {
			sites = append(sites, after.Site)
		}
	}
	return sites
}

func (s SiteState) hasOtherEndpoints(planned plan.Site) bool {
	return s.IsInactive || !planned.HasSameClusters(s.Site)
}

// ReviewSubmission returns Entry.Refusals: the gates that submission would fail at once, after it had made its changes.
// observations holds the sites of ListSitesToReview by name.
func (s State) ReviewSubmission(
	now time.Time, submission Submission, observations map[string]Observation,
) map[string]string {
	next, _ := s.Apply(Entry{Submission: &submission}) // ListSitesToReview lists no site after an error.
	if conflict := s.findRolloutConflict(submission); conflict != "" {
		return map[string]string{submission.Sites[0]: conflict} // That halts the other sites.
	}
	refusals := map[string]string{}
	for _, name := range submission.Sites {
		name = next.GetOperationSite(name, submission.ID)
		if running := s.Sites[name].Record.Operation; running != nil && running.Step.isSameAs(submission.Step) &&
			running.Step != submission.Step {
			refusals[name] = describeRunningStep(running.Step)
		}
	}
	for name, observation := range observations {
		site := next.Sites[name]
		if site.IsInactive {
			continue
		}
		if s.Sites[name].hasOtherEndpoints(site.Site) && (submission.ReplacePlan || !submission.Step.isStopping()) {
			f := newObservedSite(site.Site, site.Settings, site.Record, observation)
			f.otherName = next.findOtherName(f)
			failed := cmp.Or(f.checkIdentity(), s.checkRename(next, f), f.checkSingleName())
			if stored := s.Sites[name]; !stored.isIdle() {
				failed = cmp.Or(f.checkMigrationIDIsKept(stored.Site), failed,
					f.source.checkVersionChange(stored.Site.Source),
					f.target.checkVersionChange(stored.Site.Target))
			}
			if f.source.isHealthy() && f.target.isHealthy() && submission.Step.Action != ActionRecover {
				failed = cmp.Or(failed, f.checkPlanIsCurrent())
			}
			if failed != nil {
				refusals[name] = failed.describeWithoutEffect()
				continue
			}
		}
		if operation := site.Record.Operation; operation != nil && operation.ID == submission.ID &&
			operation.Changes != "" {
			refusals[name] = next.findFirstRefusal(now, site, observation, false)
		}
	}
	return refusals
}

// checkRename fails if f's site replaces a migrating one in next, and no node answers under the new name. No recovery
// could run then.
func (s State) checkRename(next State, f *observedSite) *refusal {
	for _, name := range s.ListActiveSites() {
		if renamed := s.Sites[name]; next.Sites[name].IsInactive && !renamed.isIdle() && renamed.hasPrimaryIn(f.site) &&
			len(f.source.recent)+len(f.target.recent) == 0 {
			return refusePermanently("keep the name until the migration has ended",
				"this plan renames site %s to %s, under which no node answers; the nodes' certificates, if any, "+
					"must name the site", name, f.site.Name)
		}
	}
	return nil
}

// checkVersionChange fails if no node confirms a new version for the nodes of stored. A node does not answer in another
// protocol.
func (c *observedCluster) checkVersionChange(stored plan.Cluster) *refusal {
	isStored := func(address string) bool { return slices.Contains(stored.Endpoints, address) }
	if c.Version == stored.Version || len(c.recent) > 0 || !slices.ContainsFunc(c.Endpoints, isStored) {
		return nil
	}
	return refusePermanently("correct the plan, or start that cluster",
		"this plan changes the version of cluster %s from %s to %s, and none of its nodes answers as %s", c.Name,
		stored.Version, c.Version, c.Version)
}

// findFirstRefusal runs the site's operation up to its first effect or wait, and sends nothing. It returns the message
// of a refusal, or "". With isStrict, so is a gate for which the step would wait.
func (s State) findFirstRefusal(now time.Time, site SiteState, observation Observation, isStrict bool) string {
	operation := *site.Record.Operation
	operation.PreviousSite, operation.Changes = "", ""
	site.Record.Operation = &operation
	for range operation.Tasks {
		t := NewMachine(site.Site.Name,
			s.Term).beginTick(Input{Now: now, State: s.replaceSite(site), Observation: observation})
		t.isPreview = true
		t.advanceOperation()
		if t.decision.Outcome == OutcomeRefused {
			return t.decision.Message
		}
		// A step that stops another is accepted while it waits for a gate, and so is any step during an election.
		mayWait := operation.Step.isStopping() || t.needsReconciliation() || t.isTransitionPending() ||
			t.checkClusters() != nil
		if t.failedGate != nil && (isStrict || !mayWait) {
			return t.failedGate.describeWithoutEffect()
		}
		if !t.hasDecided() || t.decision.Outcome != "" || t.next.Operation.HasEffect {
			break
		}
		site.Record = t.next
	}
	return ""
}
