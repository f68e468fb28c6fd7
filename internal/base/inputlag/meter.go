// Package inputlag computes how far a process is behind its input. It does no I/O and reads no clock:
// package socket sends the markers. See journal/input-lag.md.
package inputlag

import (
	"sync/atomic"
	"time"
)

const (
	// MarkerInterval separates two markers. One that returns within another interval shows no lag.
	MarkerInterval = 50 * time.Millisecond
	// maxPauseGrace bounds the time after a pause in which its input may still be on the way: the peers
	// may have been paused too, or be waiting to retransmit what a paused machine has dropped.
	maxPauseGrace = 2 * time.Second
)

// Meter takes times as durations since any positive origin. The zero value has no marker, and reports no lag.
// GetLag is safe for concurrent use with the other methods, which have one caller at a time.
type Meter struct {
	// readUntil is the time up to which all input counts as read, or 0.
	readUntil atomic.Int64
	// dueAt is the result of the last RecordMarker. deferredUntil replaces readUntil then.
	dueAt, deferredUntil time.Duration
}

// GetLag returns the time from the oldest input that may be unread until now.
func (m *Meter) GetLag(now time.Duration) time.Duration {
	if readUntil := time.Duration(m.readUntil.Load()); readUntil != 0 {
		return max(now-readUntil, 0)
	}
	return 0
}

// RecordMarker records that a marker which was sent at sentAt has passed all queues of the input at passedAt.
// It returns when to send the next.
func (m *Meter) RecordMarker(sentAt, passedAt time.Duration) (dueAt time.Duration) {
	readUntil := sentAt + 2*MarkerInterval
	if lateness := sentAt - m.dueAt; m.dueAt != 0 && lateness > 2*MarkerInterval {
		// The previous deferral ends here, or a process whose timers are always late would never advance.
		m.readUntil.Store(int64(m.deferredUntil))
		m.dueAt = passedAt + min(lateness, maxPauseGrace)
	} else {
		m.readUntil.Store(int64(readUntil))
		m.dueAt = max(sentAt+MarkerInterval, passedAt)
	}
	m.deferredUntil = readUntil
	return m.dueAt
}

// Reset follows the last marker.
func (m *Meter) Reset() {
	m.readUntil.Store(0)
	m.dueAt, m.deferredUntil = 0, 0
}
