package core

import (
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// isIdle reports whether the site has neither a migration nor a step in progress. Otherwise its plan is running.
func (s SiteState) isIdle() bool {
	decided := s.Record.Transition.To
	return s.Record.Operation == nil && (decided.Epoch == 0 || decided.Mode == replication.ModeStandalone && s.Record.Applied)
}

// findPlanConflict says why submission is refused on all of its sites, or returns "". A step that
// stops or undoes a migration is never refused for its plan: it runs under the running one.
func (s State) findPlanConflict(submission Submission) string {
	if submission.ReplacePlan || submission.Step.Action == ActionPause || submission.Step.getPriority() > 0 {
		return ""
	}
	for _, name := range submission.Sites {
		site := s.Sites[name]
		planned, _ := submission.Plan.GetSite(name) // checkStructure found it.
		if site.isIdle() || site.namesOtherClusters(planned) {
			continue
		}
		running := plan.SitePlan{Site: site.Site, Settings: site.Settings}
		if failed := checkPlanIsRunning(running, plan.SitePlan{Site: planned, Settings: submission.Plan.Settings}); failed != nil {
			return failed.reason + "; nothing changed; next: repeat the command with the running plan, or with --replace-plan"
		}
	}
	return ""
}

func checkPlanIsRunning(running, given plan.SitePlan) *refusal {
	differences := running.ListDifferences(given)
	if len(differences) == 0 {
		return nil
	}
	return refusePermanently("use the running plan, or replace it with cutover resume --replace-plan",
		"this plan would change the running plan of site %s (%s)", running.Name, formatList(differences))
}

// ConvertReleasedSubmission gives a submission that v0.1.0 logged the meaning that it had then.
func ConvertReleasedSubmission(submission *Submission) {
	submission.ReplacePlan = true
	if submission.Plan != nil {
		submission.Plan.Settings = submission.Plan.OmitZeros()
	}
}
