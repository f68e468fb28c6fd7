package core

import (
	"slices"

	"github.com/zorvanne/cutover/internal/plan"
)

// A step on an idle site needs its own plan in order to judge its gates, and may then be refused. Until it has an
// effect that plan is provisional. See journal/provisional-plans.md.

// IdleState is what a step with another plan has replaced on an idle site.
type IdleState struct {
	Site     plan.Site     `json:"site"`
	Settings plan.Settings `json:"settings"`
	Record   Record        `json:"record"`
	// IsPlanProvisional is true if every step under that plan was refused too.
	IsPlanProvisional bool `json:"is_plan_provisional,omitempty"`
}

func (s SiteState) newIdleState() *IdleState {
	return &IdleState{Site: s.Site, Settings: s.Settings, Record: s.Record, IsPlanProvisional: s.IsPlanProvisional}
}

// hasOtherPlanThan reports whether a submission has changed the plan of stored.
func (s SiteState) hasOtherPlanThan(stored SiteState) bool {
	return s.Record.SourceDropEpoch != stored.Record.SourceDropEpoch ||
		len(stored.getPlan().ListDifferences(s.getPlan())) > 0
}

// NeedsDeferredPlan reports whether Entry.DefersPlan would make the plan of submission provisional on a site.
func (s State) NeedsDeferredPlan(submission Submission) bool {
	next, _ := s.Apply(Entry{Submission: &submission, DefersPlan: true}) // An error leaves s.
	return slices.ContainsFunc(submission.Sites, func(name string) bool { return next.Sites[name].IsPlanProvisional })
}

// isPlanAccepted reports whether no refusal has rejected the site's plan, or still can. Only then may the clusters
// learn of it: a retired node that has stored gateways which do not run may never hear of a correction.
func (s SiteState) isPlanAccepted() bool {
	running := s.Record.Operation
	return !s.IsPlanProvisional && (s.Replaced == nil || running != nil && running.HasEffect)
}

// confirmProvisionalPlan follows a decision about running, which may be nil.
func (s *SiteState) confirmProvisionalPlan(running *Operation, outcome Outcome) {
	if !s.IsPlanProvisional || running == nil {
		return
	}
	// A stopping step without Replaced may run under the plan of a step that it has interrupted.
	isDone := outcome == OutcomeDone && (s.Replaced != nil || !running.Step.isStopping())
	if isDone || s.Record.Operation != nil && s.Record.Operation.HasEffect {
		s.IsPlanProvisional, s.Replaced = false, nil
	}
}

// undoRefusedStep restores site.Replaced, under its own name if the step renamed the site.
func (s State) undoRefusedStep(site SiteState, hasRestarted bool) (State, SiteState) {
	restored := site
	restored.restoreIdleState(hasRestarted)
	if restored.Site.Name == site.Site.Name {
		return s, restored
	}
	if earlier := s.Sites[restored.Site.Name]; earlier.IsInactive {
		earlier.Site, earlier.Settings, earlier.Record, earlier.Paused, earlier.IsInactive = restored.Site,
			restored.Settings, restored.Record, site.Paused, false
		earlier.IsPlanProvisional = restored.IsPlanProvisional
		site.Record, site.Paused, site.IsInactive = site.Record.newSuccessor(), false, true
		s = s.replaceSite(earlier)
	}
	return s, site
}

// restoreIdleState follows the refusal of the step that replaced s.Replaced.
func (s *SiteState) restoreIdleState(hasRestarted bool) {
	current, restored := s.Record, s.Replaced.Record
	earlier := s.Replaced.Site
	if s.IsPlanProvisional && earlier.Name == s.Site.Name && earlier.HasSameClusters(s.Site) {
		// What was decided meanwhile holds under either plan.
		s.Record.SourceDropEpoch = restored.SourceDropEpoch
		s.Record.MayLackPlan = current.MayLackPlan || restored.MayLackPlan
		s.Site, s.Settings, s.IsPlanProvisional = earlier, s.Replaced.Settings, s.Replaced.IsPlanProvisional
		return
	}
	if current.Transition.To.Epoch > restored.Transition.To.Epoch {
		return // The earlier plan may lack the primary of that epoch.
	}
	// A reconciliation under the refused plan has raised both on the clusters.
	restored.Generation, restored.StepSerial = max(restored.Generation, current.Generation),
		max(restored.StepSerial, current.StepSerial)
	if isRetired := restored.Transition.To.Primary == s.Replaced.Site.Target.Name; hasRestarted && !isRetired {
		restored.IsUnverified, restored.IsResumed = true, false
	}
	s.Site, s.Settings, s.Record = s.Replaced.Site, s.Replaced.Settings, restored
	s.IsPlanProvisional = s.Replaced.IsPlanProvisional
}
