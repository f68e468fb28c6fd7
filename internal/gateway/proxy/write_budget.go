package proxy

import "time"

// A link's read loop writes up to maxDirectWriteCount messages to their clients in each directWriteWindow, which takes
// about a third of that time. The rest go to workers, so that a burst uses every processor and delays no pong.
// See journal/gateway-relay.md.
const (
	maxDirectWriteCount = 16
	directWriteWindow   = time.Millisecond
)

// writeBudget belongs to a link's read loop.
type writeBudget struct {
	endsAt    time.Time
	usedCount int
}

// takeToken reports whether the caller may write one message at now.
func (b *writeBudget) takeToken(now time.Time) bool {
	if !now.Before(b.endsAt) {
		b.endsAt, b.usedCount = now.Add(directWriteWindow), 0
	}
	b.usedCount++
	return b.usedCount <= maxDirectWriteCount
}
