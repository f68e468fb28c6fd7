package simulation

import (
	"errors"
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

const orchestratorInterval = 100 * time.Millisecond

// orchestrator is the committed log of the orchestrator's group and the driver of its leader.
type orchestrator struct {
	process
	*site
	state     core.State
	machine   *core.Machine
	observers [2]*observer
	results   []core.Result
	progress  core.Progress
	// uncommittedCount counts the decisions that are on their way to the log.
	uncommittedCount int
	submissionCount  int
	backups          []core.State
	// logSerial counts the replacements of the log.
	logSerial int
	// onTransition runs when a transition has been decided or confirmed.
	onTransition func()
}

func newOrchestrator(s *site) *orchestrator {
	o := &orchestrator{
		process: process{clock: s.scheduler, down: true}, site: s, onTransition: func() {},
		observers: [2]*observer{core.RoleSource: {cluster: s.source}, core.RoleTarget: {cluster: s.target}},
	}
	o.restart()
	o.backups = []core.State{o.state}
	s.runEvery(orchestratorInterval, o.runTick)
	s.runEvery(backupInterval, func() { o.backups = append(o.backups, o.state) })
	return o
}

// restart elects a leader that remembers nothing. Its predecessor's messages stay in flight.
func (o *orchestrator) restart() {
	if !o.down {
		return
	}
	o.state, _ = o.state.Apply(core.Entry{Claim: o.state.Term + 1}) // A claim cannot fail.
	o.down, o.machine, o.results = false, core.NewMachine(siteName, o.state.Term), nil
	for _, observer := range o.observers {
		observer.forget()
	}
}

func (o *orchestrator) getRecord() core.Record { return o.state.Sites[siteName].Record }

func (o *orchestrator) submit(step core.Step) core.OperationID {
	o.submissionCount++
	submission := core.Submission{
		ID: core.OperationID(fmt.Sprint(o.submissionCount)), Plan: o.plan, Sites: []string{siteName}, Step: step,
	}
	o.tracef("operator: %s", step)
	var err error
	o.state, err = o.state.Apply(core.Entry{Submission: &submission, DefersPlan: true})
	requireNoError(err, "submit a step")
	return submission.ID
}

func (o *orchestrator) observe() (observation core.Observation) {
	for role, observer := range o.observers {
		if !observer.cluster.hidden {
			// A status travels one way, and is then in use for the round trip of the next poll.
			observer.pollWithDelay(3 * observer.cluster.controlDelay)
		}
		observation[role] = make([]core.NodeView, nodeCount)
		for index, status := range observer.statuses {
			observation[role][index] = core.NodeView{
				Address: observer.cluster.Endpoints[index], Status: status, Age: o.Now - observer.takenAt[index],
			}
		}
	}
	return observation
}

func (o *orchestrator) runTick() {
	if _, isKnown := o.state.Sites[siteName]; o.down || !isKnown {
		return
	}
	output := o.machine.Tick(core.Input{Now: o.GetTime(), State: o.state, Observation: o.observe(), Results: o.results})
	o.results, o.progress = nil, output.Progress
	if decision := output.Decision; decision != nil && !o.drawChance(o.faultRate) {
		o.uncommittedCount++
		logSerial := o.logSerial
		o.Schedule(o.drawLatency(), func() {
			o.uncommittedCount--
			if logSerial == o.logSerial {
				o.commitDecision(decision)
			}
		})
	}
	if watermark, logSerial := output.Watermark, o.logSerial; watermark != nil && !o.drawChance(o.faultRate) {
		o.Schedule(o.drawLatency(), func() {
			if logSerial == o.logSerial {
				o.state, _ = o.state.Apply(core.Entry{Watermark: watermark}) // A watermark cannot fail.
			}
		})
	}
	for _, command := range output.Commands {
		o.sendCommand(command)
	}
}

func (o *orchestrator) commitDecision(decision *core.Decision) {
	before := o.getRecord()
	next, err := o.state.Apply(core.Entry{Decision: decision})
	if errors.Is(err, core.ErrStaleDecision) {
		return
	}
	requireNoError(err, "commit a decision")
	o.state = next
	o.tracef("decision %s: %s %s", decision.Kind, decision.Reason, decision.Message)
	o.coverage[string(decision.Kind)]++
	o.checker.checkDecision(decision.Record.Transition.To, o.logSerial > 0)
	if (decision.Kind == "rollback" || decision.Kind == "forced_rollback") && o.source.isRestored {
		o.needsOverride = true
	}
	if operation := before.Operation; operation != nil && operation.Step.Primary != "" && decision.Kind == "takeover" {
		// The previous primary may serve until its fence arrives, and its copy is abandoned.
		o.checker.allowRewind()
		o.checker.overrides[decision.Record.Transition.To] = o.checker.head
	}
	if decision.Record.Transition != before.Transition || decision.Record.Applied != before.Applied {
		o.onTransition()
	}
	o.startTimer(0, o.runTick)
}

func (o *orchestrator) sendCommand(command core.Command) {
	c, respond, answered := o.observers[command.Cluster].cluster, o.openReplyPath(), false
	addResult := func(result core.Result) {
		if !answered {
			answered, result.ID = true, command.ID
			o.results = append(o.results, result)
		}
	}
	o.startTimer(callTimeout, func() { addResult(core.Result{Err: kv.ErrUnavailable}) })
	reply := func(result core.Result) {
		c.delayControlMessage(func() { respond(func() { addResult(result) }) })
	}
	switch {
	case c.hidden:
	case command.Scan != nil:
		n := c.nodes[command.NodeIndex]
		n.receive(func() { n.scan(command.Scan.Revision, reply) })
	default:
		n := c.pickNode()
		execute := func() {
			n.execute(command.Execute, func(err *kv.Error) {
				if err != nil {
					reply(core.Result{Err: err})
				} else {
					reply(core.Result{Status: n.buildStatus()})
				}
			})
		}
		c.delayControlMessage(func() { n.receive(execute) })
	}
}

func (c *cluster) delayControlMessage(send func()) {
	if c.controlDelay == 0 {
		send()
	} else {
		c.Schedule(c.controlDelay, send)
	}
}

func (n *node) scan(revision kv.Revision, reply func(core.Result)) {
	n.waitUntil(n.Now+callTimeout, func() bool {
		return n.view.IsReady() && n.view.GetVisible().Revision >= revision
	}, func() {
		pairs, _, err := n.view.Keys.ScanKeys(revision, nil, 1<<20)
		if err != nil {
			reply(core.Result{Err: err})
			return
		}
		result := &replication.ScanResult{
			KeyCount: int64(len(pairs)), BucketHashes: make([]uint64, replication.ScanBucketCount),
		}
		for index := range pairs {
			result.BucketHashes[0] += mvcc.HashKeyValue(&pairs[index])
		}
		reply(core.Result{Scan: result})
	})
}
