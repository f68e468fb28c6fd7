package bench

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/harness/workload"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/kv"
)

const (
	reissueInterval = time.Second
	// controlStepDuration stands for a migration step in a control run that matches no report.
	controlStepDuration scenario.Seconds = 5
)

var stepActions = map[scenario.StepAction]core.Action{
	scenario.StepSeed: core.ActionSeed, scenario.StepVerify: core.ActionVerify, scenario.StepCutover: core.ActionMove,
	scenario.StepPromote: core.ActionPromote, scenario.StepRollback: core.ActionRollback,
	scenario.StepRetire: core.ActionRetire,
	scenario.StepPause:  core.ActionPause, scenario.StepResume: core.ActionResume,
	scenario.StepRecover: core.ActionRecover,
}

// destinations gives the cluster that must serve a step's target groups afterwards.
var destinations = map[scenario.StepAction]int{
	scenario.StepCutover: workload.TargetIndex, scenario.StepRollback: workload.SourceIndex,
}

// runSteps executes the steps and waits for their events. After a failed step it
// skips the other steps and ends the events at once.
func (r *run) runSteps(ctx context.Context) {
	eventCtx, endEvents := context.WithCancel(ctx)
	defer endEvents()
	for index, step := range r.scenario.Steps {
		if r.options.Control && step.Action != scenario.StepWait {
			step = r.replaceWithWait(index, step)
		}
		if err := r.runStep(ctx, eventCtx, index, step); err != nil {
			endEvents()
			break
		}
	}
	r.disarmEvents(eventCtx.Err() == nil)
	r.progress.setPhase("waiting for the last events")
	r.events.Wait()
}

func (r *run) replaceWithWait(index int, step scenario.Step) scenario.Step {
	wait := scenario.Step{
		Action: scenario.StepWait, Duration: min(step.Timeout, controlStepDuration), Events: step.Events,
	}
	if r.options.ControlReport != nil {
		wait.Duration = scenario.Seconds(r.options.ControlReport.Steps[index].DurationS)
	}
	return wait
}

func (r *run) runStep(ctx, eventCtx context.Context, index int, step scenario.Step) error {
	name := strings.TrimSpace(fmt.Sprintf("step %d/%d %s %s", index+1, len(r.scenario.Steps), step.Action, step.Target))
	retires := step.Action == scenario.StepRetire && !step.ExpectRefusal
	if retires {
		r.progress.setPhase("scanning the source")
		_ = r.runOnSites(func(s *site) error {
			r.scanSource(ctx, s)
			s.retireRevision = s.getRevisionAt(time.Now())
			return nil
		})
	}
	r.progress.setPhase(name)
	record := history.Step{Action: string(step.Action), Target: step.Target, Timeout: step.Timeout.Duration()}
	if step.Action == scenario.StepStartTarget {
		// The step's own events need its processes.
		record.Start = time.Now()
		r.launchTarget()
	}
	r.armEvents(ctx, eventCtx, step.Events)
	if record.Start.IsZero() {
		record.Start = time.Now()
	}
	r.scheduleEvents(ctx, eventCtx, step.Events)

	var err error
	switch step.Action {
	case scenario.StepWait:
		wakeup.Sleep(ctx, time.Until(record.Start.Add(step.Duration.Duration())))
		err = ctx.Err()
	case scenario.StepStartTarget:
		err = r.waitForTarget(ctx, time.Until(record.Start.Add(record.Timeout)).Round(time.Millisecond))
	default:
		stepCtx, cancel := context.WithDeadline(ctx, record.Start.Add(record.Timeout))
		err = r.runOnSites(func(s *site) error {
			if step.Action == scenario.StepRestore {
				return r.restoreSite(stepCtx, s)
			}
			return r.completeStep(stepCtx, s, step)
		})
		cancel()
	}
	record.End = time.Now()
	if err != nil {
		record.Error = err.Error()
		r.progress.printLine("%s failed: %v", name, err)
	} else if step.Action != scenario.StepWait {
		r.progress.printLine("%s took %.2f s", name, record.End.Sub(record.Start).Seconds())
	}
	r.manifest.Steps = append(r.manifest.Steps, record)
	if retires && !step.KeepProcesses && err == nil && r.testbed != nil {
		r.testbed.Select(0, testbed.RoleOrchestrator).Terminate()
	}
	return err
}

// completeStep issues a step on one site, again every second until it completes or ctx ends.
func (r *run) completeStep(ctx context.Context, s *site, step scenario.Step) error {
	var previous error
	for {
		issuedAt := time.Now()
		err := r.issueStep(ctx, s, step)
		if err == nil {
			return nil
		}
		if step.ExpectRefusal {
			return err
		}
		if ctx.Err() != nil && previous != nil {
			return errors.Join(previous, err)
		}
		if previous == nil || previous.Error() != err.Error() {
			r.progress.printLine("%v", err)
		}
		previous = err
		r.discardUnreplayedWrites(ctx, s, err)
		if !wakeup.Sleep(ctx, time.Until(issuedAt.Add(reissueInterval))) {
			return fmt.Errorf("not complete after %v s: %w", step.Timeout, err)
		}
	}
}

func (r *run) issueStep(ctx context.Context, s *site, step scenario.Step) error {
	if step.Action == scenario.StepBackup {
		return r.backUpSite(ctx, s)
	}
	command := core.Step{Action: stepActions[step.Action]}
	destination, movesClients := destinations[step.Action]
	if movesClients {
		command.Group = r.scenario.GetRoutedGroup(step.Target, s.Site)
	}
	if step.Action == scenario.StepRecover {
		command.Primary = map[string]kv.ClusterName{
			scenario.TargetOldCluster: s.Site.Source.Name, scenario.TargetNewCluster: s.Site.Target.Name,
		}[step.Target]
	}
	command.AbandonsSource = step.Action == scenario.StepRetire && r.isSourceDestroyed(s)
	var activity string
	_, err := r.monitor.Orchestrator.RunStep(ctx, s.Name, command, func(progress core.Progress) {
		activity = progress.Message
		if progress.Total > 0 {
			activity += fmt.Sprintf(" (%d/%d %s)", progress.Done, progress.Total, progress.Unit)
		}
		r.progress.setDetail(activity)
	})
	stepError, isStepError := errors.AsType[*orchestrator.StepError](err)
	switch {
	case step.ExpectRefusal && isStepError && stepError.Progress.Outcome == core.OutcomeRefused:
		if !regexp.MustCompile(step.RefusalPattern).MatchString(err.Error()) {
			return fmt.Errorf("the refusal does not match refusal_pattern %q: %w", step.RefusalPattern, err)
		}
		r.progress.printLine("as expected: %v", err)
		return nil
	case err != nil && !isStepError && activity != "":
		return fmt.Errorf("%w; last activity: %s", err, activity)
	case err != nil:
		return err
	case step.ExpectRefusal:
		return fmt.Errorf("%s: %s completed, but a refusal was expected", s.Name, command)
	case movesClients:
		return r.waitForClients(ctx, s, step.Target, destination)
	case step.KeepProcesses:
	case step.Action == scenario.StepRetire && r.testbed != nil && r.scenario.HasDirectEtcdClients():
		r.testbed.Select(s.index, testbed.RoleSource).Shutdown()
	case step.Action == scenario.StepRetire && r.testbed != nil:
		r.testbed.Select(s.index, testbed.RoleSource, testbed.RoleBridge).Terminate()
	}
	return nil
}

// isSourceDestroyed reports whether events have ended so many source nodes of s that no quorum can return.
func (r *run) isSourceDestroyed(s *site) bool {
	if r.testbed == nil {
		return false
	}
	nodes := r.testbed.Select(s.index, testbed.RoleSource)
	return len(slices.DeleteFunc(nodes, (*testbed.Process).IsTerminated)) <= len(nodes)/2
}

// waitForClients checks the orchestrator's word against the clients' own connections.
func (r *run) waitForClients(ctx context.Context, s *site, target string, destination int) error {
	groups := []string{target}
	if target == scenario.AllGroups {
		groups = r.scenario.GroupNames
	}
	return testbed.WaitUntil(ctx, reissueInterval, func(context.Context) error {
		count, err := s.generators.CountMisplaced(ctx, groups, destination)
		if err == nil && count > 0 {
			err = fmt.Errorf("%d reachable clients of %s are not served by %s %s", count, target, s.Name,
				s.listClusters()[destination].Name)
		}
		return err
	})
}
