package etcdmirror

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
)

// requireFullService requires what a full etcd offers: everything but puts and grants.
func (r scriptedRun) requireFullService(leaseID int64) {
	r.t.Helper()
	gateway := r.gateways[0].Gateway
	r.requireValue("key", "value")
	if ttls, err := gateway.Renew(r.withTimeout(r.ctx, requestTimeout), []int64{leaseID}); err != nil || ttls[0] == 0 {
		r.reportFailure("no progress: the renewal returned %v and %v", ttls, err)
	}
	if _, err := r.send(gateway, newDelete("key", "")); err != nil {
		r.reportFailure("no progress: the delete has failed: %v", err)
	}
	if _, err := r.send(gateway, newPut("key", "other", 0)); !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
		r.reportFailure("wrong answer: the put returned %v, expected %v", err, rpctypes.ErrGRPCNoSpace)
	}
}

func TestFullClusterTakesEveryRecovery(t *testing.T) {
	for name, inject := range map[string]func(scriptedRun){
		"lost source": func(r scriptedRun) { r.clusters[protocol.Source].isDestroyed = true },
		"lost target": func(r scriptedRun) { r.clusters[protocol.Target].isDestroyed = true },
		"refused replay": func(r scriptedRun) {
			_, _ = r.send(r.gateways[0].Gateway, newDelete("other", ""))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(r scriptedRun) {
				r.runSteps(seedStep, promoteStep)
				leaseID := r.grantLease(r.gateways[0].Gateway, longTTL)
				r.putKey("key", "value", 0)
				r.putKey("other", "value", 0)
				r.clusters[protocol.Source].isFull, r.clusters[protocol.Target].isFull = true, true
				inject(r)
				r.sleep(3 * time.Second)
				r.requireFullService(leaseID)
			})
		})
	}
}

func TestFullTargetHandsOverToTheSource(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		r.clusters[protocol.Target].isFull = true
		r.runSteps(rollbackStep)
		r.putKey("key", "value", 0)
		r.requireRecovery(3*time.Second, "")
	})
}

func TestFullSourceCancelsItsMigration(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep)
		leaseID := r.grantLease(r.gateways[0].Gateway, longTTL)
		r.putKey("key", "value", 0)
		r.clusters[protocol.Source].isFull = true
		r.runSteps(core.Step{Action: core.ActionCancel})
		r.requireFullService(leaseID)
	})
}
