package etcdmirror

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
)

const stepTimeout = 20 * time.Second

// scriptedRun is a simulation without clients or random faults. Its methods run in the script's task.
type scriptedRun struct {
	*simulation
	t *testing.T
}

func runScript(t *testing.T, script func(scriptedRun)) {
	s := newSimulation(8, t.Logf)
	s.startServers()
	s.startTask(func() {
		defer s.stop()
		s.sleep(time.Second)
		script(scriptedRun{s, t})
	})
	s.runEvents()
	if s.violation != "" {
		t.Error(s.violation)
	}
}

// reportFailure has the form of a violation, which package mutation looks for. The script continues.
func (r scriptedRun) reportFailure(format string, arguments ...any) {
	r.t.Helper()
	r.t.Errorf("at %v: %s", r.now, fmt.Sprintf(format, arguments...))
}

// runSteps restores the standby whenever a step asks for that.
func (r scriptedRun) runSteps(steps ...core.Step) {
	r.t.Helper()
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	r.startLoop(ctx, r.followInstruction)
	for _, step := range steps {
		if !r.runStep(step, stepTimeout) {
			r.reportFailure("%s has failed: %s", step, r.lastMessage)
		}
	}
	cancel()
	r.sleep(time.Second)
}

func (r scriptedRun) send(gateway *etcd.Gateway, operation *pb.RequestOp) (*pb.TxnResponse, error) {
	return gateway.Txn(r.withTimeout(r.ctx, requestTimeout), newTxn(operation))
}

func (r scriptedRun) putKey(key, value string, leaseID int64) {
	r.t.Helper()
	if _, err := r.send(r.gateways[0].Gateway, newPut(key, value, leaseID)); err != nil {
		r.reportFailure("the put of %s has failed: %v", key, err)
	}
	r.sleep(200 * time.Millisecond)
}

func (r scriptedRun) grantLease(gateway *etcd.Gateway, ttl int64) int64 {
	r.t.Helper()
	ctx := context.WithValue(r.withTimeout(r.ctx, requestTimeout), grantCallKey{}, &grantCall{})
	lease, err := gateway.Grant(ctx, protocol.Lease{TTL: ttl})
	if err != nil {
		r.reportFailure("the grant has failed: %v", err)
	}
	return lease.ID
}

// requireValue requires that every gateway reads expected, which is "" for an absent key.
func (r scriptedRun) requireValue(key, expected string) {
	r.t.Helper()
	for index, gateway := range r.gateways {
		response, err := r.send(gateway.Gateway, newRange(key, ""))
		actual := ""
		if err == nil && response.Responses[0].GetResponseRange().Count > 0 {
			actual = string(response.Responses[0].GetResponseRange().Kvs[0].Value)
		}
		if err != nil || actual != expected {
			r.reportFailure("gateway %d has read %s as %q with error %v, expected %q", index, key, actual, err,
				expected)
		}
	}
}

func (r scriptedRun) requireNoService(gateway *etcd.Gateway) {
	r.t.Helper()
	for _, operation := range []*pb.RequestOp{newPut("refused", "value", 0), newRange("key", "")} {
		if response, err := r.send(gateway, operation); err == nil {
			r.reportFailure("the gateway has answered %v with %v, expected no answer", operation, response)
		}
	}
}

// restartGateways also drops their witnesses.
func (r scriptedRun) restartGateways() {
	for _, p := range r.processes[:len(r.gateways)] {
		p.restart()
	}
}

func (r scriptedRun) startGateway(site etcd.Site) *etcd.Gateway {
	gateway := &etcd.Gateway{Site: site, LeaseSerial: r.random.Uint64()}
	for _, side := range sides {
		r.startTask(func() { gateway.PollEpoch(r.ctx, side) })
	}
	return gateway
}

// getOtherSite returns the access of a process whose plan has id, and has the sides swapped if isSwapped.
func (r scriptedRun) getOtherSite(id protocol.MigrationID, isSwapped bool) etcd.Site {
	site := (&process{simulation: r.simulation}).getSite()
	if site.Migration = id; isSwapped {
		site.Clusters[0], site.Clusters[1] = site.Clusters[1], site.Clusters[0]
	}
	return site
}

// runEarlierMigration returns the target of a retired migration with the id migrationID.
func runEarlierMigration(t *testing.T) (target *model) {
	runScript(t, func(r scriptedRun) {
		r.putKey("key", "earlier", 0)
		r.runSteps(seedStep, promoteStep, core.Step{Action: core.ActionRetire})
		target = r.clusters[protocol.Target].takeSnapshot()
	})
	return target
}

func TestStartingGatewayRefusesAnEmptiedSource(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		r.clusters[protocol.Source].model, r.clusters[protocol.Target].isDestroyed = newModel(), true
		r.restartGateways()
		r.requireNoService(r.gateways[0].Gateway)
		r.requireNoService(r.startGateway(r.getOtherSite(0, false)))
	})
}

func TestGatewayWithSwappedClustersServesNoStandby(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		for _, step := range []core.Step{seedStep, promoteStep, rollbackStep} {
			r.runSteps(step)
			r.putKey("key", step.String(), 0)
			r.requireNoService(r.startGateway(r.getOtherSite(migrationID, true)))
			r.requireValue("key", step.String())
		}
	})
}

func TestRunningGatewayWritesNothingToAnotherSource(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		other := newModel()
		other.createIdentity(migrationID + 1)
		for range 5 {
			_, _ = other.executeTxn(newTxn(newPut("key", "other", 0)))
		}
		revision := other.getRevision()
		r.clusters[protocol.Source].model = other
		r.requireNoService(r.gateways[0].Gateway)
		if other.getRevision() != revision {
			r.reportFailure("the other cluster has the revision %d, expected %d", other.getRevision(), revision)
		}
	})
}

func TestGatewayIgnoresTheTargetOfAnotherMigration(t *testing.T) {
	earlier := runEarlierMigration(t)
	runScript(t, func(r scriptedRun) {
		r.clusters[protocol.Source].model = newModel()
		r.clusters[protocol.Source].createIdentity(migrationID + 1)
		gateway := r.startGateway(r.getOtherSite(migrationID+1, false))
		for _, p := range r.processes {
			p.pausedUntil = r.now + time.Minute
		}
		r.clusters[protocol.Target] = simulatedCluster{model: earlier, term: 1}
		r.sleep(time.Second)
		revision := earlier.getRevision()
		if _, err := r.send(gateway, newPut("key", "current", 0)); err != nil || earlier.getRevision() != revision {
			r.reportFailure("the put returned %v and took the target from revision %d to %d, expected it on the source",
				err, revision, earlier.getRevision())
		}
	})
}

// The second migration returns to the addresses of the first one's source.
func TestProcessesOfAnEarlierMigrationStopAtTheNextSeed(t *testing.T) {
	const earlierID = migrationID + 1
	runScript(t, func(r scriptedRun) {
		// The source was the target of migration earlierID.
		source := newModel()
		source.createIdentity(earlierID)
		attach := replication.Transition{Kind: replication.Attach, From: 1, To: replication.Configuration{Epoch: 2}}
		response, _ := source.executeTxn(protocol.NewStateRequest(0))
		state, _ := protocol.ParseOwnState(protocol.Source, earlierID, response)
		step, _ := state.PlanTransition(attach)
		step.Next = protocol.Epoch{Number: 5 << 32, Tenure: 3 << 32, Primary: protocol.Target}
		_, _ = source.executeTxn(step.NewRequest())
		source.createIdentity(migrationID)
		r.clusters[protocol.Source].model = source
		r.restartGateways()
		earlierSite := r.getOtherSite(earlierID, true)
		gateway := r.startGateway(earlierSite)
		bridge := &etcd.Bridge{Site: earlierSite, ReportError: func(protocol.Side, error) {}}
		r.startTask(func() { bridge.MaintainLeases(r.ctx, protocol.Target) })
		if _, err := r.send(gateway, newPut("key", "before", 0)); err != nil {
			r.reportFailure("the earlier gateway has failed before the seed: %v", err)
		}

		r.runSteps(seedStep)
		r.requireNoService(gateway)
		r.requireNoService(r.startGateway(r.getOtherSite(0, true)))
		r.putKey("lock", "holder", r.grantLease(r.gateways[0].Gateway, minTTL))
		r.sleep(3 * minTTL * time.Second)
		r.requireValue("lock", "")
	})
}

func TestSeedNeedsANewMigrationID(t *testing.T) {
	clone := newModel()
	clone.createIdentity(migrationID + 1)
	for name, test := range map[string]struct {
		source   *model
		expected string
	}{
		"id of the retired migration": {runEarlierMigration(t), "next: cutover init"},
		"another cluster":             {clone, "does not belong to the plan's migration"},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(r scriptedRun) {
				r.clusters[protocol.Source].model = test.source
				r.restartGateways()
				revision := test.source.getRevision()
				if r.runStep(seedStep, stepTimeout) || !strings.Contains(r.lastMessage, test.expected) ||
					test.source.getRevision() != revision {
					r.reportFailure("the seed has ended with %q at revision %d, expected %q at %d", r.lastMessage,
						test.source.getRevision(), test.expected, revision)
				}
			})
		})
	}
}

func TestInitIsRefusedDuringAMigration(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		site := r.getOtherSite(0, false)
		if err := site.CreateIdentity(r.ctx, migrationID+2); err != nil {
			r.reportFailure("a second init has failed: %v", err)
		}
		r.runSteps(seedStep)
		if err := site.CreateIdentity(r.ctx, migrationID+1); !errors.Is(err, protocol.ErrRefused) {
			r.reportFailure("an init during the migration returned %v, expected a refusal", err)
		}
		r.runSteps(promoteStep)
		if err := site.CheckTargetIsNoPrimary(r.ctx); !errors.Is(err, protocol.ErrRefused) {
			r.reportFailure("the check of a promoted target returned %v, expected a refusal", err)
		}
		r.runSteps(core.Step{Action: core.ActionRetire})
		if err := r.getOtherSite(0, true).CreateIdentity(r.ctx, migrationID+1); err != nil {
			r.reportFailure("an init of the retired target has failed: %v", err)
		}
	})
}

func TestStartingGatewayWritesNothingToAFormerPrimary(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, promoteStep)
		r.abandonCluster(protocol.Target, false)
		r.sleep(time.Second)
		revision := r.clusters[protocol.Target].getRevision()
		r.processes[0].cutUntil[protocol.Source] = r.now + time.Second
		r.restartGateways()
		r.putKey("key", "value", 0)
		if actual := r.clusters[protocol.Target].getRevision(); actual != revision {
			r.reportFailure("the former primary is at revision %d, expected %d", actual, revision)
		}
	})
}

func TestCopyOfACancelledSourceNeedsANewID(t *testing.T) {
	runScript(t, func(r scriptedRun) {
		r.runSteps(seedStep, core.Step{Action: core.ActionCancel})
		state, err := r.getOtherSite(migrationID, false).ReadState(r.ctx, protocol.Source, 0)
		copied := state
		copied.ClusterID++
		if err != nil || !state.HasUsableIdentity() || copied.HasUsableIdentity() {
			r.reportFailure("the id is usable on the source: %v (error %v), and on its copy: %v; expected the first",
				state.HasUsableIdentity(), err, copied.HasUsableIdentity())
		}
	})
}
