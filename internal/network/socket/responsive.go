package socket

import (
	"sync/atomic"
	"time"
)

const (
	// minStatisticsInterval bounds the system calls of a busy connection.
	minStatisticsInterval = 100 * time.Millisecond
	// maxCountedClientCount bounds those of a process. That many quiet clients are a sufficient sample.
	maxCountedClientCount = 2048
)

var responsiveSentCount, responsiveRetransmittedCount atomic.Uint64

// isCountingSegments spares a process that never asks for the counts their system calls.
var isCountingSegments atomic.Bool

// GetResponsiveCounts returns the segments that the connections of WrapRaw have sent, and the retransmissions among
// them that replaced a lost segment. A segment counts once its connection has received data afterwards, so those to a
// failed host never do. Those of MarkPeer do not count: one peer with a faulty link would cause the losses of a large
// share of them. With many clients, only a sample counts.
func GetResponsiveCounts() (sentCount, retransmittedCount uint64) {
	isCountingSegments.Store(true)
	return responsiveSentCount.Load(), responsiveRetransmittedCount.Load()
}

// segmentCounter holds what one connection has added to GetResponsiveCounts.
type segmentCounter struct {
	counted   Statistics
	countedAt time.Time
}

func (c *segmentCounter) recordResponse(conn *rawConnection) {
	stride := int(1 + clientConnectionCount.Load()/maxCountedClientCount)
	if !isCountingSegments.Load() || conn.polledStorage.descriptor%stride != 0 ||
		time.Since(c.countedAt) < minStatisticsInterval {
		return
	}
	c.countedAt = time.Now()
	if current := GetStatistics(conn); current != (Statistics{}) {
		responsiveSentCount.Add(uint64(current.SentCount - c.counted.SentCount))
		responsiveRetransmittedCount.Add(countLostSegments(c.counted, current))
		c.counted = current
	}
}

// countLostSegments leaves out the retransmissions that the peer did not need. After a burst of replies,
// Linux repeats the last one on many connections at once, because it expects no delayed ACK for two segments.
func countLostSegments(previous, current Statistics) uint64 {
	retransmittedCount := current.RetransmittedCount - previous.RetransmittedCount
	return uint64(retransmittedCount - min(current.DuplicateCount-previous.DuplicateCount, retransmittedCount))
}
