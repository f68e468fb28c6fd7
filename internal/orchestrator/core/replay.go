package core

import "cmp"

// This file replays entries that earlier releases have stored. No leader writes their formats any more.
// Their effects must not change, or a log would replay to another state.

// ApplyFormat2 is Apply for a log that has no entry of format 3 yet.
func (s State) ApplyFormat2(entry Entry) (next State, err error) {
	if entry.Submission != nil {
		next, err = s.applyFormat2Submission(*entry.Submission, entry.Origin)
	} else {
		next, err = s.Apply(entry)
	}
	for name, site := range next.Sites {
		if site.FormerClusters != nil {
			site.FormerClusters = nil // Only entry has added one, so next.Sites is a new map.
			next.Sites[name] = site
		}
	}
	return next, err
}

func (s State) applyFormat2Submission(submission Submission, origin Origin) (State, error) {
	if err := submission.checkStructure(); err != nil {
		return s, err
	}
	conflict := s.findPlanConflict(submission)
	for index, name := range submission.Sites {
		site := s.Sites[name]
		if _, found := site.FindProgress(submission.ID); found {
			continue
		}
		site.submitFormat2(submission, index, conflict)
		progress, _ := site.FindProgress(submission.ID) // submitFormat2 records it.
		site.appendAudit(origin, submission.Step.String(), progress.Outcome, progress.Message)
		s = s.replaceSite(site)
	}
	return s, nil
}

// submitFormat2 applies submission to its site at index. conflict is the result of findPlanConflict.
func (s *SiteState) submitFormat2(submission Submission, index int, conflict string) {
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
		// Format 2 compares the steps without this field.
		submission.Step.AbandonsSource = running.Step.AbandonsSource
	}
	if reason := cmp.Or(conflict, s.checkStep(submission.Step)); reason != "" {
		s.appendHistory(Progress{ID: submission.ID, Step: submission.Step, Outcome: OutcomeRefused, Message: reason})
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
