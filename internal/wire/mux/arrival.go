package mux

import (
	"sync/atomic"
	"time"
)

var clockOrigin = time.Now()

// arrivalTime is a monotonic clock reading that the read loop stores without a lock or an allocation.
type arrivalTime struct{ sinceOrigin atomic.Int64 }

func (a *arrivalTime) setToNow() { a.sinceOrigin.Store(int64(time.Since(clockOrigin))) }

func (a *arrivalTime) getTime() time.Time {
	return clockOrigin.Add(time.Duration(a.sinceOrigin.Load()))
}

func (c *Client) recordFrame(frame Frame) {
	c.silentTicks.Store(0)
	if frame.Type == FrameSession || frame.Type == FrameReply {
		c.dataArrival.setToNow()
	}
	if frame.Type == FrameReply && frame.Remaining > 0 {
		c.replyFragmentArrival.setToNow()
	}
}

// GetArrivalTimes returns when the latest frame of any update or reply arrived, and the latest fragment of
// an incomplete reply. Before the first, each is a time that precedes the connection.
func (c *Client) GetArrivalTimes() (dataAt, replyFragmentAt time.Time) {
	return c.dataArrival.getTime(), c.replyFragmentArrival.getTime()
}
