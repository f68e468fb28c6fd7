package mux

import (
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// sessionFragmentBytes is the size of the fragments and batches that a session's client sends. A v1 node sees no frame
// before the end of its batch, and a probe that waits behind an upload needs an acknowledgement every 300 ms.
const sessionFragmentBytes = 8 << 10

var clockOrigin = time.Now()

// arrivalTime is a monotonic clock reading that the read loop stores without a lock or an allocation.
type arrivalTime struct{ sinceOrigin atomic.Int64 }

func (a *arrivalTime) setTime(at time.Time) { a.sinceOrigin.Store(int64(at.Sub(clockOrigin))) }

func (a *arrivalTime) getTime() time.Time {
	return clockOrigin.Add(time.Duration(a.sinceOrigin.Load()))
}

// arrivalRecorder tracks incomplete messages. Only the read loop writes it.
type arrivalRecorder struct {
	// These hold the results of GetArrivals.
	data, replyFragment arrivalTime
	transferDuration    atomic.Int64
	// anyPart holds the result of GetLastArrival.
	anyPart arrivalTime
	// pong holds the result of GetLastPong.
	pong arrivalTime

	frameAt time.Time
	// transferStartedAt is zero while no message is incomplete.
	transferStartedAt time.Time
}

func (r *arrivalRecorder) recordPart(now time.Time, isReply bool) {
	if r.transferStartedAt.IsZero() {
		r.transferStartedAt = now
	}
	r.transferDuration.Store(int64(now.Sub(r.transferStartedAt)))
	r.data.setTime(now)
	if isReply {
		r.replyFragment.setTime(now)
	}
}

func (r *arrivalRecorder) endTransfer() {
	r.transferStartedAt = time.Time{}
	r.transferDuration.Store(0)
}

func (c *connection) recordFrame(frame Frame) {
	c.idleTicks.Store(0)
	now := time.Now()
	c.arrivals.anyPart.setTime(now)
	if frame.Session != 0 && c.multiplexer != nil && c.multiplexer.detector.probedAt.Load() != nil {
		c.multiplexer.detector.probedAt.Store(nil)
	}
	switch c.arrivals.frameAt = now; {
	case frame.Remaining > 0:
		c.arrivals.recordPart(now, frame.Type == FrameReply)
	case frame.Type == FrameSession || frame.Type == FrameReply:
		c.arrivals.data.setTime(now)
	case frame.Type == FramePong && frame.ID != 0:
		c.arrivals.data.setTime(now)
		c.arrivals.replyFragment.setTime(now)
	case frame.Type == FramePong:
		c.arrivals.pong.setTime(now)
	}
}

// PartialReadSource is a Transport that can report the bytes of a frame before it is complete.
type PartialReadSource interface {
	// ObservePartialReads must precede ReadFrame, which calls observe.
	ObservePartialReads(observe func())
}

func (c *connection) recordPartialRead() {
	c.idleTicks.Store(0)
	now := time.Now()
	c.arrivals.anyPart.setTime(now)
	// The type of the frame is not known yet. One that is this slow is a reply, or delays every reply.
	c.arrivals.recordPart(now, now.Sub(c.arrivals.frameAt) > kv.ActiveHeartbeatInterval)
}

// GetArrivals returns when the latest part of any update or reply arrived, and the latest part of an incomplete reply;
// before the first, each precedes the connection. transferDuration is for how long an incomplete message had then been
// arriving, or 0. The acknowledgement of a part of a request counts as a part of its reply.
func (c *Client) GetArrivals() (dataAt, replyFragmentAt time.Time, transferDuration time.Duration) {
	return c.arrivals.data.getTime(), c.arrivals.replyFragment.getTime(),
		time.Duration(c.arrivals.transferDuration.Load())
}

// GetLastArrival returns when the latest part of a frame of any type arrived.
func (c *Client) GetLastArrival() time.Time { return c.arrivals.anyPart.getTime() }

// GetLastPong returns when the latest answer to SendPing arrived. Before the first, it precedes the connection.
func (c *Client) GetLastPong() time.Time { return c.arrivals.pong.getTime() }
