package proxy

import (
	"time"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// maxCloseMessageBytes keeps FrameClose within mux.MaxControlBytes.
const maxCloseMessageBytes = 2 << 10

// delivery is the receipt of a message to a client.
type delivery struct {
	client *client
	charge budget.Unsent
	// body is the payload of a relayed message, which so needs no allocation of its own.
	body mux.Payload
}

// RecordFrame implements mux.Receipt.
func (d *delivery) RecordFrame(size int, isLast bool) {
	c := d.client
	c.connection.Account.RecordProgress(size)
	c.proxy.heartbeats.RecordActivity(&c.heartbeat)
	if isLast {
		d.charge.Release()
	}
}

// chargeMessage charges next to the given pool. That of requests evicts a client that lets its messages pile up.
func (d *delivery) chargeMessage(next mux.Message, kind budget.Kind) mux.Message {
	d.charge, next.Receipt = d.client.connection.Account.ChargeUnsent(kind, next.GetSize()+messageOverheadBytes), d
	return next
}

// queueMessage takes a message of the gateway itself.
func (c *client) queueMessage(next mux.Message) {
	c.connection.Outbox.QueueMessage((&delivery{client: c}).chargeMessage(next, budget.Requests))
}

// queueClose has no priority, so that it follows the session's updates.
func (c *client) queueClose(id mux.SessionID, cause *kv.Error) {
	reason := *cause
	reason.Message = reason.Message[:min(len(reason.Message), maxCloseMessageBytes)]
	c.queueMessage(mux.EncodeMessage(mux.GatewayFormat, mux.Header{Type: mux.FrameClose, Session: id}, &reason))
}

// scheduleFlush leaves the system call to a worker.
func (c *client) scheduleFlush(isUrgent bool) {
	switch wasScheduled := c.isFlushScheduled.Swap(true); {
	case isUrgent:
		socket.Readers.StartUrgentTask(c)
	case !wasScheduled:
		socket.Readers.StartTask(c)
	}
}

// GetHeartbeatInterval implements muxserver.HeartbeatSender. A longer one applies once the client has been told.
func (c *client) GetHeartbeatInterval() time.Duration {
	if c.isStandby.Load() {
		return mux.StandbyHeartbeatInterval
	}
	return c.sentState.Load().HeartbeatInterval
}

// SendHeartbeat implements muxserver.HeartbeatSender.
func (c *client) SendHeartbeat() {
	c.needsHeartbeat.Store(true)
	c.scheduleFlush(false)
}

// RunTask writes the queued messages, and with them a changed state.
func (c *client) RunTask() {
	c.isFlushScheduled.Store(false)
	if !c.isStarted.Load() {
		return
	}
	// A deferred update serves as the heartbeat.
	needsFrame := c.needsHeartbeat.Swap(false) && c.connection.Outbox.GetQueuedBytes() == 0
	if (needsFrame || c.hasNewState()) && !c.isStateQueued.Swap(true) {
		c.connection.Outbox.QueueMessage(c.encodeState())
	}
	c.connection.Outbox.Flush()
}

func (c *client) hasNewState() bool {
	return c.sentState.Load() != c.proxy.state.Load() || c.isLeaving.Load() != c.wasToldToLeave.Load() ||
		c.shouldMove.Load() != c.wasToldToMove.Load() || c.isStateRequested.Load()
}

// encodeState returns a FrameState, which is empty if the client has the current state.
func (c *client) encodeState() mux.Message {
	next := mux.Message{Header: mux.Header{Type: mux.FrameState}}
	if c.hasNewState() {
		c.isStateRequested.Store(false)
		current := c.proxy.state.Load()
		state := *current
		state.ShouldLeave, state.ShouldMove = c.isLeaving.Load(), c.shouldMove.Load()
		if c.sentState.Swap(current).Topology == current.Topology {
			state.Topology = nil
		}
		c.wasToldToLeave.Store(state.ShouldLeave)
		c.wasToldToMove.Store(state.ShouldMove)
		next = mux.EncodeMessage(mux.GatewayFormat, next.Header, &state)
	}
	next.Priority, next.Receipt = true, (*stateReceipt)(c)
	return next
}

// stateReceipt is the receipt of a client's FrameState. At most one is queued, so it needs no charge.
type stateReceipt client

// RecordFrame implements mux.Receipt.
func (r *stateReceipt) RecordFrame(_ int, isLast bool) {
	if isLast {
		r.proxy.heartbeats.RecordActivity(&r.heartbeat)
		r.isStateQueued.Store(false)
	}
}
