//go:build faults

package audit_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

func (r *auditRun) recordStep(ctx context.Context, step core.Step) (core.Progress, error) {
	progress, err := r.monitor.Orchestrator.RunStep(ctx, r.getSite().Name, step, nil)
	r.logEvent("step %s: %s: %s", step, progress.Outcome, progress.Message)
	if progress.Outcome != "" {
		result := stepResult{Step: step.String(), Outcome: string(progress.Outcome)}
		if r.usesTLS() {
			result.Identity = operatorIdentity
		}
		r.recorder.updateRecord(func(r *record) { r.Steps = append(r.Steps, result) })
	}
	return progress, err
}

// completeSteps runs steps during faults. If they keep failing, they must succeed without faults.
func (r *auditRun) completeSteps(ctx context.Context, steps ...core.Step) {
	if r.retrySteps(ctx, faultyAttemptTimeout, steps...) != nil {
		r.faultMutex.Lock()
		defer r.faultMutex.Unlock()
		r.logEvent("faults are suspended")
		r.requireSuccess(r.retrySteps(ctx, progressTimeout, steps...))
	}
}

// completeSeededSteps tries steps during faults, and else completes them without faults.
func (r *auditRun) completeSeededSteps(ctx context.Context, steps ...core.Step) {
	if !r.trySteps(ctx, faultyAttemptTimeout/2, steps) {
		r.faultMutex.Lock()
		defer r.faultMutex.Unlock()
		r.logEvent("faults are suspended")
		r.requireSeededSteps(ctx, steps)
	}
}

// requireSeededSteps seeds only after a step has failed, because a repeated seed verifies all keys again.
func (r *auditRun) requireSeededSteps(ctx context.Context, steps []core.Step) {
	if !r.trySteps(ctx, progressTimeout, steps) {
		r.requireSuccess(r.retrySteps(ctx, 2*progressTimeout, append([]core.Step{stepSeed}, steps...)...))
	}
}

// trySteps runs each step once, and reports whether all were done.
func (r *auditRun) trySteps(ctx context.Context, timeout time.Duration, steps []core.Step) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, step := range steps {
		if _, err := r.recordStep(ctx, step); err != nil {
			return false
		}
	}
	return true
}

// retrySteps runs steps in order, and starts again from the first after a refusal or an interruption.
func (r *auditRun) retrySteps(ctx context.Context, timeout time.Duration, steps ...core.Step) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for index := 0; index < len(steps); index++ {
		if _, err := r.recordStep(ctx, steps[index]); err != nil {
			r.discardEtcdQuarantine(ctx, err)
			sleepFor(ctx, 200*time.Millisecond)
			if ctx.Err() != nil {
				return fmt.Errorf("steps %v did not finish in %s: %w", steps, timeout, err)
			}
			index = -1
		}
	}
	return nil
}

// recordRefusal repeats step until it is done or its message contains expectedText, because
// a fault can cause another refusal first. It reports whether the step was refused.
func (r *auditRun) recordRefusal(ctx context.Context, step core.Step, expectedText string) bool {
	refusal := refusalRecord{Step: step.String(), ExpectedText: expectedText}
	// After a timeout the checker rejects the last message.
	_ = testbed.WaitUntil(ctx, progressTimeout, func(ctx context.Context) error {
		progress, err := r.recordStep(ctx, step)
		refusal.IsRefused, refusal.Message = progress.Outcome == core.OutcomeRefused, progress.Message
		if refusal.IsRefused && strings.Contains(progress.Message, expectedText) {
			return nil
		}
		return err
	})
	r.recorder.updateRecord(func(r *record) { r.Refusals = append(r.Refusals, refusal) })
	return refusal.IsRefused
}

// recordRetireRefusal orders a retire while a library client that knows only the source is connected, and kills one
// leader meanwhile. No other fault runs, because a retire may drop a source that is lost. It reports whether it was
// refused.
func (r *auditRun) recordRetireRefusal(ctx context.Context, random *rand.Rand) bool {
	r.faultMutex.Lock()
	defer r.faultMutex.Unlock()
	const dependentGroup = "unplanned"
	r.requireSuccess(r.monitor.WaitUntilReady(ctx))
	r.requireSuccess(r.retrySteps(ctx, progressTimeout, stepSeed, stepMoveAll, stepPromote))
	dependent := r.createActor("dependent_library")
	defer r.connectLibrary(dependent, dependentGroup, r.getSite().Source)()
	dependent.recordOperation(operation{Kind: kindRead, Key: dataPrefix, MustSucceed: true}, progressTimeout)
	start, stop := r.startGroup(random.Uint64())
	defer stop()
	start(dependent.runRequests)
	start(func(ctx context.Context, random *rand.Rand) {
		sleepFor(ctx, drawDuration(random, time.Second))
		target := []string{scenario.TargetOldLeader, scenario.TargetOrchestrator}[random.IntN(2)]
		r.logEvent("fault: kill %s", target)
		defer r.recorder.beginFault(true)()
		defer r.testbed.ResolveTarget(ctx, r.monitor, target, random).Kill()()
		sleepFor(ctx, time.Second)
	})
	return r.recordRefusal(ctx, stepRetire, dependentGroup)
}

// retireBesideStockClient retires the source under faults, while an etcd client that knows only the source sends
// requests. Once stopFaults has returned, that client must be served.
func (r *auditRun) retireBesideStockClient(ctx context.Context, stopFaults func()) {
	dependent := r.createActor("dependent_stock")
	defer r.connectStock(dependent, r.createStockConfig(r.getSite().Source.Endpoints))()
	start, stop := r.startGroup(8)
	defer stop()
	start(dependent.runRequests)
	r.completeSteps(ctx, stepSeed, stepMoveAll, stepPromote, stepRetire)
	stopFaults()
	r.waitForWrite(dependent)
}
