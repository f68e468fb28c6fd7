//go:build faults

package audit_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// aimedStepTimeout ends an aimed fault that blocks its steps.
	aimedStepTimeout = 4 * time.Second
	// recoveryTimeout bounds the wait for a forced rollback or a detach.
	recoveryTimeout = 12 * time.Second
	// parkedPutCount exceeds the 1,024 calls that a server runs at a time.
	parkedPutCount = 1500
)

// promotion changes the epoch first, because a fault can hold up a move until its end.
var promotion = []core.Step{stepPromote, stepMoveAll}

// aimedFault is a fault at one mechanism of the data path.
type aimedFault struct {
	name string
	// losesCluster means that the fault starts in sync mode, and itself causes the change of the epoch. Any other fault
	// lasts through a promote or a rollback.
	losesCluster bool
	inject       func(r *auditRun, ctx context.Context, random *rand.Rand) (undo func())
}

var aimedFaults = []aimedFault{
	// A gateway resumes with requests, an epoch and subscriptions from before the handover.
	{name: "gateway-paused", inject: func(r *auditRun, _ context.Context, random *rand.Rand) func() {
		return r.selectGateway(random).Pause()
	}},
	{name: "gateway-cut", inject: (*auditRun).cutGatewayWithParkedCalls},
	// Requests reach the former primary after the fence.
	{name: "gateway-delayed", inject: func(r *auditRun, ctx context.Context, random *rand.Rand) func() {
		defer sleepFor(ctx, 500*time.Millisecond)
		return r.selectGateway(random).Delay(r.getGatewayClass(),
			50*time.Millisecond+drawDuration(random, 200*time.Millisecond))
	}},
	// GOAWAY crosses calls and streams.
	{name: "gateway-stopped", inject: func(r *auditRun, _ context.Context, random *rand.Rand) func() {
		return r.selectGateway(random).Stop()
	}},
	// Gateways without state must find the primary, and every watch resumes from history.
	{name: "gateways-restarted", inject: func(r *auditRun, ctx context.Context, random *rand.Rand) func() {
		restart := r.listGatewayProcesses().Kill()
		sleepFor(ctx, drawDuration(random, time.Second))
		restart()
		return func() {}
	}},
	{name: "replies-lost", inject: (*auditRun).loseReplies},
	{name: "watches-blocked", inject: (*auditRun).blockWatches},
	{name: "leader-paused", inject: func(r *auditRun, ctx context.Context, random *rand.Rand) func() {
		target := []string{scenario.TargetOldLeader, scenario.TargetNewLeader}[random.IntN(2)]
		leader := r.testbed.ResolveTarget(ctx, r.monitor, target, random)
		return injectAfter(drawDuration(random, 200*time.Millisecond), func() func() {
			return r.pauseProcess(leader[0])
		})
	}},
	// A quorum of v1 or v2 that restarts bumps its revision, with writes in flight.
	{name: "cluster-restarted", inject: func(r *auditRun, _ context.Context, random *rand.Rand) func() {
		nodes := r.testbed.Select(0, []testbed.Role{testbed.RoleSource, testbed.RoleTarget}[random.IntN(2)])
		return injectAfter(drawDuration(random, 600*time.Millisecond), func() func() {
			r.logEvent("restart the %s", nodes[0].Role)
			nodes.Kill()()
			return func() {}
		})
	}},
	{name: "target-deposed", losesCluster: true,
		inject: func(r *auditRun, ctx context.Context, random *rand.Rand) func() {
			return r.suspendCluster(ctx, random, testbed.RoleTarget)
		}},
	{name: "source-detached", losesCluster: true,
		inject: func(r *auditRun, ctx context.Context, random *rand.Rand) func() {
			return r.suspendCluster(ctx, random, testbed.RoleSource)
		}},
}

func parseAimedFaults(t *testing.T, list string) (faults []aimedFault) {
	if list == "all" {
		return aimedFaults
	}
	for name := range strings.SplitSeq(list, ",") {
		index := slices.IndexFunc(aimedFaults, func(known aimedFault) bool { return known.name == name })
		if index < 0 {
			t.Fatalf("-audit-faults names %q, which is not in aimedFaults", name)
		}
		faults = append(faults, aimedFaults[index])
	}
	return faults
}

// injectAimedFault reports whether it has left the target as the primary. Random faults are suspended meanwhile.
func (r *auditRun) injectAimedFault(ctx context.Context, random *rand.Rand, aimed aimedFault, isPromoted bool) bool {
	steps := promotion
	if isPromoted || aimed.losesCluster {
		steps = []core.Step{stepRollback}
	}
	func() {
		r.faultMutex.Lock()
		defer r.faultMutex.Unlock()
		if aimed.losesCluster {
			r.requireSeededSteps(ctx, promotion)
		}
		// Clients return to their servers, and equal subscriptions merge.
		sleepFor(ctx, time.Second)
		r.logEvent("aimed fault: %s", aimed.name)
		defer r.recorder.beginFault(false)()
		defer aimed.inject(r, ctx, random)()
		if !aimed.losesCluster {
			// The steps are completed below.
			_ = r.retrySteps(ctx, aimedStepTimeout, steps...)
		}
		sleepFor(ctx, 200*time.Millisecond+drawDuration(random, time.Second))
	}()
	r.logEvent("end of %s", aimed.name)
	sleepFor(ctx, drawDuration(random, 2*time.Second))
	if aimed.losesCluster {
		r.completeSteps(ctx, stepSeed)
	}
	r.completeSeededSteps(ctx, steps...)
	return slices.Contains(steps, stepPromote)
}

// injectAfter calls inject after delay, without blocking.
func injectAfter(delay time.Duration, inject func() (undo func())) (undo func()) {
	injected := make(chan func(), 1)
	time.AfterFunc(delay, func() { injected <- inject() })
	return func() { (<-injected)() }
}

// pauseProcess records the pause of etcd's leader if its cluster is the primary, or is being sealed as that.
func (r *auditRun) pauseProcess(process *testbed.Process) (resume func()) {
	// sealDelay covers a seal that is in flight, and its poll. One that is sent later must wait for the paused member.
	const sealDelay = 300 * time.Millisecond
	isPrimary := func() bool {
		latest := r.getLatestConfiguration(testbed.RoleSource)
		if target := r.getLatestConfiguration(testbed.RoleTarget); target.Epoch > latest.Epoch {
			latest = target
		}
		return string(latest.Primary) == string(process.Role)
	}
	isLeader, wasPrimary, isSealed := process.Etcd != nil && r.isLeader(process), isPrimary(), make(chan bool, 1)
	start, resumeProcess := r.recorder.getTime(), testbed.Processes{process}.Pause()
	time.AfterFunc(sealDelay, func() { isSealed <- isPrimary() })
	return func() {
		pause := faultRecord{Start: start, End: r.recorder.getTime()}
		if isLeader && pause.End-pause.Start > sealDelay && (wasPrimary || <-isSealed) {
			r.recorder.updateRecord(func(r *record) { r.MemberPauses = append(r.MemberPauses, pause) })
		}
		resumeProcess()
	}
}

func (r *auditRun) isLeader(process *testbed.Process) bool {
	index := slices.Index(r.testbed.Select(0, process.Role), process)
	status := r.monitor.Sites[0].GetView(process.Role).Nodes[index].Status
	return status != nil && status.IsLeader
}

// listGatewayProcesses returns the processes at the addresses of ListGateways, in that order.
func (r *auditRun) listGatewayProcesses() testbed.Processes {
	if r.setup == setupDirect {
		return r.testbed.Select(0, testbed.RoleBridge)
	}
	return r.testbed.Select(0, testbed.RoleGateway)
}

// getGatewayClass returns the class of the traffic between a gateway and the clusters. On a bridge it includes that of
// the gateway's clients.
func (r *auditRun) getGatewayClass() fault.Class {
	if r.setup == setupDirect {
		return fault.ClassClient
	}
	return fault.ClassLink
}

func (r *auditRun) selectGateway(random *rand.Rand) testbed.Processes {
	gateways := r.listGatewayProcesses()
	return testbed.Processes{gateways[random.IntN(len(gateways))]}
}

// cutGatewayWithParkedCalls cuts a gateway off from the clusters, and sends it more puts than it runs. Its GOAWAY then
// refuses the parked ones, which gRPC sends again.
func (r *auditRun) cutGatewayWithParkedCalls(_ context.Context, random *rand.Rand) (undo func()) {
	index := random.IntN(len(r.listGatewayProcesses()))
	a := r.createActor(fmt.Sprint("burst-", random.Uint32()))
	disconnect := r.connectStock(a, r.createStockConfig(r.getSite().ListGateways()[index:index+1]))
	a.recordOperation(operation{Kind: kindKeyRead, Key: burstKey}, 0)
	heal := r.listGatewayProcesses()[index : index+1].Partition(r.getGatewayClass())
	var burst sync.WaitGroup
	burst.Go(func() {
		runConcurrently(parkedPutCount, func(int) {
			a.recordOperation(operation{Kind: kindPut, Key: burstKey, Value: a.createValue(0)}, 2*stockTimeout)
		})
	})
	time.Sleep(time.Second)
	return func() {
		heal()
		burst.Wait()
		disconnect()
	}
}

// loseReplies lets all clients' requests execute, and then breaks their connections, so that they are sent again.
func (r *auditRun) loseReplies(_ context.Context, random *rand.Rand) (undo func()) {
	for _, a := range r.actors {
		a.gate.losesReplies.Store(true)
	}
	return injectAfter(100*time.Millisecond+drawDuration(random, 400*time.Millisecond), func() func() {
		for _, a := range r.actors {
			a.gate.losesReplies.Store(false)
		}
		return func() {}
	})
}

// blockWatches stalls every third client while more events accumulate than a session buffers, so that their watches
// leave the shared subscriptions and catch up from history.
func (r *auditRun) blockWatches(ctx context.Context, _ *rand.Rand) (undo func()) {
	end := time.Now().Add(3 * time.Second)
	for index := 1; index < len(r.actors); index += 3 {
		r.actors[index].gate.stalledUntil.Store(&end)
	}
	for index := range 10 {
		r.actors[0].putLargeValue(index%2, maxPaddingBytes)
	}
	return func() { sleepFor(ctx, time.Until(end)) }
}

// suspendCluster stops the mirror in sync mode, so that the target has writes that the source lacks. It then pauses a
// gateway and the cluster of role, until the other cluster writes alone. Both resume with the previous epoch.
func (r *auditRun) suspendCluster(ctx context.Context, random *rand.Rand, role testbed.Role) (undo func()) {
	syncEpoch := r.getLatestConfiguration(testbed.RoleTarget).Epoch
	bridges := r.testbed.Select(0, testbed.RoleBridge)
	heal := bridges.Partition(fault.ClassLink)
	var writers sync.WaitGroup
	for _, a := range r.actors {
		writers.Go(func() {
			a.recordOperation(operation{Kind: kindPut, Key: dataPrefix + "0", Value: a.createValue(0)}, 0)
		})
	}
	sleepFor(ctx, 100*time.Millisecond+drawDuration(random, 200*time.Millisecond))
	resumptions := []func(){r.selectGateway(random).Pause(), r.testbed.Select(0, role).Pause()}
	// The kill discards the changes that wait in the bridges' sockets.
	restart := bridges.Kill()
	heal()
	restart()
	survivor := map[testbed.Role]testbed.Role{
		testbed.RoleSource: testbed.RoleTarget, testbed.RoleTarget: testbed.RoleSource,
	}[role]
	err := testbed.WaitUntil(ctx, recoveryTimeout, func(context.Context) error {
		if latest := r.getLatestConfiguration(survivor); latest.Epoch <= syncEpoch ||
			string(latest.Primary) != string(survivor) || latest.Mode == replication.ModeSync {
			return fmt.Errorf("the %s has configuration %+v, expected it to write alone", survivor, latest)
		}
		return nil
	})
	if err != nil {
		r.t.Error(err)
	}
	return func() {
		for _, index := range random.Perm(len(resumptions)) {
			resumptions[index]()
			sleepFor(ctx, drawDuration(random, 300*time.Millisecond))
		}
		writers.Wait()
	}
}

// runSetupFaults kills, pauses or cuts off one process after another.
func (r *auditRun) runSetupFaults(ctx context.Context, random *rand.Rand) {
	targets := []string{
		scenario.TargetOldLeader, scenario.TargetOldFollower, scenario.TargetNewLeader, scenario.TargetNewFollower,
		scenario.TargetOrchestrator, scenario.TargetMirror, scenario.TargetMirror,
	}
	if r.setup != setupDirect {
		targets = append(targets, slices.Repeat([]string{scenario.TargetOneGateway}, 3)...)
	}
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 2*time.Second)) {
		r.faultMutex.RLock()
		target, choice := targets[random.IntN(len(targets))], random.IntN(3)
		duration := drawDuration(random, maxFaultDuration)
		processes := r.testbed.ResolveTarget(ctx, r.monitor, target, rand.New(rand.NewPCG(random.Uint64(), 0)))
		if len(processes) > 0 && processes[0].IsHealthy() {
			endFault := r.recorder.beginFault(true)
			undo := []func() func(){
				processes.Kill, func() func() { return r.pauseProcess(processes[0]) },
				func() func() { return processes.Partition(fault.AllClasses) },
			}[choice]()
			r.logEvent("fault: %s %s (%s) for %.1fs", []string{"kill", "pause", "partition"}[choice], target,
				processes[0].Name, duration.Seconds())
			time.Sleep(duration)
			undo()
			endFault()
		}
		r.faultMutex.RUnlock()
	}
}
