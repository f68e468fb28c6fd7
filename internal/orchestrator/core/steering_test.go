package core

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestCanaryWhoseClientsVanishIsMovedBack(t *testing.T) {
	for _, test := range []struct {
		name           string
		remainingCount int64
		limit          *float64
		expected       Outcome
	}{
		{"all vanish", 0, nil, OutcomeInterrupted},
		{"half vanish", 10, nil, OutcomeDone},
		{"the gate is off", 0, new(1.0), OutcomeDone},
		{"the gate is strict", 19, new(0.0), OutcomeInterrupted},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSimulation(t, 1)
			s.plan.Sites[0].Groups, s.plan.Gates.MaxClientLoss = []string{"routing", "billing"}, test.limit
			id := s.submitStep("run")
			s.runUntil("the bake begins", func() bool { return s.getRecord().Operation.isAtTask(taskBake) })
			s.groupSizes["routing"] = test.remainingCount
			s.replaceLeader()
			if test.expected == OutcomeDone {
				s.expectOutcome(id, OutcomeDone)
				return
			}
			s.expectOutcome(id, OutcomeInterrupted,
				fmt.Sprintf(`group "routing"'s responsive clients fell from 20 to %d`, test.remainingCount))
			s.expectHome("routing", "old")
			s.expectHome("billing", "old")
		})
	}
}

func TestShortLivedClientsFailNoBake(t *testing.T) {
	s := newSimulation(t, 1)
	s.groupSizes["billing"] = 0
	id := s.submitStep("run")
	s.runUntil("the verification begins", func() bool { return s.getRecord().Operation.isAtTask(taskVerify) })
	s.groupSizes["billing"] = 5
	s.runUntil("the bake begins", func() bool { return s.getRecord().Operation.isAtTask(taskBake) })
	s.groupSizes["billing"] = 0
	s.expectOutcome(id, OutcomeDone)
}

func newHookSimulation(t *testing.T, failingTask TaskKind) *simulation {
	s := newSimulation(t, 1)
	s.plan.Hooks = []plan.Hook{{Name: "check", URL: "http://hook.invalid"}}
	s.answerHook = func(call *HookCall) error {
		if call.Task == failingTask {
			return errors.New("status 503")
		}
		return nil
	}
	return s
}

func TestFailingHookStopsItsTaskAndNoRollback(t *testing.T) {
	for task, expectedTransitions := range map[TaskKind]string{
		taskSeed: "", taskMove: "attach", taskBake: "attach", taskPromote: "attach", taskRetire: "attach promote",
	} {
		t.Run(string(task), func(t *testing.T) {
			s := newHookSimulation(t, task)
			progress := s.waitForOutcome(s.Name, s.submitStep("run --retire"))
			if progress.Outcome == OutcomeDone ||
				!strings.Contains(progress.Message, `hook "check" fails: status 503`) {
				t.Fatalf("the run ended as %+v", progress)
			}
			if transitions := strings.Join(s.listTransitions(), " "); transitions != expectedTransitions {
				t.Errorf("the transitions are %q, expected %q", transitions, expectedTransitions)
			}
			if task == taskMove || task == taskBake {
				s.expectHome("billing", "old")
			}
			s.answerHook = func(*HookCall) error { panic("a hook was asked about a rollback") }
			s.runSteps("rollback all")
		})
	}
}

func TestHookIsAskedAboutEachTaskAndAgainAfterAPause(t *testing.T) {
	s := newHookSimulation(t, "")
	s.runSteps("run --retire")
	var asked []string
	for _, command := range s.commands {
		if call := command.Hook; call != nil &&
			(len(asked) == 0 || asked[len(asked)-1] != Task{call.Task, call.Group}.String()) {
			asked = append(asked, Task{call.Task, call.Group}.String())
		}
	}
	if actual := strings.Join(asked,
		", "); actual != "seed, move billing, bake billing, move routing, bake routing, promote, bake, retire" {
		t.Errorf("the hook was asked about %s", actual)
	}

	s = newHookSimulation(t, "")
	s.runSteps("seed")
	id := s.submitStep("promote")
	s.runUntil("the hook is asked", func() bool { return s.commands[len(s.commands)-1].Hook != nil })
	s.runSteps("pause")
	s.runFor(time.Minute)
	s.answerHook = func(*HookCall) error { return errors.New("status 503") }
	s.runSteps("resume")
	s.expectOutcome(id, OutcomeRefused, "status 503")
}

func TestPreviewAcceptsAnOverrideThatFencesTheOtherCluster(t *testing.T) {
	s := newSimulation(t, 1)
	s.runSteps("run --retire")
	s.target.control.Phase, s.target.control.LaterEpoch = replication.PhaseFenced, 0
	s.runFor(10 * time.Second)
	const step = "recover --primary new"
	reports, err := s.state.PreviewSubmission(s.now, s.newSubmission(step), map[string]Observation{s.Name: s.views})
	if err != nil || reports[0].HasFailed() {
		t.Errorf("the preview of %s returned %+v and %v, expected no failure", step, reports, err)
	}
	s.runSteps(step)
}

func TestPreviewAgreesWithEachStepAndChangesNothing(t *testing.T) {
	s := newSimulation(t, 1)
	s.runFor(time.Second)
	for _, text := range []string{
		"promote", "rollback all", "retire", "seed", "move nobody", "move billing", "retire", "pause", "promote",
		"resume",
		"promote", "rollback all", "promote", "cancel", "seed",
		"promote", "recover --primary old", "rollback routing", "move all", "retire", "rollback all", "cancel",
	} {
		submission := s.newSubmission(text)
		reports, err := s.state.PreviewSubmission(s.now, submission, map[string]Observation{s.Name: s.views})
		if _, isLogged := s.state.Sites[s.Name].FindProgress(submission.ID); err != nil || isLogged {
			t.Fatalf("the preview of %s returned %v, and is in the log: %t", text, err, isLogged)
		}
		progress := s.waitForOutcome(s.Name, s.submitStep(text))
		if reports[0].HasFailed() != (progress.Outcome == OutcomeRefused) {
			t.Errorf("the preview of %s is %+v, and the step ended as %+v", text, reports[0], progress)
		}
		s.runFor(time.Second)
	}
}
