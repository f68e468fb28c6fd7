package store

import (
	"testing"
	"time"
)

func TestBulkProgressCountsOnlyWhileItHoldsUpEntries(t *testing.T) {
	for name, test := range map[string]struct {
		entryDuration, pause time.Duration
		progressStep         uint64
		expected             bool
	}{
		"one long bulk write":      {200 * time.Millisecond, time.Second, 1, true},
		"a queue of shorter ones":  {30 * time.Millisecond, 0, 1, true},
		"shorter ones with pauses": {30 * time.Millisecond, 5 * time.Millisecond, 1, false},
		"slow ordinary entries":    {200 * time.Millisecond, 0, 0, false},
	} {
		var tracker bulkTracker
		now := time.Unix(1, 0)
		for index := range uint64(10) {
			tracker.beginEntry(now)
			now = now.Add(test.entryDuration)
			tracker.recordSample(now, (index+1)*test.progressStep)
			tracker.endEntry(now)
			now = now.Add(test.pause)
		}
		if age, _ := tracker.getAges(now); (age != noBulkProgress) != test.expected {
			t.Errorf("%s: the age of the progress is %v", name, age)
		}
	}
}
