package route

import (
	"testing"
	"time"
)

func TestOnlyASlowTransferProlongsTheSilenceTimeout(t *testing.T) {
	const stallDuration = 2 * time.Second
	for transferDuration, expectedAttachCount := range map[time.Duration]int{10 * time.Millisecond: 1, stallDuration: 0} {
		s := startSimulation(t, 1, false)
		s.router.HandleArrivals(s.router.GetActive().ID, s.now, time.Time{}, transferDuration)
		s.getActiveNode().paused = true
		s.runFor(stallDuration)
		s.requireTrue(s.attachCount == expectedAttachCount, "%d attaches after a transfer of %v, expected %d", s.attachCount, transferDuration, expectedAttachCount)
		s.runUntil(2*stallDuration, "another node serves", func() bool { return s.isServedBy(0) })
	}
}
