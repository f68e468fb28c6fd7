package core

import "cmp"

// submitByEarlierRules gives a submission the effect that it has on a replica of feature version 2. It must not change,
// or a log would replay to another state. index is that of the site in submission, and conflict that of findPlanConflict.
func (s *SiteState) submitByEarlierRules(submission Submission, index int, conflict string) {
	planned, _ := submission.Plan.GetSite(submission.Sites[index]) // checkStructure found it.
	switch isOther := s.namesOtherClusters(planned); {
	case conflict != "" && s.Site.Name != "":
	case isOther && !s.isIdle():
		conflict = s.describeMigrationConflict()
	case isOther:
		s.Record, s.Paused = Record{}, false
		fallthrough
	case submission.ReplacePlan || s.isIdle():
		s.Site, s.Settings = planned, submission.Plan.ApplyDefaults()
	}
	if running := s.Record.Operation; running != nil && submission.Step.Action == ActionRetire {
		// An older replica compares the steps without this field.
		submission.Step.AbandonsSource = running.Step.AbandonsSource
	}
	if reason := cmp.Or(conflict, s.checkStep(submission.Step)); reason != "" {
		s.appendHistory(submission.ID, submission.Step, OutcomeRefused, reason)
		return
	}
	s.startStep(submission, index)
}

// ConvertReleasedSubmission gives a submission that v0.1.0 logged the meaning that it had then.
func ConvertReleasedSubmission(submission *Submission) {
	submission.ReplacePlan = true
	if submission.Plan != nil {
		submission.Plan.Settings = submission.Plan.OmitZeros()
	}
}
