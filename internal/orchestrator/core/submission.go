package core

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/kv"
)

const (
	maxOperationIDBytes = 64
	// maxFollowerCount bounds the later submissions that share a running operation.
	maxFollowerCount = 32
)

// Submission asks for one step. Submitting the same ID again has no further effect.
type Submission struct {
	ID   OperationID `json:"id"`
	Plan *plan.Plan  `json:"plan"`
	// Sites names the sites to run Step on, one after another.
	Sites []string `json:"sites"`
	Step  Step     `json:"step"`
	// ReplacePlan lets Plan replace a running plan that differs from it.
	ReplacePlan bool `json:"replace_plan,omitempty"`
}

// Validate checks everything about s that does not depend on the state, before s enters the log.
func (s Submission) Validate() error {
	if err := s.checkStructure(); err != nil {
		return err
	}
	if err := s.Plan.Validate(); err != nil {
		return fmt.Errorf("plan: %w", err)
	}
	if s.Step.Group == plan.AllGroups {
		return nil
	}
	return kv.ValidateGroupName(s.Step.Group)
}

// checkStructure is the part of Validate that applies to a logged submission.
// It must not become stricter, or a log would replay to another state.
func (s Submission) checkStructure() error {
	if s.ID == "" || len(s.ID) > maxOperationIDBytes {
		return fmt.Errorf("id must have 1 to %d bytes", maxOperationIDBytes)
	}
	if s.Plan == nil || len(s.Sites) == 0 {
		return errors.New("plan and sites are required")
	}
	for index, name := range s.Sites {
		if name == "" || slices.Contains(s.Sites[:index], name) {
			return fmt.Errorf("sites has an empty or repeated name %q", name)
		}
		if _, err := s.Plan.GetSite(name); err != nil {
			return err
		}
	}
	return s.Step.validate()
}

func (s Step) validate() error {
	needsGroup := s.Action == ActionMove || s.Action == ActionRollback
	isImmediate := s.Action == ActionPause || s.Action == ActionResume
	switch {
	case !isImmediate && len(listTasks(s, nil, plan.Settings{})) == 0 && !needsGroup:
		return fmt.Errorf("unknown action %q", s.Action)
	case needsGroup && s.Group == "":
		return fmt.Errorf("%s requires a group, or %q", s.Action, plan.AllGroups)
	case !needsGroup && s.Group != "":
		return fmt.Errorf("%s takes no group", s.Action)
	case s.Action == ActionRecover && (s.Primary == "") == (s.Discard == RevisionRange{}):
		return fmt.Errorf("%s requires either a primary or revisions to discard", s.Action)
	case s.Action != ActionRecover && (s.Primary != "" || s.Discard != RevisionRange{}):
		return fmt.Errorf("%s takes no primary and no revisions to discard", s.Action)
	case s.AbandonedEtcdHosts != "" && s.Action != ActionRetire:
		return fmt.Errorf("%s takes no abandoned_etcd_hosts", s.Action)
	case s.Retire && s.Action != ActionRun:
		return fmt.Errorf("%s takes no retire option", s.Action)
	}
	return nil
}

// isForward reports whether the step moves clients or authority toward the target.
func (s Step) isForward() bool {
	return slices.Contains([]Action{ActionMove, ActionPromote, ActionRetire, ActionRun}, s.Action)
}

// getPriority ranks steps: a submission interrupts a running step of lower priority.
func (s Step) getPriority() int {
	switch {
	case s.Action == ActionRecover:
		return 4
	case s.Action == ActionCancel:
		return 3
	case s.Action == ActionRollback && s.Group == plan.AllGroups:
		return 2
	case s.Action == ActionRollback:
		return 1
	}
	return 0
}

func (s State) applySubmission(submission Submission, origin Origin) (State, error) {
	if err := submission.checkStructure(); err != nil {
		return s, err
	}
	previousSite, conflict := "", s.findPlanConflict(submission)
	for _, name := range submission.Sites {
		site := s.Sites[name]
		if _, found := site.FindProgress(submission.ID); !found {
			planned, _ := submission.Plan.GetSite(name) // Validate found it.
			switch {
			case conflict == "":
				site.submit(submission, planned, previousSite)
			case site.Site.Name == "":
				site.replacePlan(submission, planned)
				fallthrough
			default:
				site.appendHistory(submission.ID, submission.Step, OutcomeRefused, conflict)
			}
			progress, _ := site.FindProgress(submission.ID) // submit recorded it.
			site.appendAudit(origin, submission.Step.String(), progress.Outcome, progress.Message)
			s = s.replaceSite(site)
		}
		previousSite = name
	}
	return s, nil
}

func (s *SiteState) submit(submission Submission, planned plan.Site, previousSite string) {
	id, step, running := submission.ID, submission.Step, s.Record.Operation
	if conflict := s.replacePlan(submission, planned); conflict != "" {
		s.appendHistory(id, step, OutcomeRefused, conflict)
		return
	}
	switch {
	case step.Action == ActionPause || step.Action == ActionResume:
		s.appendHistory(id, step, OutcomeDone, s.setPaused(step.Action == ActionPause))
	case running != nil && running.Step == step:
		followed := *running
		kept := running.Followers[max(0, len(running.Followers)+1-maxFollowerCount):]
		followed.Followers = append(slices.Clip(kept), id)
		s.Record.Operation = &followed
	case running != nil && step.getPriority() <= running.Step.getPriority():
		s.appendHistory(id, step, OutcomeRefused, fmt.Sprintf("%q is still running; next: cutover status --watch", running.Step))
	case s.Paused && step.isForward():
		s.appendHistory(id, step, OutcomeRefused, "the site is paused; next: cutover resume")
	default:
		s.endOperation(OutcomeInterrupted, fmt.Sprintf("%q took over; next: cutover status", step))
		s.Record.Operation = &Operation{ID: id, Step: step, PreviousSite: previousSite, Tasks: listTasks(step, s.Site.ListGroups(), s.Settings)}
	}
}

func (s *SiteState) setPaused(paused bool) string {
	wasPaused := s.Paused
	s.Paused = paused
	switch {
	case paused && wasPaused:
		return "already paused; next: cutover resume"
	case paused:
		return "paused: no client is admitted and nothing is promoted or retired; mirroring, rollback and recovery continue; next: cutover resume"
	case wasPaused:
		return "resumed"
	}
	return "already running: the site was not paused"
}

// getPrimaryCluster returns the one of site's clusters whose role the decided primary has.
func (s SiteState) getPrimaryCluster(site plan.Site) plan.Cluster {
	if s.Record.Transition.To.Primary == s.Site.Target.Name {
		return site.Target
	}
	return site.Source
}

// namesOtherClusters reports whether planned describes another migration than the stored one.
func (s SiteState) namesOtherClusters(planned plan.Site) bool {
	stored := s.getPrimaryCluster(s.Site).Endpoints
	return planned.Source.Name != s.Site.Source.Name || planned.Target.Name != s.Site.Target.Name ||
		!slices.ContainsFunc(s.getPrimaryCluster(planned).Endpoints, func(address string) bool { return slices.Contains(stored, address) })
}

// replacePlan stores the submitted site and settings unless a running plan stays, or returns why it cannot.
// A site with other clusters is a new migration, whose state is adopted afresh.
func (s *SiteState) replacePlan(submission Submission, planned plan.Site) (conflict string) {
	if s.namesOtherClusters(planned) {
		if !s.isIdle() {
			return fmt.Sprintf("site %s is migrating from %s to %s with its primary at %v, and this plan names other clusters; "+
				"next: cutover retire or cutover cancel, with the earlier plan", s.Site.Name, s.Site.Source.Name, s.Site.Target.Name, s.getPrimaryCluster(s.Site).Endpoints)
		}
		s.Record, s.Paused = Record{}, false
	}
	if submission.ReplacePlan || s.isIdle() {
		s.Site, s.Settings = planned, submission.Plan.ApplyDefaults()
	}
	return ""
}
