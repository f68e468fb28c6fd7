package core

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/base/quote"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// gateTimeout is how long a new step waits for a failing gate. It outlasts an election.
	gateTimeout = 2 * time.Second
	// rollbackGateTimeout also outlasts an automatic recovery.
	rollbackGateTimeout = 2 * extendedStallTimeout
)

// The units of Progress.
const (
	UnitBytes   = "bytes"
	UnitClients = "clients"
)

// TaskKind names one part of a step.
type TaskKind string

const (
	taskPreflight TaskKind = "preflight"
	taskSeed      TaskKind = "seed"
	taskVerify    TaskKind = "verify"
	taskMove      TaskKind = "move"
	taskBake      TaskKind = "bake"
	taskPromote   TaskKind = "promote"
	taskRetire    TaskKind = "retire"
	taskMoveBack  TaskKind = "move back"
	// taskReturnAuthority makes the source the primary.
	taskReturnAuthority TaskKind = "return authority"
	// taskListUnplanned inserts a taskMoveBack for each moved group that the plan lacks.
	taskListUnplanned TaskKind = "list unplanned groups"
	// taskCloseLink makes the source standalone.
	taskCloseLink TaskKind = "close link"
	taskTakeover  TaskKind = "takeover"
	taskDiscard   TaskKind = "discard"
)

// Task is one part of a step.
type Task struct {
	Kind  TaskKind `json:"kind"`
	Group string   `json:"group,omitempty"`
}

// String returns the kind, followed by the group if there is one.
func (t Task) String() string {
	if t.Group == "" {
		return string(t.Kind)
	}
	return string(t.Kind) + " " + quote.FormatShellWord(t.Group)
}

// Operation is a running step. Its slices are never modified in place.
type Operation struct {
	ID OperationID `json:"id"`
	// Followers are later submissions of the same step, which share the outcome.
	Followers []OperationID `json:"followers,omitempty"`
	Step      Step          `json:"step"`
	// PreviousSite, and the EarlierSites before it, must finish this operation first, except as Rollout allows. One
	// that has may move to FinishedSites, since its history is bounded.
	PreviousSite  string   `json:"previous_site,omitempty"`
	EarlierSites  []string `json:"earlier_sites,omitempty"`
	FinishedSites []string `json:"finished_sites,omitempty"`
	// Rollout is nil if the sites run one at a time. WaveSites holds the predecessors in the same Wave, and from the
	// start only those that were unfinished then.
	Rollout   *Rollout `json:"rollout,omitempty"`
	Wave      int      `json:"wave,omitempty"`
	WaveSites []string `json:"wave_sites,omitempty"`
	Tasks     []Task   `json:"tasks"`
	TaskIndex int      `json:"task_index"`
	// TaskStarted is true once the current task has passed its gate,
	// and HasEffect once any task has.
	TaskStarted bool `json:"task_started,omitempty"`
	HasEffect   bool `json:"has_effect,omitempty"`
	// Changes says what the submission itself has changed. The operation then cannot end as refused.
	Changes string `json:"changes,omitempty"`
	// PredatesRestart is true if the orchestrator's quorum has restarted since the submission.
	PredatesRestart bool `json:"predates_restart,omitempty"`
	// Notes holds the result of each finished task.
	Notes []string `json:"notes,omitempty"`
	// Baseline is the site's health before the latest move or promote. A new leader would measure levels that have
	// already risen.
	Baseline *HealthLevels `json:"baseline,omitempty"`
	// ExceedsBaseline is true while a rate fails its gate, so that a new leader keeps the move paused until it has
	// measured.
	ExceedsBaseline bool `json:"exceeds_baseline,omitempty"`
	// DiscardedSeed is the standby's seed at the start of a discard of stray writes.
	DiscardedSeed replication.SeedID `json:"discarded_seed,omitempty"`
	// Failure is set while the remaining tasks undo a move that a gate has stopped.
	Failure string `json:"failure,omitempty"`
}

func (o *Operation) hasTask(kind TaskKind) bool {
	return o != nil && slices.ContainsFunc(o.Tasks[o.TaskIndex:], func(task Task) bool { return task.Kind == kind })
}

func (o *Operation) isAtTask(kind TaskKind) bool {
	return o != nil && o.TaskIndex < len(o.Tasks) && o.Tasks[o.TaskIndex].Kind == kind
}

func (o *Operation) listPredecessors() []string {
	return append(slices.Clone(o.EarlierSites), o.PreviousSite)
}

func (o *Operation) removePredecessor(name string) {
	names := slices.DeleteFunc(o.listPredecessors(), func(other string) bool { return other == name })
	o.PreviousSite, o.EarlierSites = "", nil
	if len(names) > 0 {
		o.PreviousSite, o.EarlierSites = names[len(names)-1], names[:len(names)-1]
	}
}

// listTasks expands step. groups are the plan's groups.
func listTasks(step Step, groups []string, settings plan.Settings) []Task {
	listGroupTasks := func(kinds ...TaskKind) []Task {
		var tasks []Task
		for _, group := range groups {
			for _, kind := range kinds {
				tasks = append(tasks, Task{Kind: kind, Group: group})
			}
		}
		return tasks
	}
	if step.Group != "" && step.Group != plan.AllGroups {
		groups = []string{step.Group}
	}
	rollbackAll := slices.Concat([]Task{{Kind: taskReturnAuthority}}, listGroupTasks(taskMoveBack),
		[]Task{{Kind: taskListUnplanned}})
	switch step.Action {
	case ActionPreflight:
		return []Task{{Kind: taskPreflight}}
	case ActionSeed:
		return []Task{{Kind: taskSeed}, {Kind: taskVerify}}
	case ActionVerify:
		return []Task{{Kind: taskVerify}}
	case ActionMove:
		return listGroupTasks(taskMove)
	case ActionPromote:
		return []Task{{Kind: taskPromote}}
	case ActionRetire:
		return []Task{{Kind: taskRetire}}
	case ActionRecover:
		if step.Primary != "" {
			return []Task{{Kind: taskTakeover}}
		}
		return []Task{{Kind: taskDiscard}}
	case ActionCancel:
		return append(rollbackAll, Task{Kind: taskCloseLink})
	case ActionRollback:
		if step.Group == plan.AllGroups {
			return rollbackAll
		}
		return listGroupTasks(taskMoveBack)
	case ActionRun:
		first, second := listGroupTasks(taskMove, taskBake), []Task{{Kind: taskPromote}, {Kind: taskBake}}
		if settings.PromoteFirst {
			first, second = second, first
		}
		tasks := slices.Concat([]Task{{Kind: taskPreflight}, {Kind: taskSeed}, {Kind: taskVerify}}, first, second)
		if step.Retire {
			tasks = append(tasks, Task{Kind: taskRetire})
		}
		return tasks
	}
	return nil
}

// taskMemory is what a Machine remembers about the current task.
type taskMemory struct {
	operation OperationID
	index     int
	// serial is the value of the task's timers.
	serial uint64
	// clientCount is the group's size when the move began, and admitted its
	// position in thousandths.
	clientCount int64
	admitted    float64
	// reportedClientCount is that size as the status counts it.
	reportedClientCount int64
	// priorLatencies has each cluster's sustained write latency from before the move could have raised it.
	priorLatencies [2]time.Duration
	// standbySequence is what each lagging node of the target must reach before the task starts.
	standbySequence replication.Sequence
	// hooks is indexed by name.
	hooks map[string]*hookPoll
	// firstCount and firstCountTime are the first nonzero progress count, for estimates.
	firstCount     int64
	firstCountTime time.Time
	seed           seedProgress
	wasPaused      bool
	inspection     inspection
}

// isOperationPaused reports whether a pause keeps the running operation from starting its task.
func (t *tick) isOperationPaused() bool {
	operation := t.record.Operation
	return t.durable.Paused && operation.Step.isForward() && operation.Failure == "" && !operation.TaskStarted
}

// getActiveOperation returns the running operation, or nil if there is none or it waits for a resume or another site.
func (t *tick) getActiveOperation() *Operation {
	if operation := t.record.Operation; operation != nil && operation.PreviousSite == "" && !t.isOperationPaused() {
		return operation
	}
	return nil
}

func (t *tick) advanceOperation() {
	operation := t.record.Operation
	if operation == nil {
		return
	}
	t.isMovingForward = operation.Step.isForward() && operation.Failure == ""
	if operation.PreviousSite != "" {
		t.waitForEarlierSites()
		return
	}
	if operation.isAtTask(taskPreflight) && !t.confirmStart() {
		return
	}
	t.operationAge = t.measureDuration(timerKey{kind: timerOperation, subject: string(operation.ID)})
	if operation.TaskIndex == len(operation.Tasks) {
		reason := "the plan lists no groups"
		if !t.capabilities.ServesClients {
			reason = "the gateways send every client to the primary, so all move with the promote"
		}
		t.endOperation(OutcomeDone, "nothing to do: "+reason)
		return
	}
	task := operation.Tasks[operation.TaskIndex]
	if t.task.operation != operation.ID || t.task.index != operation.TaskIndex {
		t.resetTaskMemory(task)
	}
	if task.Kind == taskTakeover && !t.capabilities.TracksHistory {
		t.blockTask(refusePermanently("bring back the primary; or see \"Losing a cluster\" in docs/migrate-etcd.md",
			"a cluster of version %s cannot skip the revisions that an override may lose", t.source.Version))
		return
	}
	if task.Kind == taskTakeover {
		t.runTakeover(operation.Step)
		return
	}
	// A reconciliation whose gate passes changes nothing that the other gates read.
	if t.needsReconciliation() && (!t.isPreview || t.checkReconciliation() != nil) {
		t.blockTask(cmp.Or(t.checkReconciliation(),
			refuseTemporarily(commandStatus, "the clusters have not confirmed their epoch yet")))
		return
	}
	if t.isTransitionPending() {
		t.waitForTransition()
		return
	}
	if t.isOperationPaused() {
		t.reportPause()
		t.task.wasPaused = true
		if task.Kind == taskBake {
			t.pauseIfUnhealthy(task.Group) // A pause delays the end of a bake, but not its move back.
		}
		return
	}
	if t.task.wasPaused && task.Kind == taskVerify {
		t.resetTaskMemory(task) // A comparison from before the resume may be arbitrarily old.
	}
	if t.updateMoveTasks() {
		return
	}
	if failed := cmp.Or(t.checkFinishedMoves(), t.checkBaselineIsKnown(task)); failed != nil {
		t.blockTask(failed)
		return
	}
	if !t.waitForStandbyNodes(task) && !t.waitForHooks(task) {
		t.runTask(task)
	}
}

// checkFinishedMoves fails if the primary lacks a move that the operation has finished, as after a restore.
// The refusal is temporary, because the status of a new leader can be behind.
func (t *tick) checkFinishedMoves() *refusal {
	operation := t.record.Operation
	if operation.Failure != "" || t.isRetired() {
		return nil
	}
	for _, task := range operation.Tasks[:operation.TaskIndex] {
		if task.Kind == taskMove && !t.isRoutedTo(task.Group, t.target) && t.checkPrimary() == nil {
			return refuseTemporarily(formatMoveCommand(task.Group),
				"group %q has moved, but cluster %s no longer routes it to cluster %s, as after a restore",
				task.Group, t.primary.Name, t.target.Name)
		}
	}
	return nil
}

func (t *tick) resetTaskMemory(task Task) {
	operation := t.record.Operation
	t.task = taskMemory{operation: operation.ID, index: operation.TaskIndex, serial: t.task.serial + 1}
	if task.Kind == taskVerify {
		t.verification = nil
	}
}

func (t *tick) runTask(task Task) {
	switch task.Kind {
	case taskPreflight:
		t.runPreflight()
	case taskSeed:
		t.runSeed()
	case taskVerify:
		t.runVerify()
	case taskMove:
		t.runMove(task.Group, t.target)
	case taskMoveBack:
		t.runMove(task.Group, t.source)
	case taskListUnplanned:
		t.insertUnplannedGroups()
	case taskBake:
		t.runBake(task.Group)
	case taskPromote:
		t.runPromote()
	case taskReturnAuthority:
		t.runReturnAuthority()
	case taskRetire:
		t.runRetire()
	case taskCloseLink:
		t.runCloseLink()
	case taskDiscard:
		t.runDiscard(t.record.Operation.Step.Discard)
	}
}

func (t *tick) waitForTransition() {
	transition := t.record.Transition
	pending := refuseTemporarily(commandStatus, "%s to epoch %d is decided, and cluster %s has not applied it yet%s",
		transition.Kind, transition.To.Epoch, transition.To.Primary, t.transitionSender.describeError())
	if t.record.Operation.TaskStarted {
		t.reportActivity("%s", pending.reason)
		return
	}
	t.blockTask(pending)
}

// startTask marks the current task as past its gate. The caller makes the decision.
func (t *tick) startTask() { t.next.Operation.TaskStarted, t.next.Operation.HasEffect = true, true }

// hasOutdatedStatus reports whether a status that the gates read was requested before the operation began. The
// operator may since have stopped or restored that node. Such a status is soon replaced, or ceases to be recent.
func (t *tick) hasOutdatedStatus() bool {
	return !t.isPreview &&
		(t.source.hasStatusRequestedBefore(t.operationAge) || t.target.hasStatusRequestedBefore(t.operationAge))
}

// finishTask continues with the next task, but ends no operation without an effect on an outdated status.
// An empty format adds no note.
func (t *tick) finishTask(format string, arguments ...any) {
	operation := t.next.Operation
	if !operation.HasEffect && operation.TaskIndex+1 == len(operation.Tasks) && t.hasOutdatedStatus() {
		return
	}
	note := fmt.Sprintf(format, arguments...)
	if note != "" && !slices.Contains(operation.Notes, note) {
		operation.Notes = append(slices.Clip(operation.Notes), note)
	}
	t.decide(DecisionAdvance, "%s: %s", operation.Tasks[operation.TaskIndex], cmp.Or(note, "finished"))
	operation.TaskIndex++
	if !operation.TaskStarted && operation.isAtTask(taskBake) {
		if baseline, isPending := t.record.findPendingBake(operation.Tasks[operation.TaskIndex].Group); isPending &&
			!t.isRetired() {
			operation.Baseline = baseline
		} else {
			operation.TaskIndex++ // Nothing changed, so there is nothing to observe.
		}
	}
	operation.TaskStarted = false
	switch {
	case operation.TaskIndex < len(operation.Tasks):
	case operation.Failure != "":
		t.endOperation(OutcomeInterrupted, fmt.Sprintf("%s; %s; next: %s", operation.Failure, note, commandStatus))
	case operation.HasEffect || operation.Step.Action == ActionPreflight || operation.Step.Action == ActionVerify:
		t.endOperation(OutcomeDone, strings.Join(operation.Notes, "; "))
	default:
		t.endOperation(OutcomeDone, "already done: "+strings.Join(operation.Notes, "; "))
	}
}

// blockTask waits for a failing gate, and ends the operation if it keeps failing.
func (t *tick) blockTask(failed *refusal) {
	t.failedGate = failed
	operation := t.record.Operation
	timeout := gateTimeout
	if operation.Step.getPriority() > 0 {
		timeout = rollbackGateTimeout
	}
	if operation.HasEffect {
		timeout = max(timeout, *t.settings.Gates.RollbackAfter)
	}
	task := operation.Tasks[operation.TaskIndex]
	switch {
	case t.isWithin(t.getTaskTimer(timerBlockedTask), !failed.permanent, timeout):
		t.reportActivity("%s: waiting because %s", task, failed.reason)
	case operation.HasEffect:
		t.endOperation(OutcomeInterrupted,
			strings.TrimPrefix(fmt.Sprintf("%s; stopped at %q: %s", operation.Failure, task, failed), "; "))
	case operation.Changes != "":
		t.endOperation(OutcomeRefused, failed.String())
	case t.skipIfUnreachable(failed):
	default:
		t.endOperation(OutcomeRefused, failed.describeWithoutEffect())
	}
}

// waitForConfirmation blocks the task until a healthy cluster answers a command.
// A preview sends no command, so a missing answer is no failed gate there.
func (t *tick) waitForConfirmation(format string, arguments ...any) {
	if !t.isPreview {
		t.blockTask(refuseTemporarily(commandStatus, format, arguments...))
	}
}

// endOperation reports a refusal as an interruption if the submission has changed something.
func (t *tick) endOperation(outcome Outcome, message string) {
	if running := t.record.Operation; outcome == OutcomeRefused && running.Changes != "" {
		outcome, message = OutcomeInterrupted, running.Changes+", but "+message
	}
	if outcome != OutcomeDone && !t.needsReconciliation() {
		t.next.StepSerial++ // A restored log must not continue this operation.
	}
	t.decision.Outcome, t.decision.Message = outcome, message
	if !t.hasDecided() {
		t.decide(DecisionAdvance, "%s", outcome)
	}
}

func (t *tick) reportActivity(format string, arguments ...any) {
	t.output.Progress.Message = fmt.Sprintf(format, arguments...)
}

func (t *tick) reportPause() { t.reportActivity("the site is paused; next: cutover resume") }

// reportCount adds a count to the progress, with an estimate after one second of it.
func (t *tick) reportCount(done, total int64, unit string) {
	progress := &t.output.Progress
	progress.Done, progress.Total, progress.Unit = done, total, unit
	if t.task.firstCount == 0 || done < t.task.firstCount {
		t.task.firstCount, t.task.firstCountTime = done, t.now
	}
	if elapsed := t.now.Sub(t.task.firstCountTime); elapsed >= time.Second && done > t.task.firstCount {
		progress.Remaining = time.Duration(float64(elapsed) * float64(total-done) / float64(done-t.task.firstCount))
	}
}
