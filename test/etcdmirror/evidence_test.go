package etcdmirror

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// cutOrchestrator cuts only the orchestrator off from side.
func (r scriptedRun) cutOrchestrator(side protocol.Side) {
	r.processes[len(r.processes)-1].cutUntil[side] = r.now + time.Hour
}

func (r scriptedRun) startElectionFor(side protocol.Side, duration time.Duration) {
	r.clusters[side].leaderlessUntil = r.now + duration
	r.startElection(side, time.Millisecond)
}

// requireRecovery waits for timeout. expected is the kind of the last recovery, or "" for none.
func (r scriptedRun) requireRecovery(timeout time.Duration, expected string) {
	r.t.Helper()
	r.sleep(timeout)
	recovery := r.getRecord().LastRecovery
	if kind, _, _ := strings.Cut(recovery, " at epoch"); kind != expected {
		r.reportFailure("the last recovery is %q, expected %q", recovery, expected)
	}
}

// runInSyncMode runs script after the promote, while a client writes.
func runInSyncMode(t *testing.T, script func(scriptedRun)) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		r.startLoop(r.ctx, func() {
			_, _ = r.send(r.gateways[0].Gateway, newPut("key", "value", 0))
			r.sleep(100 * time.Millisecond)
		})
		script(r)
	})
}

func TestOrchestratorsOwnContactCausesNoRecovery(t *testing.T) {
	for _, side := range sides {
		for _, hidesGateways := range []bool{false, true} {
			runInSyncMode(t, func(r scriptedRun) {
				r.cutOrchestrator(side)
				r.leader.hidesGateways = hidesGateways
				r.requireRecovery(time.Minute, "")
			})
		}
	}
}

func TestStoppedMirrorIsDetectedByTheGatewaysOrTheOrchestrator(t *testing.T) {
	for _, hidesGateways := range []bool{false, true} {
		runInSyncMode(t, func(r scriptedRun) {
			if r.leader.hidesGateways = hidesGateways; !hidesGateways {
				r.cutOrchestrator(protocol.Source)
			}
			r.sleep(time.Second)
			r.pauseProcesses(r.processes[len(r.gateways):len(r.processes)-1], time.Minute)
			r.requireRecovery(1500*time.Millisecond, "detach")
		})
	}
}

func TestOperatorRollsBackFromALostTargetWithoutGatewayReports(t *testing.T) {
	runInSyncMode(t, func(r scriptedRun) {
		r.leader.hidesGateways, r.clusters[protocol.Target].isDestroyed = true, true
		r.requireRecovery(5*time.Second, "")
		r.runSteps(rollbackStep)
		r.requireValue("key", "value")
	})
}

func TestSlowElectionOfTheTargetCausesNoRecovery(t *testing.T) {
	runInSyncMode(t, func(r scriptedRun) {
		r.startElectionFor(protocol.Target, 10*time.Second)
		r.requireRecovery(time.Minute, "")
	})
}

func TestTargetThatElectsNoLeaderIsGivenUp(t *testing.T) {
	runInSyncMode(t, func(r scriptedRun) {
		r.startElectionFor(protocol.Target, time.Hour)
		r.requireRecovery(34*time.Second, "forced rollback")
	})
	runInSyncMode(t, func(r scriptedRun) {
		r.startElectionFor(protocol.Target, time.Hour)
		r.sleep(5 * time.Second)
		r.clusters[protocol.Target].isDestroyed = true
		r.requireRecovery(time.Second, "forced rollback")
	})
}
