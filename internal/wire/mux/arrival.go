package mux

import (
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/kv"
)

var clockOrigin = time.Now()

// arrivalTime is a monotonic clock reading that the read loop stores without a lock or an allocation.
type arrivalTime struct{ sinceOrigin atomic.Int64 }

func (a *arrivalTime) setTime(at time.Time) { a.sinceOrigin.Store(int64(at.Sub(clockOrigin))) }

func (a *arrivalTime) getTime() time.Time {
	return clockOrigin.Add(time.Duration(a.sinceOrigin.Load()))
}

func (c *Client) recordFrame(frame Frame) {
	c.silentTicks.Store(0)
	c.frameAt = time.Now()
	if frame.Type == FrameSession || frame.Type == FrameReply {
		c.dataArrival.setTime(c.frameAt)
	}
	if frame.Type == FrameReply && frame.Remaining > 0 {
		c.replyFragmentArrival.setTime(c.frameAt)
	}
}

// PartialReadSource is a Transport that can report the bytes of a frame before it is complete.
type PartialReadSource interface {
	// ObservePartialReads must precede ReadFrame, which calls observe.
	ObservePartialReads(observe func())
}

func (c *Client) recordPartialRead() {
	c.silentTicks.Store(0)
	now := time.Now()
	c.dataArrival.setTime(now)
	// The type of the frame is not known yet. One that is this slow is a reply, or delays every reply.
	if now.Sub(c.frameAt) > kv.ActiveHeartbeatInterval {
		c.replyFragmentArrival.setTime(now)
	}
}

// GetArrivalTimes returns when the latest part of any update or reply arrived, and the latest part of
// an incomplete reply. Before the first, each is a time that precedes the connection.
func (c *Client) GetArrivalTimes() (dataAt, replyFragmentAt time.Time) {
	return c.dataArrival.getTime(), c.replyFragmentArrival.getTime()
}
