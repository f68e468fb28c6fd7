package core

import (
	"fmt"
	"testing"
	"time"
)

// startEarlierLog replaces the log by an empty one of the earlier rules.
func (s *simulation) startEarlierLog() {
	s.eraseLog()
	s.state.HasEarlierRules = true
}

func (s *simulation) upgradeLog() {
	s.restoreLog(s.state)
	s.runFor(time.Second)
	s.state.HasEarlierRules = false
	s.runFor(time.Second)
}

// submitAt applies action as a leader whose clock is ahead by clockOffset would log it.
func (s *simulation) submitAt(action Action, clockOffset time.Duration) {
	s.submissionCount++
	submission := Submission{ID: OperationID(fmt.Sprint("operation-", s.submissionCount)), Plan: s.plan, Sites: []string{s.Name}, Step: Step{Action: action}}
	s.state, _ = s.state.Apply(Entry{Origin: Origin{Time: s.now.Add(clockOffset)}, Submission: &submission})
	s.runFor(time.Second)
}

func TestResumeUnderTheEarlierRulesEndsTheClustersPause(t *testing.T) {
	for _, action := range []Action{ActionResume, ActionVerify} {
		s := newSimulation(t, 1)
		s.runSteps("seed")
		s.submitAt(ActionPause, 0)
		s.startEarlierLog()
		s.submitAt(action, 0)
		s.upgradeLog()
		if actual, expected := s.state.Sites[s.Name].Paused, action != ActionResume; actual != expected {
			t.Errorf("after %s and an upgrade, paused=%t, expected %t", action, actual, expected)
		}
	}
}

func TestResumeInAnEarlierBackupKeepsALaterPause(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, time.Hour} {
		s := newSimulation(t, 1)
		s.startEarlierLog()
		s.submitAt(ActionResume, clockOffset)
		backup := s.state
		s.state.HasEarlierRules = false
		s.runSteps("seed")
		s.submitAt(ActionPause, 0)
		s.state = backup
		s.upgradeLog()
		if !s.state.Sites[s.Name].Paused {
			t.Errorf("a resume in a backup, from a clock that was %s ahead, has ended a later pause", clockOffset)
		}
	}
}
