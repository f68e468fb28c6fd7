package simulation

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

const (
	// nodeInterval is the period of a node's probes, lease ticks, acknowledgements and status.
	nodeInterval = 100 * time.Millisecond
	// callTimeout is how long a node works on a call.
	callTimeout = time.Second
	// aloneToken marks the command with which a standalone primary resumes unaided.
	aloneToken = 1
)

// node drives package serving and a state machine, as store.Node does.
type node struct {
	process
	*cluster
	address string
	// checkpoint and a complete staged seed survive a crash.
	checkpoint *storedImage
	staged     stagedSeed
	// The node applies nothing before stalledUntil, and acts as a leader until leadsUntil.
	stalledUntil, leadsUntil time.Duration
	nodeMemory
}

// nodeMemory is what a crash erases.
type nodeMemory struct {
	acknowledgementLogger serving.AcknowledgementLogger

	machine      *state.Machine
	appliedCount int
	recovering   bool
	peerState    state.PeerState
	view         *state.View
	// roleSerial counts the changes of view.GetRole().
	roleSerial int
	roleSince  time.Duration
	proposals  map[*state.Command]func(state.Result)
	waiters    []waiter
	// openBatches has the batch that each group's next relayed write joins.
	openBatches map[string]*relayedBatch
	// watchCursor is the last revision that the checker's watch on this node has received.
	watchCursor kv.Revision

	ticker       lease.Ticker
	grace        lease.Grace
	tickDeadline time.Duration

	health   serving.Health
	intake   serving.Intake
	verdict  serving.Verdict
	status   *replication.Status
	statusAt time.Duration
}

type waiter struct {
	deadline  time.Duration
	condition func() bool
	resume    func()
}

func newNode(c *cluster, address string) *node {
	n := &node{process: process{clock: c.scheduler, down: true}, cluster: c, address: address}
	c.runEvery(nodeInterval, func() {
		if !n.down {
			n.runPeriodicTasks()
		}
	})
	return n
}

func (n *node) crash() {
	n.kill()
	n.nodeMemory, n.needsRestart = nodeMemory{}, n.needsRestart || n.countRunning() < quorumSize
	if !n.staged.progress.Complete {
		n.staged = stagedSeed{}
	}
}

func (n *node) restart() {
	if !n.down {
		return
	}
	n.down = false
	n.nodeMemory = nodeMemory{
		machine: n.newMachine(), recovering: true, proposals: map[*state.Command]func(state.Result){},
		openBatches: map[string]*relayedBatch{},
	}
	if n.checkpoint != nil {
		n.machine, n.appliedCount = n.checkpoint.load(n.cluster), n.checkpoint.logIndex
	}
	n.publishView()
}

// applyThrough applies the first count entries of the log. It publishes after each,
// so the checker sees every state that a node can show.
func (n *node) applyThrough(count int) {
	for n.appliedCount < count && n.Now >= n.stalledUntil {
		entry := n.log[n.appliedCount]
		if n.machine.IsSeedCompletedBy(entry.command) {
			if !n.staged.holds(entry.command.Control.CompleteSeed.Link.SeedID) {
				n.fetchCheckpoint()
				return
			}
			n.machine = n.staged.load(n.cluster)
		}
		result := n.machine.Apply(entry.command)
		n.appliedCount++
		n.publishView()
		if actual := getOutcome(n.view); actual != entry.outcome {
			failf("%s reached %+v at log index %d, expected %+v", n.address, actual, n.appliedCount, entry.outcome)
		}
		if deliver, found := n.proposals[entry.command]; found {
			delete(n.proposals, entry.command)
			deliver(result)
		}
	}
}

func (n *node) fetchCheckpoint() {
	n.checkpoint = n.saveCheckpoint(n.reference, len(n.log))
	n.machine, n.appliedCount = n.checkpoint.load(n.cluster), len(n.log)
	n.publishView()
}

func (n *node) publishView() {
	previous := n.view
	n.view = n.machine.GetView(n.peerState)
	n.peerState = n.view.Peer
	if previous == nil || previous.GetRole() != n.view.GetRole() {
		n.roleSerial++
		n.roleSince = n.Now
	}
	if previous == nil || previous.Keys != n.view.Keys || !previous.IsReady() {
		n.watchCursor = n.view.Keys.SkipGap(n.view.Keys.GetHistoryLowerBound())
	}
	if n.view.IsReady() {
		n.watchCursor = n.checker.checkVisible(n.view, n.watchCursor)
		if n.appliedCount > n.erasedIndex || n.erasedIndex == 0 {
			n.visibleRevision = max(n.visibleRevision, n.view.GetVisible().Revision)
		}
	}
	n.resumeWaiters()
}

func (n *node) updatePeer(update func(*state.PeerState)) {
	before := n.peerState
	update(&n.peerState)
	if n.peerState != before {
		n.publishView()
	}
}

// waitUntil calls resume once condition holds, unless deadline passes first.
func (n *node) waitUntil(deadline time.Duration, condition func() bool, resume func()) {
	if condition() {
		resume()
		return
	}
	n.waiters = append(n.waiters, waiter{deadline, condition, resume})
}

func (n *node) resumeWaiters() {
	var ready []func()
	n.waiters = slices.DeleteFunc(n.waiters, func(w waiter) bool {
		if n.Now > w.deadline {
			return true
		}
		satisfied := w.condition()
		if satisfied {
			ready = append(ready, w.resume)
		}
		return satisfied
	})
	for _, resume := range ready {
		resume()
	}
}

// commitCommand proposes command until this node applies it or deadline passes.
func (n *node) commitCommand(deadline time.Duration, command *state.Command, deliver func(state.Result)) {
	n.proposals[command] = deliver
	n.propose(command)
	n.startTimer(serving.ReproposeDelay, func() {
		if _, pending := n.proposals[command]; pending && n.Now < deadline {
			n.commitCommand(deadline, command, deliver)
		} else {
			delete(n.proposals, command)
		}
	})
}

// passReadBarrier calls resume once the node has applied all that was committed before the call.
func (n *node) passReadBarrier(deadline time.Duration, resume func()) {
	count := len(n.log)
	if n.needsRestart {
		count++ // The restart is recorded first.
	}
	n.startTimer(n.drawLatency(), func() {
		if n.isAvailable() {
			n.waitUntil(deadline, func() bool { return n.appliedCount >= count }, resume)
		}
	})
}

func (n *node) isLeader() bool { return n.leader == n && n.isAvailable() || n.Now < n.leadsUntil }

func (n *node) runPeriodicTasks() {
	if n.leader.down && n.Now >= n.electionEnd {
		n.startElection()
	}
	if n.needsRestart && n.hasLeader() {
		n.needsRestart = false
		n.commit(&state.Command{Restart: &state.RestartCommand{}, UnixMicroseconds: n.getUnixMicroseconds()})
	}
	if control := &n.view.Control; control.CanResumeAlone(n.Name) &&
		n.Now-n.roleSince >= replication.StandaloneResumeDelay {
		n.propose(&state.Command{Control: &replication.Command{Resume: control.Restart.ID}, Token: aloneToken})
	}
	if n.isAvailable() && (n.recovering || n.stalledUntil != 0 && n.Now >= n.stalledUntil) {
		n.stalledUntil = 0
		n.applyThrough(len(n.log))
		n.recovering = n.recovering && n.appliedCount < len(n.log)
	}
	if n.view.Control.Link.State != replication.LinkNone {
		n.confirmWithPeer(func(*replication.Confirmation) {})
	}
	if acknowledgement := n.acknowledgementLogger.GetAcknowledgementToLog(n.view,
		n.isLeader()); acknowledgement != nil {
		n.propose(&state.Command{Acknowledge: acknowledgement})
	}
	if control := &n.view.Control; n.Now >= n.upgradeTime && n.isLeader() && n.view.IsPrimary() &&
		control.GetFeatureVersion() < version.Current {
		n.propose(&state.Command{Upgrade: &state.Upgrade{Version: version.Current, SeedID: control.Link.SeedID}})
	}
	n.tickLeaseClock()
	if n.drawChance(0.05) {
		n.view.Keys.Trim(n.view.GetTrimLimit())
	}
	if n.drawChance(0.02) {
		n.checkpoint = n.saveCheckpoint(n.machine, n.appliedCount)
	}
	n.verdict = n.health.Check(n.GetTime(), n.view,
		serving.Condition{HasLeader: n.isAvailable(), IsBehind: n.recovering, BulkAge: time.Hour})
	n.status, n.statusAt = n.buildStatus(), n.Now
}

func (n *node) tickLeaseClock() {
	if n.Now < n.tickDeadline {
		return
	}
	proposedAt := n.GetTime()
	n.grace.RecordSample(n.view.GetClockSample(), proposedAt)
	tick, due := n.ticker.GetTick(n.view.Local.Origin, n.view.LeaseClock, proposedAt)
	if !due || !n.isLeader() || !n.view.NeedsTicks() {
		return
	}
	tick = n.grace.LimitTick(tick, proposedAt)
	tick.Deferral = n.view.LeaseDeferral
	deadline := n.Now + callTimeout
	n.tickDeadline = deadline
	n.commitCommand(deadline, &state.Command{Tick: &tick}, func(result state.Result) {
		n.waitUntilVisible(deadline, result, func(visible bool) {
			n.tickDeadline = 0
			if visible && result.Error == nil {
				n.ticker.RecordApplied(tick, proposedAt)
			}
		})
	})
}

func (n *node) buildStatus() *replication.Status {
	status := &replication.Status{
		Node: n.address, Version: n.Version.String(), IsLeader: n.isLeader(), Term: n.term, Recovering: n.recovering,
		BuildVersion: version.Current, FreeDiskBytes: 1 << 30, Staged: n.staged.progress,
	}
	n.health.FillStatus(n.GetTime(), n.view, status)
	if len(n.gateways) > 0 {
		// The simulation has no client that a node would forward.
		status.Forwarding = &replication.Forwarding{
			TopologyVersion: n.view.Control.Topology.Version, IsReady: true,
			IsRetired: n.peer.committed.Control.Excludes(n.Name, 0),
		}
	}
	if status.IsLeader {
		status.Leader = n.address
	} else if n.hasLeader() {
		status.Leader = n.leader.address
	}
	if n.leader != n {
		status.Term--
	}
	for _, group := range groupNames {
		counts := replication.GroupClients{Group: group}
		for _, c := range n.clients {
			if c.session == n && c.group == group {
				counts.ActiveCount++
				counts.ReportedEpoch = max(counts.ReportedEpoch, c.assignment.Epoch)
			}
		}
		if counts.ActiveCount > 0 {
			status.Groups = append(status.Groups, counts)
		}
	}
	return status
}
