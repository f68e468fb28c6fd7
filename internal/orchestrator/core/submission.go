package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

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
	// Sites names the sites to run Step on, one after another unless Rollout is set.
	Sites   []string `json:"sites"`
	Step    Step     `json:"step"`
	Rollout *Rollout `json:"rollout,omitempty"`
	// ReplacePlan lets Plan replace a running plan that differs from it.
	ReplacePlan bool `json:"replace_plan,omitempty"`
	// SitesWithoutSource names the sites of Plan whose source RestoreSources has added. Only the leader sets it.
	SitesWithoutSource []string `json:"sites_without_source,omitempty"`
	// RestoredSites is the result of ListRestoredSites. Only the leader sets it, and it needs log format 4.
	RestoredSites []string `json:"restored_sites,omitempty"`
}

// maxArgumentBytes bounds a step's argument, which the history, the audit log and every status repeat. It holds 2,000
// IPv4 addresses.
const maxArgumentBytes = 32 << 10

// Validate checks everything about s that does not depend on the state, before s enters the log.
func (s Submission) Validate() error {
	if err := s.checkStructure(); err != nil {
		return err
	}
	if err := s.Plan.Validate(); err != nil {
		return fmt.Errorf("plan: %w", err)
	}
	if s.Step.AbandonsSource && s.Step.Action != ActionRetire {
		return fmt.Errorf("%s takes no abandons_source", s.Step.Action)
	}
	if s.Step.AbandonedEtcdHosts != "" {
		return errors.New("abandoned_etcd_hosts no longer exists, because a retired node forwards its clients")
	}
	if size := len(s.Step.Primary); size > maxArgumentBytes {
		return fmt.Errorf("primary has %d bytes; the limit is %d", size, maxArgumentBytes)
	}
	if err := cmp.Or(s.Step.ValidateStatements(), s.validateRollout()); err != nil {
		return err
	}
	if s.Step.Group == plan.AllGroups {
		return nil
	}
	return kv.ValidateGroupName(s.Step.Group)
}

// ValidateStatements checks Destroyed and LongestTTL.
func (s Step) ValidateStatements() error {
	switch {
	case s.Primary == "" && (s.Destroyed != "" || s.LongestTTL != 0):
		return errors.New("destroyed and longest_ttl require a primary")
	case len(s.Destroyed) > maxArgumentBytes:
		return fmt.Errorf("destroyed has %d bytes; the limit is %d", len(s.Destroyed), maxArgumentBytes)
	case s.Destroyed != "" && s.Destroyed == s.Primary:
		return fmt.Errorf("cluster %q cannot be both the primary and destroyed", s.Primary)
	case s.LongestTTL < 0:
		return fmt.Errorf("longest_ttl is %s, expected a positive duration", s.LongestTTL)
	}
	return nil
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
	switch {
	case !s.isImmediate() && len(listTasks(s, nil, plan.Settings{})) == 0 && !needsGroup:
		return fmt.Errorf("unknown action %q", s.Action)
	case needsGroup && s.Group == "":
		return fmt.Errorf("%s requires a group, or %q", s.Action, plan.AllGroups)
	case !needsGroup && s.Group != "":
		return fmt.Errorf("%s takes no group", s.Action)
	case s.Action == ActionRecover && (s.Primary == "") == (s.Discard == RevisionRange{}):
		return fmt.Errorf("%s requires either a primary or revisions to discard", s.Action)
	case s.Action != ActionRecover && (s.Primary != "" || s.Discard != RevisionRange{}):
		return fmt.Errorf("%s takes no primary and no revisions to discard", s.Action)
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

// isStopping reports whether the step holds or undoes a migration. Such a step must not wait for the right plan file.
func (s Step) isStopping() bool { return s.Action == ActionPause || s.getPriority() > 0 }

// isImmediate reports whether the step has no tasks.
func (s Step) isImmediate() bool { return s.Action == ActionPause || s.Action == ActionResume }

func (s State) applySubmission(entry Entry) (State, error) {
	submission := *entry.Submission
	if err := submission.checkStructure(); err != nil {
		return s, err
	}
	s, submission = s.resolveRenamedSites(submission)
	conflict := cmp.Or(s.findPlanConflict(submission), s.findOrderConflict(submission))
	for index, name := range submission.Sites {
		if _, found := s.Sites[name].FindProgress(submission.ID); found {
			continue
		}
		before := s.Sites[name]
		var site SiteState
		s, site = s.submit(submission, index, cmp.Or(conflict, entry.Refusals[name]), entry.DefersPlan)
		progress, _ := site.FindProgress(submission.ID) // submit records it.
		changesOnlyHistory := progress.Outcome == OutcomeRefused
		if changesOnlyHistory && conflict != "" && index > 0 {
			site.History[len(site.History)-1].Cause = CauseHalted // submit has appended it to a copy.
		}
		if changesOnlyHistory && submission.Step.Action != ActionPause {
			conflict = cmp.Or(conflict, describeHaltedSequence(name))
		}
		site.appendAudit(entry.Origin, submission.Step.String(), progress.Outcome, progress.Message)
		// A script that repeats a refused step, a pause or a resume must not hold up a recovery or another step.
		switch {
		case changesOnlyHistory:
			s = s.storeSite(site)
		case submission.Step.isImmediate() && site.differsOnlyInPause(before):
			if site.repeatsImmediateStep(before) {
				site.Record = before.Record
			} else {
				site.Version, site.ImmediateStepCount = site.Version+1, site.ImmediateStepCount+1
			}
			s = s.storeSite(site)
		default:
			s = s.replaceSite(site)
		}
	}
	return s, nil
}

// differsOnlyInPause reports whether the pause or resume that followed before has kept the plan and the rest of the
// record.
func (s SiteState) differsOnlyInPause(before SiteState) bool {
	before.Record.StepSerial, before.Record.IsResumed = s.Record.StepSerial, s.Record.IsResumed
	return s.Record == before.Record && s.IsInactive == before.IsInactive && s.Replaced == before.Replaced &&
		s.IsPlanProvisional == before.IsPlanProvisional && len(before.getPlan().ListDifferences(s.getPlan())) == 0
}

// repeatsImmediateStep reports whether the pause or resume that followed before is the same as the one that made
// before.Version.
func (s SiteState) repeatsImmediateStep(before SiteState) bool {
	return before.ImmediateStepCount > 0 && s.Paused == before.Paused && s.Record.IsResumed == before.Record.IsResumed
}

func describeHaltedSequence(site string) string {
	return fmt.Sprintf("site %s did not finish, so this site was not started; next: cutover status", site)
}

// submit returns the site at index after submission, and s without any site that it replaces.
// If reason is not empty, or another check fails, only the site's history changes.
func (s State) submit(submission Submission, index int, reason string, defersPlan bool) (State, SiteState) {
	planned, _ := submission.Plan.GetSite(submission.Sites[index]) // checkStructure found it.
	stored := s.getStoredSite(submission, planned)
	next, site := s, stored
	takesPlan, conflict := stored.checkPlan(submission, planned)
	if takesPlan {
		site.storePlan(submission, planned)
		next, conflict = s.replaceRenamedSites(&site, submission.ReplacePlan)
		if conflict != "" && !stored.IsInactive && submission.Step.isStopping() && !submission.ReplacePlan &&
			stored.hasOtherEndpoints(planned) {
			next, site, conflict = s, stored, ""
		}
	}
	reason = cmp.Or(reason, conflict, site.checkStep(submission.Step))
	if reason != "" {
		stored.appendHistory(Progress{
			ID: submission.ID, Step: submission.Step, Outcome: OutcomeRefused, Message: reason,
		})
		return s, stored
	}
	mayBeRefused := stored.isIdle() && !submission.Step.isImmediate()
	switch running := stored.Record.Operation; {
	case mayBeRefused && defersPlan && stored.IsInactive:
		site.IsPlanProvisional, site.Replaced = true, nil
	case mayBeRefused && defersPlan && site.hasOtherPlanThan(stored):
		site.IsPlanProvisional, site.Replaced = true, stored.newIdleState()
	case mayBeRefused && stored.Record.Transition.To.Epoch > 0 && stored.hasOtherEndpoints(site.Site):
		site.Replaced = stored.newIdleState()
	case running != nil && submission.Step.isImmediate() && !takesPlan:
		// The running step continues, and may still be refused.
	case running == nil || !running.Step.isSameAs(submission.Step):
		site.Replaced = nil
		if takesPlan && !mayBeRefused || submission.Step.Action == ActionResume {
			site.IsPlanProvisional = false
		}
	}
	for _, name := range s.ListActiveSites() {
		switch renamed := s.Sites[name]; {
		case !next.Sites[name].IsInactive:
		case !renamed.isIdle():
			site.IsPlanProvisional = false // No refusal undoes the rename of a migrating site.
		case renamed.Record.Transition.To.Epoch > 0 && stored.IsInactive && !submission.Step.isImmediate():
			site.Replaced = renamed.newIdleState()
		}
	}
	site.Record.MayLackPlan = site.Record.MayLackPlan && submission.Step.isStopping()
	site.countStep(submission.Step, site.Settings.AsyncReverseMirror != stored.Settings.AsyncReverseMirror)
	site.startStep(submission, index)
	if differences := stored.getPlan().ListDifferences(site.getPlan()); submission.Step.isImmediate() &&
		len(differences) > 0 {
		result := &site.History[len(site.History)-1] // startStep has appended it to a copy.
		result.Message = fmt.Sprintf("replaced the plan (%s); %s", formatList(differences), result.Message)
	}
	if !submission.Step.isImmediate() {
		operation := *site.Record.Operation
		if operation.ID == submission.ID {
			operation.joinRollout(submission, index)
		}
		operation.Changes = cmp.Or(operation.Changes, site.describeChanges(stored))
		site.Record.Operation = &operation
	}
	if submission.ReplacePlan {
		next = next.interruptOmittedSites(submission.Plan, planned.Name)
	}
	return next, site
}

// describeChanges says what the submission of the running operation has changed since before, or returns "".
func (s SiteState) describeChanges(before SiteState) string {
	var changes []string
	if running := before.Record.Operation; running != nil && running.ID != s.Record.Operation.ID {
		changes = append(changes, fmt.Sprintf("%q was interrupted", running.Step))
	}
	if !before.isIdle() && len(before.getPlan().ListDifferences(s.getPlan())) > 0 {
		changes = append(changes, "the running plan was replaced")
	}
	return strings.Join(changes, " and ")
}

// checkStep says why the site cannot take step now, or returns "".
func (s SiteState) checkStep(step Step) string {
	switch running := s.Record.Operation; {
	case step.isImmediate() || running != nil && running.Step.isSameAs(step):
	case running != nil && step.getPriority() <= running.Step.getPriority():
		return describeRunningStep(running.Step)
	case s.Paused && step.isForward():
		return "the site is paused; next: cutover resume"
	}
	return ""
}

func describeRunningStep(step Step) string {
	return fmt.Sprintf("%q is still running; next: %s", step, commandStatus)
}

// startStep follows checkStep. index is that of the site in submission.
func (s *SiteState) startStep(submission Submission, index int) {
	switch id, step, running := submission.ID, submission.Step, s.Record.Operation; {
	case step.isImmediate():
		s.appendHistory(Progress{
			ID: id, Step: step, Outcome: OutcomeDone, Message: s.setPaused(step.Action == ActionPause),
		})
	case running != nil && running.Step.isSameAs(step):
		followed := *running
		kept := running.Followers[max(0, len(running.Followers)+1-maxFollowerCount):]
		followed.Followers = append(slices.Clip(kept), id)
		s.Record.Operation = &followed
	default:
		s.endOperation(Progress{
			Outcome: OutcomeInterrupted, Message: fmt.Sprintf("%q took over; next: cutover status", step),
		})
		s.Record.Operation = &Operation{ID: id, Step: step, Tasks: listTasks(step, s.Site.ListGroups(), s.Settings)}
		if index > 0 {
			s.Record.Operation.PreviousSite = submission.Sites[index-1]
		}
	}
}

func (s *SiteState) setPaused(paused bool) string {
	wasPaused := s.Paused
	s.Paused = paused
	switch {
	case paused && wasPaused:
		return "already paused; next: cutover resume"
	case paused:
		return "paused: no client is admitted and nothing is promoted or retired; mirroring, rollback and recovery " +
			"continue; next: cutover resume"
	case wasPaused:
		return "resumed"
	}
	return "already running: the site was not paused"
}
