package mux

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/flow/peak"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/kv"
)

const (
	// multiplexerPingInterval can be short, because one connection stands for thousands of clients.
	multiplexerPingInterval = 100 * time.Millisecond
	// defaultIdleTimeout applies until Multiplexer.SetIdleTimeout.
	defaultIdleTimeout = 2 * time.Second
	// A ping may wait behind the messages of a busy connection for pongTimeoutFactor times the idle timeout.
	pongTimeoutFactor = 5
	// Pongs come from the server's read loop. Its store has hung if no session gets a message for
	// probeTimeoutFactor times the idle timeout after a request for progress.
	probeTimeoutFactor = 3
)

// idleDetector decides when the server of a multiplexed connection has failed. It reads no clock.
type idleDetector struct {
	timeout atomic.Int64
	// pingedAt is the time of the oldest ping without an answer, or zero.
	pingedAt  time.Time
	roundTrip peak.Estimate
	// probedAt is the time of the first request for progress since the last message of any session, or nil.
	probedAt atomic.Pointer[time.Time]
}

// initialize takes the duration of the handshake as the first round trip.
func (d *idleDetector) initialize(now time.Time, handshakeDuration time.Duration) {
	d.timeout.Store(int64(defaultIdleTimeout))
	d.roundTrip = peak.Estimate{HalfLife: 2 * time.Second, MaxGrowth: HandshakeTimeout}
	d.roundTrip.RecordSample(now, handshakeDuration)
	d.roundTrip.MaxGrowth = multiplexerPingInterval
}

// checkServer precedes each ping, and returns for how long the server has been unresponsive, or 0 if it has not failed.
// All input up to readUntil has been read. arrivedAt is the time of the latest frame, and pongAt that of the latest
// pong.
func (d *idleDetector) checkServer(now, readUntil, arrivedAt, pongAt time.Time) (idleTime time.Duration) {
	if d.pingedAt.IsZero() || pongAt.After(d.pingedAt) {
		if !d.pingedAt.IsZero() {
			d.roundTrip.RecordSample(now, pongAt.Sub(d.pingedAt))
		}
		d.pingedAt = now
		return 0
	}
	timeout, wait := time.Duration(d.timeout.Load())+2*d.roundTrip.Get(now), readUntil.Sub(d.pingedAt)
	if min(wait, readUntil.Sub(arrivedAt)) > timeout || wait > pongTimeoutFactor*timeout {
		return wait
	}
	return 0
}

// checkStore is checkServer for the last request for progress.
func (d *idleDetector) checkStore(readUntil time.Time) (idleTime time.Duration) {
	if probedAt := d.probedAt.Load(); probedAt != nil &&
		readUntil.Sub(*probedAt) > probeTimeoutFactor*time.Duration(d.timeout.Load()) {
		return readUntil.Sub(*probedAt)
	}
	return 0
}

// SetIdleTimeout sets for how long, beyond two recent round trips, the server may send nothing after a ping.
func (m *Multiplexer) SetIdleTimeout(timeout time.Duration) {
	m.detector.timeout.Store(int64(timeout))
}

// runPings returns when the connection has ended.
func (m *Multiplexer) runPings(conn net.Conn) {
	c := &m.connection
	ticker := time.NewTicker(multiplexerPingInterval)
	defer ticker.Stop()
	for {
		select {
		case <-c.root.done:
			return
		case <-ticker.C:
		}
		now := time.Now()
		readUntil := now.Add(-socket.GetInputLag())
		idleTime := m.detector.checkServer(now, readUntil, c.root.GetLastArrival(), c.root.GetLastPong())
		idleTime = max(idleTime, m.detector.checkStore(readUntil))
		// The input lag misses a read loop that waits for a lock, whose holder is in the run queue.
		if idleTime > 0 && !socket.HasUnreadData(conn) {
			c.root.fail(kv.NewError(kv.CodeUnavailable,
				"connection to %s has been unresponsive for %s", c.address, idleTime.Round(time.Millisecond)))
		}
		c.SendPing()
	}
}
