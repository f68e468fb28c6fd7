package etcdmirror

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

func TestCurrentRevisionWaitsForTheStandby(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		r.buildUnsentReplay()
		revision, err := r.gateways[0].ReadRevision(r.withTimeout(r.ctx, 200*time.Millisecond))
		if replayed := r.clusters[protocol.Source].getRevision(); err == nil && revision > replayed {
			r.reportFailure("lost write: a client saw revision %d, and the standby has %d", revision, replayed)
		}
	})
}

func TestReplyToAWriteWaitsForTheStandby(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		r.pauseProcesses(r.bridges, 300*time.Millisecond)
		response, err := r.send(r.gateways[0].Gateway, newPut("key", "value", 0))
		if replayed := r.clusters[protocol.Source].getRevision(); err != nil {
			r.reportFailure("the put has failed: %v", err)
		} else if response.Header.Revision > replayed {
			r.reportFailure("lost write: revision %d was acknowledged, and the standby has %d",
				response.Header.Revision, replayed)
		}
	})
}

func TestDelayedStepDoesNotRestoreItsEpoch(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		source := r.clusters[protocol.Source]
		state := source.getState(protocol.Source)
		delayed := state.PlanGeneration(state.Epoch.Generation + 1).NewRequest()
		r.runSteps(promoteStep)
		if _, err := source.executeTxn(delayed); err != nil || source.getState(protocol.Source).IsPrimary() {
			r.reportFailure("silent divergence: a delayed step has made a second primary, or failed: %v", err)
		}
	})
}
