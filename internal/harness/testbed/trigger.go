package testbed

import (
	"slices"
	"sync"

	"github.com/zorvanne/cutover/internal/network/fault"
)

// Trigger is a fault point that is armed in a set of processes and fires once.
type Trigger struct {
	processes Processes
	point     string
	action    fault.Action
	handle    func(*Process)
	once      sync.Once
}

// ArmPoint calls handle for the first of the processes that reaches point. That
// process pauses or partitions itself there, as action says, until handle
// returns, so a fault that handle injects takes effect exactly at the point.
func (processes Processes) ArmPoint(point string, action fault.Action, handle func(*Process)) *Trigger {
	trigger := &Trigger{processes: processes, point: point, action: action, handle: handle}
	processes.updateAll(func(p *Process) {
		p.armedPoints[point] = append(p.armedPoints[point], trigger)
		p.sendCommand(fault.Command{Point: point, Action: action})
	})
	return trigger
}

// Disarm prevents the trigger from firing, and reports whether it had fired.
func (t *Trigger) Disarm() (fired bool) {
	fired = true
	t.once.Do(func() { fired = false })
	t.removeFromProcesses()
	return fired
}

func (t *Trigger) removeFromProcesses() {
	t.processes.updateAll(func(p *Process) {
		p.armedPoints[t.point] = slices.DeleteFunc(p.armedPoints[t.point], func(other *Trigger) bool {
			return other == t
		})
		if len(p.armedPoints[t.point]) == 0 {
			p.sendCommand(fault.Command{Point: t.point, Action: fault.ActionDisarm})
		}
	})
}

// handleReport takes over the fault that the process applied to itself, runs
// the point's triggers and ends that fault.
func (p *Process) handleReport(report fault.Report) {
	if report.Action == fault.ActionPause {
		// The report precedes the SIGSTOP, and an earlier SIGCONT would be lost.
		p.waitUntilStopped()
		defer Processes{p}.Pause()()
	} else {
		defer Processes{p}.Partition(fault.AllClasses)()
	}
	p.mutex.Lock()
	triggers := slices.Clone(p.armedPoints[report.Point])
	p.mutex.Unlock()
	for _, trigger := range triggers {
		trigger.once.Do(func() {
			trigger.removeFromProcesses()
			trigger.handle(p)
		})
	}
}
