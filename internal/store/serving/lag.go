package serving

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// maxLagSampleCount bounds the samples of a mirror that stays behind.
const maxLagSampleCount = 4096

// lagTracker measures how long the oldest change that one cluster lacks has been waiting.
type lagTracker struct {
	samples []lagSample
}

type lagSample struct {
	at   time.Time
	head replication.Sequence
}

// recordSample records that the leading cluster is at head and the other at tail.
func (t *lagTracker) recordSample(now time.Time, head, tail replication.Sequence) {
	if head == tail {
		t.samples = t.samples[:0]
		return
	}
	// A restore of the leading cluster lowers head.
	t.samples = slices.DeleteFunc(t.samples, func(sample lagSample) bool {
		return sample.head <= tail || sample.head > head
	})
	if last := len(t.samples) - 1; last >= 0 && t.samples[last].head == head {
		return
	}
	if len(t.samples) == maxLagSampleCount {
		t.mergeSamples(now.Sub(t.samples[0].at) / (maxLagSampleCount / 2))
	}
	t.samples = append(t.samples, lagSample{now, head})
}

// mergeSamples joins samples that are at most resolution apart. The lag is then overstated by at most that.
func (t *lagTracker) mergeSamples(resolution time.Duration) {
	merged := t.samples[:1]
	for _, sample := range t.samples[1:] {
		if last := &merged[len(merged)-1]; sample.at.Sub(last.at) <= resolution {
			last.head = sample.head
		} else {
			merged = append(merged, sample)
		}
	}
	t.samples = merged
}

func (t *lagTracker) getLag(now time.Time) time.Duration {
	if len(t.samples) == 0 {
		return 0
	}
	return now.Sub(t.samples[0].at)
}
