package mux

import (
	"time"

	"github.com/zorvanne/cutover/kv"
)

// livenessPolicy says how a client detects an unresponsive connection. It counts timer
// ticks and not elapsed time, so a pause of the client's own process ends nothing.
type livenessPolicy struct {
	tickInterval time.Duration
	// A tick sends a ping after pingTicks idle ticks, and ends the connection after failTicks.
	pingTicks, failTicks int32
}

// PingInterval separates the pings of a replication connection or a multiplexed one.
const PingInterval = 500 * time.Millisecond

// endpointLiveness pings on every tick, so pongs keep arriving however long the round trip is.
var endpointLiveness = livenessPolicy{tickInterval: PingInterval, pingTicks: 0, failTicks: 4}

// getSessionLiveness returns a policy that costs no message while heartbeats arrive. The client library reacts to those
// much sooner.
func getSessionLiveness(hello *kv.Hello) livenessPolicy {
	return livenessPolicy{tickInterval: hello.GetIdleInterval() + kv.IdleHeartbeatInterval, pingTicks: 1, failTicks: 3}
}

func (c *connection) scheduleLivenessCheck() {
	c.root.mutex.Lock()
	defer c.root.mutex.Unlock()
	if c.root.err == nil {
		c.timer = time.AfterFunc(c.liveness.tickInterval, c.checkLiveness)
	}
}

func (c *connection) checkLiveness() {
	var idleTicks int32
	select {
	case <-c.accepted:
		idleTicks = c.idleTicks.Add(1) - 1
	default:
		// The context of Open bounds the handshake.
	}
	if idleTicks >= c.liveness.failTicks {
		idleTime := time.Duration(idleTicks) * c.liveness.tickInterval
		c.root.fail(kv.NewError(kv.CodeUnavailable, "connection to %s has been unresponsive for %s", c.address,
			idleTime))
		return
	}
	if idleTicks >= c.liveness.pingTicks {
		c.SendPing()
	}
	c.scheduleLivenessCheck()
}

// SendPing asks for a frame from the server's read loop, which waits for no backend.
func (c *connection) SendPing() {
	if !c.pingQueued.Swap(true) {
		receipt := ReceiptFunc(func() { c.pingQueued.Store(false) })
		c.outbox.SendMessage(Message{Header: Header{Type: FramePing}, Priority: true, Receipt: receipt})
	}
}
