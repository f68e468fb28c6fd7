package simulation

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

// call is a request in progress on a node. Package serving makes its decisions.
type call struct {
	serving.Attempt
	deadline time.Duration
	reply    func(*kv.Response, *kv.Error)
	// roleSerial is the node's when the attempt began.
	roleSerial int
	// writes is set for a forwarded batch, whose first write is Request. writeResults answers it.
	writes       []*kv.Request
	writeResults *replication.WriteResults
}

func (n *node) startCall(request *kv.Request, senderEpoch replication.Epoch, reply func(*kv.Response, *kv.Error)) {
	n.beginAttempt(&call{
		Attempt: serving.Attempt{Request: request, SenderEpoch: senderEpoch}, deadline: n.Now + callTimeout,
		reply: reply,
	})
}

func (n *node) beginAttempt(c *call) {
	switch c.roleSerial = n.roleSerial; {
	case n.Now > c.deadline:
	case c.Request.Renew != nil || c.Request.IsWrite():
		n.takeStep(c, c.BeginWrite(n.view))
	default:
		n.takeStep(c, c.BeginRead(n.view, n.recovering, n.verdict.CanStandbyRead))
	}
}

func (n *node) takeStep(c *call, step serving.Step) {
	var confirmation *replication.Confirmation
	// A duplicated message may end a step twice.
	isDone := false
	endStep := func() {
		if !isDone {
			isDone = true
			n.takeStep(c,
				c.Continue(serving.Outcome{
					View: n.view, HasRoleChanged: n.roleSerial != c.roleSerial, Confirmation: confirmation,
				}))
		}
	}
	waitForRoleOr := func(condition func() bool, resume func()) {
		end := n.Now + step.Timeout
		if step.Timeout != 0 {
			n.startTimer(step.Timeout, n.resumeWaiters)
		}
		n.waitUntil(c.deadline, func() bool {
			return n.roleSerial != c.roleSerial || step.Timeout != 0 && n.Now >= end || condition()
		}, resume)
	}
	reply := func(response *kv.Response, err *kv.Error) {
		if err != nil && err.Code == kv.CodeRefused {
			endStep()
		} else {
			isDone = true
			c.reply(response, err)
		}
	}
	switch step.Action {
	case serving.PassBarrier:
		n.passReadBarrier(c.deadline, endStep)
	case serving.Confirm, serving.ConfirmAndPassBarrier:
		isConfirmed := false
		n.confirmWithPeer(func(received *replication.Confirmation) {
			confirmation, isConfirmed = received, true
			n.resumeWaiters()
		})
		waitForConfirmation := func() { waitForRoleOr(func() bool { return isConfirmed }, endStep) }
		if step.Action == serving.Confirm {
			waitForConfirmation()
		} else {
			n.passReadBarrier(c.deadline, waitForConfirmation)
		}
	case serving.AwaitVisibility:
		waitForRoleOr(func() bool { return n.view.GetVisible().Sequence >= step.Sequence }, endStep)
	case serving.Propose:
		if c.writes != nil {
			n.proposeBatch(c, reply)
			return
		}
		n.commitCommand(c.deadline, &state.Command{Request: c.Request}, func(result state.Result) {
			n.replyWhenVisible(c, result, reply)
		})
	case serving.Forward:
		n.forward(c.Request, reply)
		waitForRoleOr(func() bool { return isDone }, endStep)
	case serving.Read:
		n.readVisible(c)
	case serving.Fail:
		c.reply(nil, step.Error)
	case serving.Retry:
		// The timer keeps a retry out of the stack of the step that caused it.
		waitForRoleOr(func() bool { return false }, func() { n.startTimer(0, func() { n.beginAttempt(c) }) })
	}
}

// callPeer runs serve on a node of the other cluster, through a bridge.
func (n *node) callPeer(serve func(peer *node, respond func(func()))) {
	if n.isolated || !slices.ContainsFunc(n.bridges, func(b *bridge) bool { return !b.down }) {
		return
	}
	peer, respond := n.peer.pickNode(), n.openReplyPath()
	peer.receive(func() { serve(peer, respond) })
}

func (n *node) forward(request *kv.Request, handle func(*kv.Response, *kv.Error)) {
	if n.relayInBatch(request, handle) {
		return
	}
	forwarded := serving.NewForward(n.view, request)
	n.callPeer(func(peer *node, respond func(func())) {
		reply := func(response *kv.Response, err *kv.Error) { respond(func() { handle(response, err) }) }
		switch err := serving.CheckForward(peer.view, forwarded); {
		case peer.recovering:
		case err != nil:
			reply(nil, err)
		default:
			peer.startCall(request, forwarded.Epoch, reply)
		}
	})
}

// confirmWithPeer calls resume with nil if the other cluster holds another keyspace.
func (n *node) confirmWithPeer(resume func(*replication.Confirmation)) {
	startedAt := n.GetTime()
	n.callPeer(func(peer *node, respond func(func())) {
		peer.passReadBarrier(n.Now+callTimeout, func() {
			confirmation := peer.view.GetConfirmation()
			respond(func() {
				if confirmation.Keyspace != n.view.Control.Link.Keyspace {
					resume(nil)
					return
				}
				if n.health.RecordContact(n.GetTime(), startedAt) {
					n.updatePeer(func(p *state.PeerState) { p.RecordConfirmation(*confirmation) })
				}
				resume(confirmation)
			})
		})
	})
}

// replyWhenVisible replies with kv.ErrRefused if result is abandoned.
func (n *node) replyWhenVisible(c *call, result state.Result, reply func(*kv.Response, *kv.Error)) {
	if result.Error != nil && result.Error.Code == kv.CodeRefused {
		reply(nil, result.Error)
		return
	}
	n.waitUntilVisible(c.deadline, result, func(visible bool) {
		if visible {
			reply(result.Response, result.Error)
		} else {
			reply(nil, kv.ErrRefused)
		}
	})
}

func (n *node) waitUntilVisible(deadline time.Duration, result state.Result, resume func(visible bool)) {
	var release state.Visibility
	n.waitUntil(deadline, func() bool {
		release = n.view.GetVisibility(result)
		return release != state.VisibilityPending
	}, func() { resume(release == state.VisibilityDone) })
}

func (n *node) readVisible(c *call) {
	inspect := c.Request.InspectLease
	if inspect == nil {
		response, err := n.view.Read(c.Request, nil)
		c.reply(response, kv.ConvertError(err))
		return
	}
	response := &kv.Response{Revision: n.view.Position.Revision, Leases: []kv.Lease{n.machine.InspectLease(inspect)}}
	n.waitUntilVisible(c.deadline, state.Result{Sequence: n.view.Position.Sequence, Origin: n.view.Local.Origin},
		func(visible bool) {
			if visible {
				c.reply(response, nil)
			} else {
				n.beginAttempt(c)
			}
		})
}

func (n *node) execute(command *replication.Command, reply func(*kv.Error)) {
	commit := func() {
		supported := version.Current
		if n.Now < n.upgradeTime {
			supported = version.Version3
		}
		logged := &state.Command{
			Control: command, Upgrade: state.GetControlUpgrade(command, supported),
			UnixMicroseconds: n.getUnixMicroseconds(),
		}
		n.commitCommand(n.Now+callTimeout, logged, func(result state.Result) { reply(result.Error) })
	}
	v := n.view
	if !serving.NeedsCloseStandby(v, command) {
		commit()
		return
	}
	n.confirmWithPeer(func(confirmation *replication.Confirmation) {
		if confirmation != nil && serving.IsStandbyClose(v, confirmation) {
			commit()
		} else {
			reply(kv.ErrRefused)
		}
	})
}
