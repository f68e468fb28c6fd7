package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Rollout says how a run spreads over its sites. It changes only the leader's decisions, never the effect of a log
// entry, so a replica of v0.2.0 may ignore it: that replica runs the queued sites one at a time. See journal/fleet.md.
type Rollout struct {
	// WaveSizes holds the site count of each leading wave. The other sites form the last wave. The first wave is the
	// canary.
	WaveSizes []int `json:"wave_sizes"`
	// Concurrency bounds the sites that run at once.
	Concurrency int `json:"concurrency"`
	// SkipsUnreachable lets the run continue past a site of which no node answers, unless that site is a canary.
	SkipsUnreachable bool `json:"skips_unreachable,omitempty"`
}

// maxWaveCount bounds WaveSizes, which every site's operation stores.
const maxWaveCount = 32

// Validate checks the ranges of r's fields.
func (r Rollout) Validate() error {
	switch {
	case r.Concurrency < 1:
		return fmt.Errorf("concurrency is %d, expected at least 1", r.Concurrency)
	case len(r.WaveSizes) == 0 || len(r.WaveSizes) > maxWaveCount:
		return fmt.Errorf("waves has %d sizes, expected 1 to %d", len(r.WaveSizes), maxWaveCount)
	case slices.Min(r.WaveSizes) < 1:
		return fmt.Errorf("waves has the size %d, expected at least 1", slices.Min(r.WaveSizes))
	}
	return nil
}

func (s Submission) validateRollout() error {
	switch {
	case s.Rollout == nil:
		return nil
	case s.Step.Action != ActionRun:
		return errors.New(string(s.Step.Action) + " takes no rollout")
	}
	return s.Rollout.Validate()
}

// String returns r as it is written on the command line.
func (r Rollout) String() string {
	sizes := make([]string, len(r.WaveSizes))
	for index, size := range r.WaveSizes {
		sizes[index] = strconv.Itoa(size)
	}
	text := fmt.Sprintf("--waves %s --concurrency %d", strings.Join(sizes, ","), r.Concurrency)
	if r.SkipsUnreachable {
		text += " --skip-unreachable"
	}
	return text
}

// GetWave returns the wave of the site at siteIndex, counted from 1, and the index of that wave's first site.
func (r Rollout) GetWave(siteIndex int) (wave, firstIndex int) {
	for index, size := range r.WaveSizes {
		if siteIndex-firstIndex < size {
			return index + 1, firstIndex
		}
		firstIndex += size
	}
	return len(r.WaveSizes) + 1, firstIndex
}

// MaySkip reports whether the run continues past an unreachable site in wave. A canary that was skipped would prove
// nothing.
func (r Rollout) MaySkip(wave int) bool { return r.SkipsUnreachable && wave > 1 }

// Cause says why a site refused an operation without starting it.
type Cause string

// The causes.
const (
	// CauseUnreachable means that no node of the site answered. The later sites continue.
	CauseUnreachable Cause = "unreachable"
	// CauseHalted means that an earlier site did not finish.
	CauseHalted Cause = "halted"
)

// joinRollout gives the new operation of the site at index its position in submission.
func (o *Operation) joinRollout(submission Submission, index int) {
	if index > 1 {
		o.EarlierSites = submission.Sites[:index-1]
	}
	if submission.Rollout != nil {
		wave, firstIndex := submission.Rollout.GetWave(index)
		o.Rollout, o.Wave, o.WaveSites = submission.Rollout, wave, submission.Sites[firstIndex:index]
	}
}

// findRolloutConflict says why submission is refused on all of its sites, or returns "". It would follow queued
// operations, which keep their own Rollout.
func (s State) findRolloutConflict(submission Submission) string {
	for _, name := range submission.Sites {
		queued := s.Sites[name].Record.Operation
		if submission.Rollout == nil || queued == nil || queued.PreviousSite == "" || queued.Step != submission.Step {
			continue
		}
		options := "one site at a time"
		if queued.Rollout != nil {
			options = queued.Rollout.String()
		}
		if options != submission.Rollout.String() {
			return fmt.Sprintf(
				"%q is already queued on site %s, with %s; nothing changed; next: repeat the command with those "+
					"options to follow it", queued.Step, name, options)
		}
	}
	return ""
}

// waitForEarlierSites starts a queued operation once every earlier wave has finished, and fewer than Concurrency
// earlier sites have not. A finished site stays finished, so the bound holds although each site decides alone, and on a
// state that may be old.
func (t *tick) waitForEarlierSites() {
	operation := t.next.Operation
	var finished, unfinished []string
	needsRecord := false
	// Any of them may have finished as the follower of another command, without waiting for its own predecessors.
	for _, name := range operation.listPredecessors() {
		site := t.state.Sites[name]
		switch progress, _ := site.FindProgress(operation.ID); {
		case progress.Outcome == OutcomeRunning:
			unfinished = append(unfinished, name)
		case progress.letsRolloutContinue():
			finished = append(finished, name)
			// Recording each outcome at once takes a quadratic number of entries. A rollout does so only before the
			// site's bounded history drops the outcome, and for a skipped site, which findOrderConflict would take for
			// a failed one.
			needsRecord = needsRecord || operation.Rollout == nil || progress.Outcome != OutcomeDone ||
				site.hasLongHistorySince(operation.ID)
		default:
			t.haltAfter(name)
			return
		}
	}
	awaited := slices.Concat(unfinished, t.listFollowedSites())
	mayStart := len(awaited) == 0 || operation.mayRunBeside(unfinished, len(awaited))
	switch {
	case len(awaited) == 0 || mayStart && !t.durable.Paused:
		t.decide(DecisionAdvance, "starting with %d other sites unfinished", len(awaited))
		operation.PreviousSite, operation.EarlierSites, operation.FinishedSites = "", nil, nil
		operation.WaveSites = unfinished
	case needsRecord:
		t.decide(DecisionAdvance, "finished sites: %s", formatList(finished))
		for _, name := range finished {
			operation.removePredecessor(name)
		}
		operation.FinishedSites = slices.Concat(operation.FinishedSites, finished)
	case mayStart:
		t.reportPause()
	default:
		t.reportActivity("waiting for site %s", awaited[0])
	}
}

func (p Progress) letsRolloutContinue() bool {
	return p.Outcome == OutcomeDone || p.Cause == CauseUnreachable
}

func (t *tick) haltAfter(failedSite string) {
	t.decision.Cause = CauseHalted
	t.endOperation(OutcomeRefused, describeHaltedSequence(failedSite))
}

// listFollowedSites returns the sites, other than predecessors, on which the rollout follows an earlier command. That
// command does not count this site, so they count toward Concurrency until they finish, even while they are queued.
func (t *tick) listFollowedSites() (names []string) {
	operation := t.record.Operation
	if operation.Rollout == nil {
		return nil
	}
	for name, site := range t.state.Sites {
		if other := site.Record.Operation; other != nil && slices.Contains(other.Followers, operation.ID) &&
			!slices.Contains(operation.listPredecessors(), name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// confirmStart reports whether the preflight may go on. The start was decided on a state that may have lacked an
// earlier site's failure, and every later tick sees all entries before the start. The first site was never queued.
func (t *tick) confirmStart() bool {
	operation := t.record.Operation
	for _, name := range operation.WaveSites {
		if progress, found := t.state.Sites[name].FindProgress(operation.ID); found &&
			progress.Outcome != OutcomeRunning && !progress.letsRolloutContinue() {
			t.haltAfter(name)
			return false
		}
	}
	if followed := t.listFollowedSites(); len(followed) > 0 && !operation.mayRunBeside(nil, len(followed)) {
		t.reportActivity("waiting for site %s", followed[0])
		return false
	}
	return true
}

// mayRunBeside reports whether o may start beside otherCount sites. They include the predecessors in unfinished, which
// is in their order.
func (o *Operation) mayRunBeside(unfinished []string, otherCount int) bool {
	return o.Rollout != nil && otherCount < o.Rollout.Concurrency &&
		(len(unfinished) == 0 || slices.Contains(o.WaveSites, unfinished[0]))
}

// hasLongHistorySince reports whether more operations have finished after id than can follow one.
func (s SiteState) hasLongHistorySince(id OperationID) bool {
	return len(s.History)-slices.IndexFunc(s.History, func(progress Progress) bool {
		return progress.ID == id
	}) > 1+maxFollowerCount
}

// skipIfUnreachable ends an operation whose preflight has failed, if its Rollout allows that and no node of the site
// answers.
func (t *tick) skipIfUnreachable(failed *refusal) (isSkipped bool) {
	operation := t.record.Operation
	if operation.Rollout == nil || !operation.Rollout.MaySkip(operation.Wave) || !operation.isAtTask(taskPreflight) ||
		failed.permanent || !(Observation{t.source.views, t.target.views}).IsUnreachable() {
		return false
	}
	t.decision.Cause = CauseUnreachable
	t.endOperation(OutcomeRefused,
		fmt.Sprintf("no node of the site answers: %s; nothing changed; next: repeat the command when it answers",
			cmp.Or(t.primary.checkHealth(), failed).reason))
	return true
}

// IsUnreachable reports whether no node of either cluster answers. A node that answers under another identity counts as
// reachable.
func (o Observation) IsUnreachable() bool {
	return !slices.ContainsFunc(slices.Concat(o[RoleSource], o[RoleTarget]), NodeView.isAnswering)
}

// AddRollout adds the wave of the site at siteIndex to the report of a dry run. If the run would skip the site, its
// failures become warnings.
func (r *PreflightReport) AddRollout(rollout Rollout, siteIndex int, observation Observation) {
	wave, _ := rollout.GetWave(siteIndex)
	check := Check{Name: "wave", Severity: SeverityPassed, Message: fmt.Sprintf("the site is in wave %d", wave)}
	if rollout.MaySkip(wave) && observation.IsUnreachable() {
		check.Severity, check.Message, r.Tasks = SeverityWarning,
			check.Message+", and would be skipped because no node answers", nil
		for index := range r.Checks {
			if r.Checks[index].Severity == SeverityFailed {
				r.Checks[index].Severity = SeverityWarning
			}
		}
	}
	r.Checks = append(r.Checks, check)
}
