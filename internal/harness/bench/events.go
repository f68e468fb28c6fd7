package bench

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/harness/workload"
	"github.com/zorvanne/cutover/internal/network/fault"
)

// immediateEventTimeout is how long a step's command waits for its events at offset 0 to take effect.
const immediateEventTimeout = 100 * time.Millisecond

// event is one occurrence of a scenario event.
type event struct {
	scenario.Event
	id     int
	random *rand.Rand
}

type armedEvent struct {
	*event
	trigger *testbed.Trigger
}

func (r *run) newEvent(description scenario.Event) *event {
	r.eventCount++
	return &event{Event: description, id: r.eventCount, random: rand.New(rand.NewPCG(r.random.Uint64(), 0))}
}

func (e *event) getDelay() time.Duration { return scenario.Seconds(e.DelayMS / 1000).Duration() }

// scheduleEvents starts the timers of the events that have an offset. When eventCtx
// ends, pending events are dropped and active ones end; ctx bounds the run.
func (r *run) scheduleEvents(ctx, eventCtx context.Context, descriptions []scenario.Event) {
	start := time.Now()
	var immediate []chan struct{}
	for _, description := range descriptions {
		if description.AtPoint != "" {
			continue
		}
		e, started := r.newEvent(description), make(chan struct{})
		offset := e.Offset.Sample(e.random).Duration()
		// Immediate events start in file order, so that each resolves its target after the previous one.
		var previous chan struct{}
		if offset == 0 {
			if len(immediate) > 0 {
				previous = immediate[len(immediate)-1]
			}
			immediate = append(immediate, started)
		}
		r.events.Go(func() {
			defer close(started)
			if previous != nil {
				_ = wakeup.WaitForSignal(context.Background(), previous, immediateEventTimeout)
			}
			if wakeup.Sleep(eventCtx, time.Until(start.Add(offset))) {
				r.startEvent(ctx, eventCtx, e, nil)
			}
		})
	}
	if len(immediate) > 0 {
		_ = wakeup.WaitForSignal(context.Background(), immediate[len(immediate)-1], immediateEventTimeout)
	}
}

// armEvents arms the fault points of the events that have one. A control run has no migration to reach them.
func (r *run) armEvents(ctx, eventCtx context.Context, descriptions []scenario.Event) {
	for _, description := range descriptions {
		if description.AtPoint == "" || r.options.Control {
			continue
		}
		e := r.newEvent(description)
		candidates := r.testbed.ResolveTarget(ctx, r.monitor, e.AtPointTarget, e.random)
		if e.AtPointTarget == scenario.TargetMirror {
			// Either bridge may be the one that does the work.
			candidates = r.testbed.Select(0, testbed.RoleBridge)
		}
		action, hitsItself := fault.ActionPause, e.AtPointTarget == e.Target
		if hitsItself && e.Action == scenario.EventPartition {
			action = fault.ActionPartition
		}
		trigger := candidates.ArmPoint(e.AtPoint, action, func(reached *testbed.Process) {
			r.progress.printLine("%s reached fault point %s", reached.Name, e.AtPoint)
			var processes testbed.Processes
			if hitsItself && e.Target == scenario.TargetMirror {
				processes = testbed.Processes{reached}
			} else if hitsItself {
				processes = candidates
			}
			r.startEvent(ctx, eventCtx, e, processes)
		})
		r.armedEvents = append(r.armedEvents, armedEvent{event: e, trigger: trigger})
	}
}

func (r *run) disarmEvents(allStepsCompleted bool) {
	for _, armed := range r.armedEvents {
		if !armed.trigger.Disarm() && allStepsCompleted {
			r.addViolation(ruleFaultPoint, "%s never reached fault point %q", armed.AtPointTarget, armed.AtPoint)
		}
	}
}

// startEvent applies an event and schedules its end. processes, if not nil, is its resolved target.
func (r *run) startEvent(ctx, eventCtx context.Context, e *event, processes testbed.Processes) {
	if processes == nil && e.HitsProcesses() {
		processes = r.testbed.ResolveTarget(ctx, r.monitor, e.Target, e.random)
	}
	name := strings.TrimSpace(string(e.Action) + " " + e.Target)
	if len(processes) == 1 {
		name += " (" + processes[0].Name + ")"
	}
	record := history.Event{
		Action: string(e.Action), Target: e.Target, Start: time.Now(), OpensFaultWindow: e.HitsProcesses(),
		IsOverload: e.Overload,
	}
	if e.Target == scenario.TargetOrchestratorCluster {
		record.Target = scenario.TargetOrchestrator
	}
	end := func() error { return nil }
	var err error
	switch {
	case e.Action == scenario.EventBackup:
		err = r.backups.takeBackup(e.Target, processes)
	case e.Action == scenario.EventRestoreBackup:
		end, err = r.backups.restoreBackup(e.Target, processes)
	case e.Action == scenario.EventFillQuota:
		end, err = r.fillQuota(ctx, e.Target)
	case e.Action == scenario.EventBulkDelete:
		// etcd applies no other write meanwhile, so the delete is a fault, which lasts until its answer.
		record.OpensFaultWindow = true
		end = func() error { return r.deleteBulkKeys(ctx, e.KeyCount) }
	case e.HitsProcesses():
		end, err = e.injectFault(processes)
	case e.Action == scenario.EventLimitNetwork:
		end, err = limitClientNetwork(ctx, e.MegabitsPerSecond)
	case e.Action == scenario.EventCompact:
		r.events.Go(func() { r.compactSites(ctx, r.sites[:1], compactEventAge) })
	default:
		groupEvent := workload.GroupEvent{
			ID: e.id, Action: e.Action, Group: e.Target, Fraction: e.Fraction, Seed: e.random.Uint64(),
			RateMultiplier: e.RateMultiplier, IsOverload: e.Overload, Delay: e.getDelay(),
		}
		err = r.sites[0].generators.StartEvent(ctx, groupEvent)
		end = func() error { return r.sites[0].generators.EndEvent(ctx, groupEvent) }
	}
	if err != nil {
		r.abort(err)
		return
	}
	r.progress.printLine("event: %s", name)
	endTime := time.Now().Add(e.Duration.Duration())
	if e.Action == scenario.EventRestoreOldDisk {
		// The duration is the age of the disks. Copying them must not move the restore past another event,
		// but the processes run for at least half of it, or the restore might lose nothing.
		endTime = endTime.Add(-min(time.Since(record.Start), e.Duration.Duration()/2))
	}
	r.events.Go(func() {
		wakeup.Sleep(eventCtx, time.Until(endTime))
		if ctx.Err() != nil {
			return
		}
		if err := end(); err != nil {
			r.abort(err)
		}
		record.End = time.Now()
		if e.Duration > 0 {
			r.progress.printLine("event ended: %s", name)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.manifest.Events = append(r.manifest.Events, record)
	})
}

// injectFault applies the event to processes, and returns the function that ends it.
func (e *event) injectFault(processes testbed.Processes) (end func() error, err error) {
	class := fault.AllClasses
	if e.HitsLink() {
		class = fault.ClassLink
	}
	undo := func() {}
	switch e.Action {
	case scenario.EventKill:
		undo = processes.Kill()
	case scenario.EventStop:
		undo = processes.Stop()
	case scenario.EventPause:
		undo = processes.Pause()
	case scenario.EventPartition:
		undo = processes.Partition(class)
	case scenario.EventDelay:
		delay := e.getDelay()
		if e.Target == scenario.TargetClusterLink {
			// Traffic between the clusters crosses two of a bridge's connections.
			delay /= 2
		}
		undo = processes.Delay(class, delay)
	case scenario.EventReset:
		err = processes.ResetConnections()
	case scenario.EventLimitCPU:
		undo = processes.LimitCores(int(e.CoreCount))
	case scenario.EventDestroy:
		processes.Terminate()
		err = processes.EraseDisks()
	case scenario.EventWipe:
		undo = processes.Kill()
		err = processes.EraseDisks()
	case scenario.EventCorruptDisk:
		undo = processes.Kill()
		err = processes.CorruptDisks(e.random)
	case scenario.EventRestoreOldDisk:
		restore, err := processes.CopyDisks()
		return func() error {
			defer processes.Kill()()
			return restore()
		}, err
	}
	return func() error { undo(); return nil }, err
}
