package etcdmirror

import (
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/test/testsupport"
)

// revertSource restarts the source from a copy, on which a direct client makes directWriteCount writes at once.
func (r scriptedRun) revertSource(copied *model, directWriteCount int) {
	const side = protocol.Source
	r.expectsRevert, r.clusters[side].isDestroyed = true, true
	r.sleep(callTimeout + 100*time.Millisecond)
	for range directWriteCount {
		_, _ = copied.executeTxn(newTxn(newPut("direct", "value", 0)))
	}
	r.clusters[side].model, r.clusters[side].isDestroyed = copied, false
}

func (r scriptedRun) pauseProcesses(processes []*process, duration time.Duration) {
	for _, p := range processes {
		p.pausedUntil = r.now + duration
	}
}

func TestRevertedPrimaryServesNothing(t *testing.T) {
	const longPause = time.Minute
	for name, keepOneWitness := range map[string]func(scriptedRun){
		"running gateway": func(r scriptedRun) { r.clusters[protocol.Target].isDestroyed = true },
		"standby for a starting gateway": func(r scriptedRun) {
			r.pauseProcesses(r.bridges, longPause)
			r.restartGateways()
		},
		"standby for a bridge": func(r scriptedRun) {
			r.pauseProcesses(r.processes[:len(r.gateways)], 2*time.Second)
			r.schedule(2*time.Second, func() { r.clusters[protocol.Target].isDestroyed = true })
			r.restartGateways()
			r.cutProcesses(r.processes[:len(r.gateways)], protocol.Target, r.now+longPause)
		},
	} {
		for _, directWriteCount := range []int{0, 20} {
			t.Run(name, func(t *testing.T) {
				runScript(t, func(r scriptedRun) {
					r.runSteps(seedStep)
					copied, current := r.clusters[protocol.Source].takeSnapshot(), r.clusters[protocol.Source].model
					for _, gateway := range r.gateways {
						r.startTask(func() {
							_ = gateway.Watch(gateway.ctx, current.getRevision(), false, func([]protocol.Revision) {})
						})
					}
					for range 3 {
						r.putKey("key", "value", 0)
					}
					r.clusters[protocol.Source].isDestroyed = true
					keepOneWitness(r)
					r.revertSource(copied, directWriteCount)
					r.requireNoService(r.gateways[1].Gateway)

					// The proof outlasts every witness.
					r.clusters[protocol.Target].isDestroyed = true
					r.restartGateways()
					r.requireNoService(r.gateways[1].Gateway)
					isRestoreAlert := func(alert core.Alert) bool { return alert.Kind == core.AlertRestoreNeeded }
					if alerts := r.getSiteStatus().Alerts; !slices.ContainsFunc(alerts, isRestoreAlert) {
						r.reportFailure("the status has the alerts %+v, expected %s", alerts, core.AlertRestoreNeeded)
					}
					r.revertSource(current, 0)
					r.requireValue("key", "value")
				})
			})
		}
	}
}

func TestRevertedTargetInSyncModeIsRolledBack(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		copied := r.clusters[protocol.Target].takeSnapshot()
		r.putKey("key", "value", 0)
		r.expectsRevert, r.clusters[protocol.Target].model = true, copied
		r.requireValue("key", "value")
		r.runSteps(seedStep, promoteStep)
		r.requireValue("key", "value")
	})
}

func TestSourceRevertedToBeforeThePromoteIsNoSecondPrimary(t *testing.T) {
	for name, steps := range map[string][]core.Step{"before the seed": nil, "async": {seedStep}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(r scriptedRun) {
				r.runSteps(steps...)
				copied := r.clusters[protocol.Source].takeSnapshot()
				r.runSteps(seedStep, promoteStep)
				r.putKey("key", "value", 0)
				r.revertSource(copied, 0)
				r.sleep(3 * time.Second)
				r.requireValue("key", "value")
				r.clusters[protocol.Target].isDestroyed = true
				r.restartGateways()
				r.requireNoService(r.gateways[0].Gateway)
			})
		})
	}
}

// isServedAfterRevert reverts the source to before a write that the standby lacks. Only witnesses keep running.
func (r scriptedRun) isServedAfterRevert(witnesses ...*process) bool {
	r.runSteps(seedStep)
	copied := r.clusters[protocol.Source].takeSnapshot()
	r.clusters[protocol.Target].isDestroyed = true
	r.putKey("key", "value", 0)
	r.sleep(2 * callTimeout)
	r.clusters[protocol.Source].isDestroyed = true
	for _, p := range r.processes {
		if !slices.Contains(witnesses, p) {
			p.restart()
		}
	}
	r.revertSource(copied, 0)
	r.sleep(2 * callTimeout)
	_, err := r.send(r.gateways[0].Gateway, newRange("key", ""))
	return err == nil
}

func TestRevertIsFoundByAProcessThatHasReadThePrimary(t *testing.T) {
	for name, getWitness := range map[string]func(scriptedRun) *process{
		"orchestrator": func(r scriptedRun) *process { return r.processes[len(r.processes)-1] },
		"bridge":       func(r scriptedRun) *process { return r.bridges[0] },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(r scriptedRun) {
				if r.isServedAfterRevert(getWitness(r)) {
					r.reportFailure("wrong answer: a read has missed an acknowledged write")
				}
			})
		})
	}
}

// The standby is down and every process restarts, so nothing differs from a history without the write.
func TestRevertWithoutAWitnessIsServed(t *testing.T) {
	var isServed bool
	runScript(t, func(r scriptedRun) { isServed = r.isServedAfterRevert() })
	testsupport.ExpectFailure(t, "bug-reverted-etcd-primary-serves", isServed,
		"a read has missed an acknowledged write")
}

// The reverted source lacks the deleted key too.
func TestRevertIsFoundAfterALostDelete(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		copied := r.clusters[protocol.Source].takeSnapshot()
		r.putKey("key", "value", 0)
		r.putKey("lock", "holder", 0)
		_, _ = r.send(r.gateways[0].Gateway, newDelete("lock", ""))
		r.sleep(time.Second)
		r.clusters[protocol.Source].isDestroyed = true
		r.restartGateways()
		r.revertSource(copied, 20)
		r.requireNoService(r.gateways[0].Gateway)
	})
}

// An etcd member that resumes from a pause can answer a linearizable read from an earlier revision.
func TestStaleReadsProveNoRevert(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		stale := r.clusters[protocol.Source].takeSnapshot()
		r.putKey("key", "value", 0)
		for _, p := range r.processes {
			p.staleSource = stale
		}
		r.cutProcesses(r.bridges, protocol.Source, r.now+2*callTimeout)
		r.sleep(3 * time.Second)
		isRestoreAlert := func(alert core.Alert) bool { return alert.Kind == core.AlertRestoreNeeded }
		if alerts := r.getSiteStatus().Alerts; slices.ContainsFunc(alerts, isRestoreAlert) {
			r.reportFailure("false revert: the status has the alerts %+v", alerts)
		}
		for _, p := range r.processes {
			p.staleSource = nil
		}
		r.sleep(time.Second)
		r.requireValue("key", "value")
	})
}
