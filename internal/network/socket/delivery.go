package socket

import "time"

// Delivery describes how far the peer's kernel has acknowledged the bytes that were written to a TCP connection.
type Delivery struct {
	WrittenBytes, AcknowledgedBytes uint64
	// SentCount is the number of segments with data, and LostCount that of the retransmissions that were no duplicates.
	// Both wrap around.
	SentCount, LostCount uint32
	// IsInFlight means that a segment has been sent and not acknowledged.
	IsInFlight bool
	// ReceiverLimitedTime is for how long the peer's receive window has held back bytes, in total.
	ReceiverLimitedTime time.Duration
	// IdleTime has passed since the last segment from the peer that carried an ACK.
	IdleTime time.Duration
	// MinRoundTrip is the shortest round trip of the last minutes.
	MinRoundTrip    time.Duration
	MaxSegmentBytes int
}
