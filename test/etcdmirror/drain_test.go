package etcdmirror

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

// revokeInDrain starts step, calls inject once the primary drains, and requires that a revocation then takes under 2 s.
func (r scriptedRun) revokeInDrain(step core.Step, inject func()) {
	r.t.Helper()
	primary := r.getPrimary()
	leaseID := r.grantLease(r.gateways[0].Gateway, longTTL)
	r.putKey("lock", "holder", leaseID)
	r.startTask(func() { r.runStep(step, stepTimeout) })
	for r.clusters[primary].getState(primary).Epoch.Mode != protocol.ModeDraining && r.now < time.Minute {
		r.sleep(time.Millisecond)
	}
	inject()
	r.sleep(200 * time.Millisecond)
	if err := r.gateways[0].Revoke(r.withTimeout(r.ctx, 2*time.Second), leaseID); err != nil {
		r.reportFailure("no progress: the revocation has failed: %v", err)
	}
	r.requireValue("lock", "")
}

func TestDrainWithoutAnOrchestratorHoldsNoRevocationForGood(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		r.revokeInDrain(promoteStep, func() {
			r.pauseProcesses([]*process{r.processes[len(r.processes)-1], r.leader.process}, 10*time.Second)
		})
		r.sleep(15 * time.Second)
		r.runSteps(promoteStep)
		r.requireValue("lock", "")
	})
}

func TestRollbackThatWaitsForAMemberHoldsNoRevocationForGood(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		r.revokeInDrain(rollbackStep, func() {
			r.clusters[protocol.Source].formerLeader.pausedUntil = r.now + 10*time.Second
			r.startElection(protocol.Source, r.latency)
		})
		r.sleep(15 * time.Second)
		if !r.clusters[protocol.Source].getState(protocol.Source).IsPrimary() {
			r.reportFailure("no progress: the source is not the primary after its member has returned")
		}
		r.requireValue("lock", "")
	})
}

// Random seeds rarely put a later revision of the former primary into the batch of its seal.
func TestMirrorReplaysNothingAfterASeal(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		source, target := &r.clusters[protocol.Source], &r.clusters[protocol.Target]
		r.startTask(func() { r.runStep(promoteStep, stepTimeout) })
		for source.getState(protocol.Source).Epoch.Primary != protocol.Target && r.now < time.Minute {
			if target.getState(protocol.Target).Epoch.Mode == protocol.ModeDraining {
				source.watchesHeldUntil = r.now + tickInterval
			}
			r.sleep(time.Millisecond)
		}
		_, _ = source.executeTxn(newTxn(newPut("stray", "value", 0)))
		r.sleep(time.Second)
		if pairs := listClientPairs(target.history[target.getRevision()].pairs); len(pairs) > 0 {
			r.reportFailure("wrong event: the target has replayed %v from after the seal", pairs)
		}
		if !target.getState(protocol.Target).IsPrimary() {
			r.reportFailure("no progress: the target has not replayed the seal")
		}
	})
}
