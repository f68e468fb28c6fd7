package consensus

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/test/testsupport"
)

const year = 365 * 24 * time.Hour

// A revision bump or a term that ends a year ahead would make both restores count on from the same value.
func TestOneWrongClockMovesNoRestart(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{year, -year} {
		t.Run(offset.String(), func(t *testing.T) {
			c := newRecordingCluster(t, 3)
			// The longest log wins the election.
			c.extendLog(0, c.writeAndStop()+5)
			c.nodes[0].clockOffset.Store(int64(offset))
			var backups [3]string
			var previousTerm uint64
			for round := range 3 {
				for index := range c.nodes {
					switch round {
					case 1:
						backups[index] = c.copyDirectory(index)
					case 2:
						c.restoreDirectory(index, backups[index])
					}
				}
				start := time.Now()
				c.startAll()
				restartTime, term := *c.lastRestartTime.Load(), c.getProcess(c.waitForLeader()).GetState().Term
				if restartTime.Before(start) || restartTime.After(time.Now()) {
					t.Fatalf("restart %d began at %v, but its time is %v", round, start, restartTime)
				}
				if term <= previousTerm || term > uint64(time.Now().Add(time.Minute).UnixMilli()) {
					t.Fatalf("restart %d has term %d after term %d, expected the time in milliseconds", round, term,
						previousTerm)
				}
				previousTerm = term
				c.stopAll()
				c.nodes[0].clockOffset.Store(0)
			}
		})
	}
}

func TestMedianTimeFollowsCorrectedClocks(t *testing.T) {
	c := newRecordingCluster(t, 3)
	setOffsets := func(offset time.Duration) {
		c.nodes[0].clockOffset.Store(int64(offset))
		c.nodes[1].clockOffset.Store(int64(offset))
	}
	setOffsets(year)
	c.startAll()
	for _, offset := range []time.Duration{year, 0} {
		setOffsets(offset)
		for index := range c.nodes {
			testsupport.WaitUntil(t, testTimeout, "the median is the majority's clock", func() bool {
				return (time.Until(c.getProcess(index).GetMedianTime()) - offset).Abs() < time.Minute
			})
		}
	}
}
