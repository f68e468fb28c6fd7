package core

import (
	"cmp"
	"time"
)

// PreviewSubmission says whether each site would accept submission now, and what its tasks would do.
// It judges the gates up to the first task with an effect, and calls no hook. observations holds each site by name.
func (s State) PreviewSubmission(
	now time.Time, submission Submission, observations map[string]Observation,
) ([]PreflightReport, error) {
	reviewed := map[string]Observation{}
	for _, site := range s.ListSitesToReview(submission) {
		reviewed[site.Name] = observations[site.Name]
	}
	next, err := s.Apply(Entry{Submission: &submission, Refusals: s.ReviewSubmission(now, submission, reviewed)})
	if err != nil {
		return nil, err
	}
	var reports []PreflightReport
	for _, name := range submission.Sites {
		site := next.Sites[next.GetOperationSite(name, submission.ID)]
		reports = append(reports, next.previewSite(now, site, submission.ID, observations[name]))
		reports[len(reports)-1].Site = name
	}
	return reports, nil
}

func (s State) previewSite(
	now time.Time, site SiteState, id OperationID, observation Observation,
) (report PreflightReport) {
	progress, _ := site.FindProgress(id)
	check := Check{Name: "step", Severity: SeverityPassed, Message: progress.Step.String() + " would be accepted"}
	refusal := ""
	switch operation := site.Record.Operation; {
	case progress.Outcome == OutcomeRefused:
		refusal = progress.Message
	case progress.Outcome != OutcomeRunning:
	case operation.ID != id:
		check.Message = progress.Step.String() + " is running, and the command would follow it"
	default:
		if operation.Changes != "" {
			report.Checks = []Check{
				{Name: "step", Severity: SeverityWarning, Message: "it would report: " + operation.Changes},
			}
		}
		refusal = s.findFirstRefusal(now, site, observation, true)
		observed := newObservedSite(site.Site, site.Settings, site.Record, observation)
		report.Tasks = observed.describeTasks(operation.Tasks)
	}
	if refusal != "" {
		check.Severity = SeverityFailed
	}
	check.Message = cmp.Or(refusal, check.Message)
	report.Checks = append(report.Checks, check)
	return report
}
