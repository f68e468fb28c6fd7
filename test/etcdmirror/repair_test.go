package etcdmirror

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// deleteFromKey is "etcdctl del --from-key" on a member of side.
func (s *simulation) deleteFromKey(side protocol.Side, key string) {
	_, _ = s.clusters[side].executeTxn(newTxn(newDelete(key, allKeys)))
}

func TestDirectDeleteOnThePrimaryStopsNoGateway(t *testing.T) {
	for name, steps := range map[string][]core.Step{
		"before the seed": nil, "async": {seedStep}, "sync": {seedStep, promoteStep},
		"retired": {seedStep, promoteStep, {Action: core.ActionRetire}},
	} {
		for _, restartsGateways := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				runScript(t, func(r scriptedRun) {
					r.runSteps(steps...)
					gateway := r.gateways[0].Gateway
					liveID, endedID := r.grantLease(gateway, longTTL), r.grantLease(gateway, longTTL)
					r.putKey("lock", "holder", liveID)
					r.putKey("tmp", "value", 0)
					primary := r.getPrimary()
					r.deleteFromKey(primary, "tmp")
					_ = r.clusters[primary].revokeLease(endedID)
					if restartsGateways {
						r.restartGateways()
					}
					r.sleep(3 * time.Second)
					if r.getPrimary() != primary {
						// The repair was too late for the orchestrator, so the delete is a stray write.
						if strays := r.leader.monitor.DescribeCluster(primary).Adapter.Strays; len(strays.Keys) != 1 {
							r.reportFailure("the former primary has the strays %+v, expected the deleted key", strays)
						}
						return
					}
					r.requireValue("tmp", "")
					r.requireValue("lock", "holder")
					ttls, err := r.gateways[0].Renew(r.withTimeout(r.ctx, requestTimeout), []int64{liveID, endedID})
					if err != nil || ttls[0] != longTTL || ttls[1] != 0 {
						r.reportFailure("the renewal returned %v and %v, expected [%d 0]", ttls, err, longTTL)
					}
					if len(steps) < 3 {
						r.runSteps(seedStep, promoteStep)
						r.requireValue("tmp", "")
					}
				})
			})
		}
	}
}

func TestDirectDeleteRightAfterAPromoteQuarantinesNoSource(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.putKey("tmp", "value", 0)
		r.runSteps(seedStep, promoteStep)
		r.deleteFromKey(protocol.Target, "tmp")
		r.sleep(5 * time.Second)
		r.requireValue("tmp", "")
		if strays := r.leader.monitor.DescribeCluster(protocol.Source).Adapter.Strays; strays.First != 0 {
			r.reportFailure("the source has the strays %+v, expected none", strays)
		}
	})
}

func TestDirectDeleteOnAClusterThatIsNoPrimaryIsQuarantined(t *testing.T) {
	for name, isDeposed := range map[string]bool{"standby": false, "former primary": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(r scriptedRun) {
				r.putKey("tmp", "value", 0)
				r.runSteps(seedStep)
				if isDeposed {
					r.runSteps(promoteStep)
					r.abandonCluster(protocol.Target, false)
				}
				r.deleteFromKey(protocol.Target, "tmp")
				revision := r.clusters[protocol.Target].getRevision()
				r.sleep(3 * time.Second)
				strays := r.leader.monitor.DescribeCluster(protocol.Target).Adapter.Strays
				if int64(strays.First) != revision || int64(strays.Last) != revision {
					r.reportFailure("the target has the strays %+v, expected revision %d", strays, revision)
				}
				r.requireValue("tmp", "value")
				r.discardStrays(protocol.Target, strays)
				r.runSteps(seedStep, promoteStep)
			})
		})
	}
}

func TestDelayedRepairRestoresNoEarlierEpoch(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		source := r.clusters[protocol.Source]
		r.runSteps(seedStep)
		deleted := source.getState(protocol.Source)
		keys, _ := source.executeTxn(protocol.NewDeletedKeysRequest(deleted))
		r.deleteFromKey(protocol.Source, "tmp")
		started, _ := source.executeTxn(protocol.NewRepairStartRequest())
		delayed := protocol.NewRepair(protocol.ParseRepairStart(started), deleted, keys).NewRequest()
		r.sleep(time.Second)
		r.runSteps(seedStep, promoteStep)
		r.deleteFromKey(protocol.Source, "tmp")
		if response, _ := r.clusters[protocol.Source].executeTxn(delayed); response.Succeeded {
			r.reportFailure("the delayed repair has made the standby a primary")
		}
	})
}

func TestWritesToAnEmptiedSourceAreQuarantined(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		r.clusters[protocol.Source].model = newModel()
		_, _ = r.clusters[protocol.Source].executeTxn(newTxn(newPut("direct", "value", 0)))
		r.sleep(5 * time.Second)
		strays := r.leader.monitor.DescribeCluster(protocol.Source).Adapter.Strays
		if strays.First != 2 {
			r.reportFailure("the source has the strays %+v, expected revision 2", strays)
		}
		r.discardStrays(protocol.Source, strays)
		r.runSteps(seedStep)
	})
}

// The repair gives the target a cursor at its seal, which the source has never reached.
func TestRepairOfASealedTargetIsNoWitnessAgainstATakeover(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		r.pauseProcesses(r.bridges, time.Minute)
		target := r.clusters[protocol.Target]
		for range 10 {
			_, _ = target.executeTxn(newTxn(newPut("direct", "value", 0)))
		}
		state := target.getState(protocol.Target)
		draining := state
		draining.Epoch.Mode = protocol.ModeDraining
		seal, _ := draining.PlanTransition(replication.Transition{Kind: replication.Rollback, From: 3,
			To: replication.Configuration{Epoch: 4, Mode: replication.ModeAsync}})
		seal.Previous = state
		_, _ = target.executeTxn(seal.NewRequest())
		r.deleteFromKey(protocol.Target, "tmp")
		r.sleep(10 * time.Second)
		r.putKey("key", "value", 0)
	})
}

func TestDeleteThatIsCompactedBeforeItsRepairStopsTheGateways(t *testing.T) {
	var err error
	runScript(t, func(r scriptedRun) {
		source := r.clusters[protocol.Source]
		r.deleteFromKey(protocol.Source, allKeys)
		_ = source.compactHistory(source.getRevision())
		_, err = r.send(r.gateways[0].Gateway, newPut("key", "value", 0))
	})
	testsupport.ExpectFailure(t, "bug-compacted-delete-stops-gateways", err != nil, "the put has failed: %v", err)
}

// unwatchableCluster stands for one whose watch cannot deliver a delete of millions of keys in time.
type unwatchableCluster struct{ etcd.Cluster }

func (c unwatchableCluster) OpenReader(ctx context.Context, _ int64) etcd.Reader {
	return c.Cluster.OpenReader(ctx, math.MaxInt32)
}

func TestRepairNeedsNoWatch(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.pauseProcesses(r.processes, time.Minute)
		r.sleep(time.Second)
		source := r.clusters[protocol.Source]
		for index := range 500 {
			if index == 250 {
				r.deleteFromKey(protocol.Source, allKeys)
			}
			_, _ = source.executeTxn(newTxn(newPut("direct", "value", 0)))
		}
		site := r.getOtherSite(migrationID, false)
		site.Clusters[protocol.Source] = unwatchableCluster{site.Clusters[protocol.Source]}
		if _, err := r.send(r.startGateway(site), newPut("key", "value", 0)); err != nil {
			r.reportFailure("the put after the delete has failed: %v", err)
		}
	})
}
