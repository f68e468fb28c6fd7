//go:build faults

package audit_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
)

const maxFaultDuration = 2500 * time.Millisecond

// runFaults injects one fault after another. Two of these loops run at once, and only one damages disks.
func (r *auditRun) runFaults(ctx context.Context, random *rand.Rand, damagesDisks bool) {
	for sleepFor(ctx, drawDuration(random, 3*time.Second)); ctx.Err() == nil; sleepFor(ctx,
		drawDuration(random, 4*time.Second)) {
		r.faultMutex.RLock()
		duration := drawDuration(random, maxFaultDuration)
		if damagesDisks && random.IntN(3) == 0 {
			r.damageDisk(random, duration)
		} else {
			r.interruptProcesses(ctx, random, duration)
		}
		r.faultMutex.RUnlock()
	}
}

func (r *auditRun) interruptProcesses(ctx context.Context, random *rand.Rand, duration time.Duration) {
	targets := []string{
		scenario.TargetOldLeader, scenario.TargetOldLeader, scenario.TargetOldFollower, scenario.TargetNewLeader,
		scenario.TargetNewLeader,
		scenario.TargetNewFollower, scenario.TargetOrchestrator, scenario.TargetMirror, scenario.TargetMirror,
		scenario.TargetClusterLink, scenario.TargetClusterLink, scenario.TargetOldCluster, scenario.TargetNewCluster,
	}
	target, choice := targets[random.IntN(len(targets))], random.IntN(5)
	processes := r.testbed.ResolveTarget(ctx, r.monitor, target, rand.New(rand.NewPCG(random.Uint64(), 0)))
	if len(processes) == 0 {
		return // The source is lost.
	}
	defer r.recorder.beginFault(len(processes) == 1 || target == scenario.TargetClusterLink)()
	var action string
	var undo func()
	switch {
	case target == scenario.TargetClusterLink:
		action, undo = "cut", processes.Partition(fault.ClassLink)
	case choice < 2:
		action, undo = "kill", processes.Kill()
	case choice == 2:
		action, undo = "pause", processes.Pause()
	case choice == 3:
		action, undo = "partition", processes.Partition(fault.AllClasses)
	default:
		action, undo = "partition from peers", processes.Partition(fault.ClassPeer)
	}
	r.logEvent("fault: %s %s (%s) for %.1fs", action, target, processes[0].Name, duration.Seconds())
	time.Sleep(duration)
	undo()
}

// damageDisk stays within the documented assumptions: in each Raft group it empties or
// corrupts only a fixed minority, or in every third run restores old copies of one node.
func (r *auditRun) damageDisk(random *rand.Rand, duration time.Duration) {
	replicas := r.testbed.Select(0,
		[]testbed.Role{testbed.RoleSource, testbed.RoleTarget, testbed.RoleOrchestrator}[random.IntN(3)])
	offset := random.IntN(len(replicas) / 2)
	action, processes := "erase", testbed.Processes{replicas[(int(r.seed%15)+offset)%len(replicas)]}
	damage := processes.EraseDisks
	if r.seed%3 == 0 {
		action, processes = "restore an old copy of", testbed.Processes{replicas[int(r.seed%15)%len(replicas)]}
		var err error
		if damage, err = processes.CopyDisks(); err != nil {
			r.t.Error(err)
			return
		}
		time.Sleep(duration)
	} else if random.IntN(3) == 0 {
		action, damage = "corrupt", func() error { return processes.CorruptDisks(rand.New(rand.NewPCG(r.seed, 0))) }
	}
	r.logEvent("fault: %s the disk of %s", action, processes[0].Name)
	defer r.recorder.beginFault(true)()
	defer processes.Kill()()
	if err := damage(); err != nil {
		r.t.Error(err)
	}
	time.Sleep(duration / 4)
}

// destroyTarget erases all target disks in sync mode. No other fault runs meanwhile,
// because after a detach the loss of the target is outside the promises.
func (r *auditRun) destroyTarget(ctx context.Context, random *rand.Rand) {
	r.faultMutex.Lock()
	defer r.faultMutex.Unlock()
	r.requireSuccess(r.monitor.WaitUntilReady(ctx))
	r.requireSuccess(r.retrySteps(ctx, progressTimeout, stepSeed, stepPromote))
	sleepFor(ctx, drawDuration(random, time.Second))
	endFault := r.recorder.beginFault(true)
	// While the link is cut, the target commits changes that the source never gets.
	heal := r.testbed.Select(0, testbed.RoleBridge).Partition(fault.ClassLink)
	time.Sleep(drawDuration(random, 200*time.Millisecond))
	nodes := r.testbed.Select(0, testbed.RoleTarget)
	restart := nodes.Kill()
	heal()
	if latest := r.getLatestConfiguration(testbed.RoleTarget); latest.Mode == replication.ModeSync {
		r.logEvent("fault: destroy the target at epoch %d", latest.Epoch)
		r.requireSuccess(nodes.EraseDisks())
	}
	time.Sleep(drawDuration(random, maxFaultDuration))
	restart()
	endFault()
	r.requireSuccess(r.retrySteps(ctx, progressTimeout, stepRollback))
}

func (r *auditRun) getLatestConfiguration(role testbed.Role) (latest replication.Configuration) {
	for _, node := range r.monitor.Sites[0].GetView(role).Nodes {
		if node.Status != nil && node.Status.Control.Configuration.Epoch > latest.Epoch {
			latest = node.Status.Control.Configuration
		}
	}
	return latest
}

// loseSource ends the source permanently after a promote, while clients use it. No other fault
// runs until the detach, because after a rollback the loss of the source is outside the promises.
func (r *auditRun) loseSource(ctx context.Context, random *rand.Rand) {
	r.faultMutex.Lock()
	defer r.faultMutex.Unlock()
	r.requireSuccess(r.monitor.WaitUntilReady(ctx))
	r.requireSuccess(r.retrySteps(ctx, progressTimeout, stepSeed,
		core.Step{Action: core.ActionRollback, Group: groups[1]}, stepPromote))
	sleepFor(ctx, drawDuration(random, time.Second))
	defer r.recorder.beginFault(true)()
	nodes := r.testbed.Select(0, testbed.RoleSource)
	defer nodes.Terminate()
	isUnresponsive := random.IntN(2) == 0
	r.logEvent("fault: lose the source, silently: %t", isUnresponsive)
	if isUnresponsive {
		nodes.Pause()
	} else {
		nodes.Terminate()
	}
	r.requireSuccess(testbed.WaitUntil(ctx, progressTimeout, func(context.Context) error {
		if latest := r.getLatestConfiguration(testbed.RoleTarget); latest.Primary != r.getSite().Target.Name ||
			latest.Mode != replication.ModeAsync {
			return fmt.Errorf("the target has configuration %+v, expected a detach", latest)
		}
		return nil
	}))
}

// replaceBridge runs bridge index as a child of the audit, because the testbed sends no SIGTERM.
// restart sends it, waits for the exit, and returns the bridge to the testbed.
func (r *auditRun) replaceBridge(index int) (restart func(context.Context) error) {
	process := r.testbed.Select(0, testbed.RoleBridge)[index]
	startInTestbed := testbed.Processes{process}.Kill()
	child, err := testbed.StartChild(r.binary, process.Arguments, process.LogPath, func(output io.Reader) {
		_, _ = io.Copy(io.Discard, output)
	})
	r.requireSuccess(err)
	r.t.Cleanup(child.Kill)
	return func(ctx context.Context) error {
		r.logEvent("SIGTERM to %s", process.Name)
		child.SendSignal(syscall.SIGTERM)
		select {
		case <-child.Exited():
		case <-time.After(progressTimeout):
			return fmt.Errorf("%s still runs %s after SIGTERM", process.Name, progressTimeout)
		}
		r.logEvent("%s has exited", process.Name)
		startInTestbed()
		if exit := child.DescribeExit(process.Name); !strings.Contains(exit.Error(), "(exit status 0)") {
			return exit
		}
		return r.monitor.WaitUntilReady(ctx)
	}
}

// connectionGate stalls all connections of one client, in both directions.
type connectionGate struct {
	dialer       net.Dialer
	stalledUntil atomic.Pointer[time.Time]
	// losesReplies lets requests pass. A connection that receives anything meanwhile is unresponsive, and breaks
	// afterwards.
	losesReplies atomic.Bool
}

type gatedConnection struct {
	net.Conn
	gate *connectionGate
}

func (g *connectionGate) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	connection, err := g.dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return gatedConnection{connection, g}, nil
}

func (g *connectionGate) waitUntilOpen() {
	if end := g.stalledUntil.Load(); end != nil {
		time.Sleep(time.Until(*end))
	}
}

func (c gatedConnection) Read(buffer []byte) (int, error) {
	defer c.gate.waitUntilOpen()
	count, err := c.Conn.Read(buffer)
	for ; c.gate.losesReplies.Load(); time.Sleep(10 * time.Millisecond) {
		count, err = 0, syscall.ECONNRESET
	}
	return count, err
}

func (c gatedConnection) Write(data []byte) (int, error) {
	c.gate.waitUntilOpen()
	return c.Conn.Write(data)
}

// runClientStalls cuts off the last client of each kind, often past its lock's TTL and its group's
// fence. The other clients are never stalled, so that their waits measure the servers.
func (r *auditRun) runClientStalls(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		sleepFor(ctx, drawDuration(random, 6*time.Second))
		duration := drawDuration(random, 2*shortTTL)
		for _, a := range r.actors {
			if a.isStalled {
				a.gate.stalledUntil.Store(new(time.Now().Add(duration)))
			}
		}
		sleepFor(ctx, duration)
	}
}
