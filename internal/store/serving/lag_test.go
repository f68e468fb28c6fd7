package serving

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func TestLagStaysAccurateThroughALongBacklog(t *testing.T) {
	// One change is made for each sample, so a change's sequence gives its age.
	const stalledCount, catchUpFactor = 10 * maxLagSampleCount, 20
	const tolerance = stalledCount * CheckInterval / 200
	var tracker lagTracker
	now := time.Unix(1000, 0)
	for head, tail := replication.Sequence(1), replication.Sequence(0); tail < head; head++ {
		now = now.Add(CheckInterval)
		tracker.recordSample(now, head, tail)
		expected := time.Duration(head-tail-1) * CheckInterval
		if lag := tracker.getLag(now); lag < expected || lag > expected+tolerance ||
			len(tracker.samples) > maxLagSampleCount {
			t.Fatalf("at sequences %d and %d the lag is %v with %d samples, expected %v", head, tail, lag,
				len(tracker.samples), expected)
		}
		if head > stalledCount {
			tail += catchUpFactor
		}
	}
}

func TestLagIgnoresAHeadThatARestoreLost(t *testing.T) {
	var tracker lagTracker
	now := time.Unix(1000, 0)
	tracker.recordSample(now.Add(-time.Minute), 100, 5)
	tracker.recordSample(now.Add(-time.Second), 10, 9)
	tracker.recordSample(now, 11, 10)
	if lag := tracker.getLag(now); lag != 0 {
		t.Errorf("the lag is %v, expected 0", lag)
	}
}
