package simulation

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// This file follows write.go, read.go, proposal.go and relay.go of package store.

const (
	refusalRetryDelay  = 50 * time.Millisecond
	maxStandbyReadWait = 25 * time.Millisecond
)

// call is a request in progress on a node.
type call struct {
	request *kv.Request
	// senderEpoch is 0 unless the other cluster forwarded the request.
	senderEpoch replication.Epoch
	deadline    time.Duration
	reply       func(*kv.Response, *kv.Error)
}

func (n *node) dispatch(c *call) {
	v := n.view
	switch usable := v.IsReady() && !v.IsSuperseded(); {
	case n.now > c.deadline:
	case c.request.Renew != nil || c.request.IsWrite():
		n.route(c, n.writeLocally)
	case usable && c.request.Monotonic && v.GetReleased().Revision >= c.request.Floor && !n.recovering:
		n.readReleased(c)
	case usable && !v.IsPrimary() && c.senderEpoch == 0:
		n.readLinearizably(c, func() { n.route(c, n.readOnPrimary) })
	default:
		n.route(c, n.readOnPrimary)
	}
}

func (n *node) dispatchLater(c *call) { n.startTimer(refusalRetryDelay, func() { n.dispatch(c) }) }

func (n *node) route(c *call, execute func(*call)) {
	v, roleSerial := n.view, n.roleSerial
	switch {
	case v.IsPrimary():
		execute(c)
	case c.senderEpoch == 0 && v.Control.Phase == replication.PhaseEmpty:
		c.reply(nil, kv.ErrUnavailable)
	case c.senderEpoch == 0 && v.Control.Link.State == replication.LinkNone:
		n.dispatchLater(c)
	case c.senderEpoch == 0:
		n.forward(c)
	case v.Control.Configuration.Epoch >= c.senderEpoch || !v.IsReady() || v.IsSuperseded():
		c.reply(nil, kv.ErrRefused)
	default:
		n.waitUntil(c.deadline, func() bool { return n.roleSerial != roleSerial }, func() { n.dispatch(c) })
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

func (n *node) forward(c *call) {
	epoch, keyspace := n.view.Control.Configuration.Epoch, n.view.Control.Link.Keyspace
	n.callPeer(func(peer *node, respond func(func())) {
		if peer.recovering {
			return
		}
		if peer.view.Control.Link.Keyspace != keyspace {
			respond(func() { n.dispatchLater(c) })
			return
		}
		peer.dispatch(&call{c.request, epoch, n.now + callTimeout, func(response *kv.Response, err *kv.Error) {
			respond(func() {
				if err != nil && err.Code == kv.CodeRefused {
					n.dispatchLater(c)
				} else {
					c.reply(response, err)
				}
			})
		}})
	})
}

func (n *node) confirmWithPeer(resume func(*replication.Confirmation)) {
	startedAt := n.now
	n.callPeer(func(peer *node, respond func(func())) {
		peer.passReadBarrier(n.now+callTimeout, func() {
			confirmation := peer.view.GetConfirmation()
			respond(func() {
				if confirmation.Keyspace != n.view.Control.Link.Keyspace {
					return
				}
				if startedAt >= n.confirmStartedAt {
					n.contactAt, n.confirmStartedAt = n.now, startedAt
					n.updatePeer(func(p *state.PeerState) { p.RecordConfirmation(*confirmation) })
				}
				resume(confirmation)
			})
		})
	})
}

func (n *node) writeLocally(c *call) {
	n.commitCommand(c.deadline, &state.Command{Request: c.request}, func(result state.Result) {
		if result.Error != nil && result.Error.Code == kv.CodeRefused {
			n.dispatch(c)
			return
		}
		n.replyWhenReleased(c, result)
	})
}

func (n *node) replyWhenReleased(c *call, result state.Result) {
	n.waitUntilReleased(c.deadline, result, func(released bool) {
		if released {
			c.reply(result.Response, result.Error)
		} else {
			n.dispatchLater(c)
		}
	})
}

func (n *node) waitUntilReleased(deadline time.Duration, result state.Result, resume func(released bool)) {
	var release state.Release
	n.waitUntil(deadline, func() bool {
		release = n.view.GetRelease(result)
		return release != state.ReleasePending
	}, func() { resume(release == state.ReleaseDone) })
}

func (n *node) readOnPrimary(c *call) { n.readLinearizably(c, func() { n.dispatchLater(c) }) }

// readLinearizably answers c from this node's copy, or calls fallBack if that is not current.
func (n *node) readLinearizably(c *call, fallBack func()) {
	if n.view.IsAuthoritative() {
		n.passReadBarrier(c.deadline, func() {
			if n.view.IsAuthoritative() {
				n.readReleased(c)
			} else {
				n.dispatch(c)
			}
		})
		return
	}
	roleSerial := n.roleSerial
	n.confirmWithBothClusters(c.deadline, func(confirmation *replication.Confirmation) {
		sequence, usable := n.view.GetReadSequence(confirmation)
		isCurrent := func() bool { return usable && n.view.GetReleased().Sequence >= sequence }
		waitEnd := n.now + maxStandbyReadWait
		n.startTimer(maxStandbyReadWait, n.resumeWaiters)
		n.waitUntil(c.deadline, func() bool { return n.roleSerial != roleSerial || isCurrent() || n.now >= waitEnd }, func() {
			switch {
			case n.roleSerial != roleSerial:
				n.dispatch(c)
			case isCurrent() && c.request.Floor <= n.view.GetReleased().Revision:
				n.readReleased(c)
			default:
				fallBack()
			}
		})
	})
}

// confirmWithBothClusters gets the other cluster's confirmation, and a read barrier if one is needed.
func (n *node) confirmWithBothClusters(deadline time.Duration, resume func(*replication.Confirmation)) {
	v, passedBarrier := n.view, false
	isParallel := v.Control.Configuration.Mode == replication.ModeSync
	var confirmed *replication.Confirmation
	if isParallel {
		n.passReadBarrier(deadline, func() {
			if passedBarrier = true; confirmed != nil {
				resume(confirmed)
			}
		})
	}
	n.confirmWithPeer(func(confirmation *replication.Confirmation) {
		switch confirmed = confirmation; {
		case passedBarrier || !isParallel && v.IsSoleAuthority(confirmation):
			resume(confirmation)
		case !isParallel:
			n.passReadBarrier(deadline, func() { resume(confirmation) })
		}
	})
}

func (n *node) readReleased(c *call) {
	if inspect := c.request.InspectLease; inspect != nil {
		response := &kv.Response{Revision: n.view.Position.Revision, Leases: []kv.Lease{n.machine.InspectLease(inspect)}}
		n.replyWhenReleased(c, state.Result{Response: response, Sequence: n.view.Position.Sequence, Origin: n.view.Local.Origin})
		return
	}
	response, err := n.view.Read(c.request)
	c.reply(response, kv.ConvertError(err))
}

// execute follows store.Node.Execute.
func (n *node) execute(command *replication.Command, reply func(*kv.Error)) {
	commit := func() {
		n.commitCommand(n.now+callTimeout, &state.Command{Control: command, UnixMicroseconds: n.getUnixMicroseconds()}, func(result state.Result) { reply(result.Error) })
	}
	v, transition := n.view, command.Transition
	if transition == nil || transition.Kind != replication.Promote || v.Control.Configuration.Epoch >= transition.To.Epoch {
		commit()
		return
	}
	n.confirmWithPeer(func(confirmation *replication.Confirmation) {
		if v.SharesStream(confirmation) && confirmation.Position.Sequence >= v.Position.Sequence {
			commit()
		} else {
			reply(kv.ErrRefused)
		}
	})
}
