package core

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zorvanne/cutover/internal/plan"
)

// updateMoveTasks reports whether a replaced plan changes the moves that the operation has yet to start, and then
// decides on its new tasks.
func (t *tick) updateMoveTasks() bool {
	operation := t.next.Operation
	movesAll := operation.Step.Action == ActionRun || operation.Step == Step{Action: ActionMove, Group: plan.AllGroups}
	if !movesAll || operation.Failure != "" || operation.TaskStarted && operation.isAtTask(taskRetire) {
		return false
	}
	planned, startedCount := listTasks(operation.Step, t.site.ListGroups(), t.settings), operation.TaskIndex
	if slices.Equal(planned, operation.Tasks) {
		return false
	}
	if operation.TaskStarted {
		startedCount++
	}
	if startedCount < len(operation.Tasks) && operation.Tasks[startedCount].Kind == taskBake {
		startedCount++ // It belongs to the task before it.
	}
	added := slices.DeleteFunc(slices.Clone(planned), func(task Task) bool {
		return task.Group == "" || slices.Contains(operation.Tasks, task)
	})
	pending := slices.DeleteFunc(slices.Clone(operation.Tasks[startedCount:]), func(task Task) bool {
		return task.Group != "" && !slices.Contains(planned, task)
	})
	if len(added) == 0 && startedCount+len(pending) == len(operation.Tasks) {
		return false
	}
	for _, task := range added {
		index := slices.IndexFunc(pending, func(other Task) bool {
			return slices.Index(planned, other) > slices.Index(planned, task)
		})
		if index < 0 {
			index = len(pending)
		}
		pending = slices.Insert(pending, index, task)
	}
	current := operation.Tasks[operation.TaskIndex]
	operation.Tasks = slices.Concat(operation.Tasks[:startedCount], pending)
	t.decide(DecisionAdvance, "the plan lists other groups")
	if operation.TaskIndex == len(operation.Tasks) {
		t.endOperation(OutcomeDone,
			strings.Join(append(slices.Clip(operation.Notes), "the plan lists no further group"), "; "))
	} else if operation.Tasks[operation.TaskIndex] != current {
		t.task.operation = "" // The index is the same, but the task is new.
	}
	return true
}

// findOrderConflict says why submission is refused on all of its sites, or returns "".
// A queued operation keeps its predecessors, so a submission that follows it cannot add one.
func (s State) findOrderConflict(submission Submission) string {
	for index, name := range submission.Sites {
		queued := s.Sites[name].Record.Operation
		if queued == nil || queued.Step != submission.Step || !queued.Step.isForward() || queued.PreviousSite == "" {
			continue
		}
		for _, earlierName := range submission.Sites[:index] {
			earlier := s.Sites[earlierName]
			progress, _ := earlier.FindProgress(queued.ID)
			isInserted := progress.Outcome != OutcomeRunning && progress.Outcome != OutcomeDone &&
				!slices.Contains(queued.FinishedSites, earlierName)
			isReordered := earlier.Record.Operation != nil &&
				slices.Contains(earlier.Record.Operation.listPredecessors(), name)
			if isInserted || isReordered {
				return fmt.Sprintf(
					"%q is already queued on site %s, where it does not wait for site %s; nothing changed; "+
						"next: list site %[3]s after site %[2]s, or repeat the command when that step has ended",
					queued.Step, name, earlierName)
			}
		}
	}
	return ""
}

// interruptOmittedSites ends each forward step that waits for the site called name, on a site that the new plan lacks.
// No step under that plan could stop it.
func (s State) interruptOmittedSites(replacement *plan.Plan, name string) State {
	for _, omittedName := range s.ListActiveSites() {
		site := s.Sites[omittedName]
		queued := site.Record.Operation
		isWaiting := queued != nil && queued.Step.isForward() &&
			(queued.PreviousSite == name || slices.Contains(queued.EarlierSites, name))
		if _, err := replacement.GetSite(omittedName); err == nil || !isWaiting {
			continue
		}
		site.endOperation(Progress{
			Outcome: OutcomeInterrupted,
			Message: "the plan was replaced by one without this site, so it was not started; next: " + commandStatus,
		})
		site.Replaced = nil
		if site.Record.countsSteps() {
			site.Record.StepSerial++ // A restored log must not continue this operation.
		}
		s = s.replaceSite(site).removePredecessor(omittedName, append(slices.Clip(queued.Followers), queued.ID))
	}
	return s
}

// removePredecessor makes the operations with one of ids stop waiting for the site called name, if they also wait for
// another.
func (s State) removePredecessor(name string, ids []OperationID) State {
	for _, laterName := range s.ListActiveSites() {
		site := s.Sites[laterName]
		queued := site.Record.Operation
		if queued != nil && slices.Contains(ids, queued.ID) && len(queued.EarlierSites) > 0 &&
			slices.Contains(queued.listPredecessors(), name) {
			site.Record.Operation = new(*queued)
			site.Record.Operation.removePredecessor(name)
			s = s.replaceSite(site)
		}
	}
	return s
}
