package core

import (
	"fmt"
	"reflect"
	"time"

	"github.com/zorvanne/cutover/internal/plan"
)

const (
	// HookTimeout is how long a hook may take to answer.
	HookTimeout = 5 * time.Second
	// hookInterval separates a hook's answer from its next call.
	hookInterval = time.Second
)

// HookCall asks one hook about one task. Its JSON is the body of the request.
type HookCall struct {
	Hook plan.Hook `json:"-"`
	// Operation and TaskNumber are the same in each repetition, also by another leader.
	Operation  OperationID `json:"operation"`
	TaskNumber int         `json:"task_number"`
	Site       string      `json:"site"`
	Step       string      `json:"step"`
	Task       TaskKind    `json:"task"`
	Group      string      `json:"group,omitempty"`
}

// hookPoll repeats the calls of one hook for the current task.
type hookPoll struct {
	hook plan.Hook
	sender
}

// pollHooks returns the failure of a hook of the current task, or nil. isKnown is false until each has answered.
func (t *tick) pollHooks() (failed *refusal, isKnown bool) {
	operation := t.record.Operation
	task, isKnown := operation.Tasks[operation.TaskIndex], true
	for _, hook := range t.settings.Hooks {
		if !hook.GatesTask(string(task.Kind)) || t.isPreview {
			continue
		}
		poll := t.findHookPoll(hook)
		if poll.inFlight && t.now.Sub(poll.sent) > HookTimeout+hookInterval {
			poll.receiveResult(Result{ID: poll.id, Err: fmt.Errorf("no answer in %s", HookTimeout)}, t.now)
		}
		if !poll.inFlight && t.now.Sub(poll.answered) >= hookInterval {
			poll.inFlight, poll.sent = true, t.now
			poll.id = t.sendCommand(Command{Hook: &HookCall{
				Hook: hook, Operation: operation.ID, TaskNumber: operation.TaskIndex + 1,
				Site: t.site.Name, Step: operation.Step.String(), Task: task.Kind, Group: task.Group,
			}})
		}
		switch {
		case poll.lastError != nil && failed == nil:
			failed = refuseTemporarily(
				"repeat the step once it passes, or remove it from the plan and add --replace-plan",
				"hook %q fails: %v", hook.Name, poll.lastError)
		// An older answer is from before a pause.
		case t.now.Sub(poll.answered) > HookTimeout+2*hookInterval:
			t.reportActivity("%s: waiting for hook %q", task, hook.Name)
			isKnown = false
		}
	}
	return failed, isKnown || failed != nil
}

// findHookPoll returns a new poll if the plan has changed the hook.
func (t *tick) findHookPoll(hook plan.Hook) *hookPoll {
	if poll := t.task.hooks[hook.Name]; poll != nil && reflect.DeepEqual(poll.hook, hook) {
		return poll
	}
	if t.task.hooks == nil {
		t.task.hooks = map[string]*hookPoll{}
	}
	t.task.hooks[hook.Name] = &hookPoll{hook: hook}
	return t.task.hooks[hook.Name]
}

// waitForHooks reports whether a hook keeps task from starting. A bake asks its hooks as one of its health gates.
func (t *tick) waitForHooks(task Task) bool {
	if len(t.settings.Hooks) == 0 || t.record.Operation.TaskStarted || task.Kind == taskBake ||
		t.describeEffect(task) == alreadyDone {
		return false
	}
	failed, isKnown := t.pollHooks()
	if failed != nil {
		t.blockTask(failed)
	}
	return failed != nil || !isKnown
}
