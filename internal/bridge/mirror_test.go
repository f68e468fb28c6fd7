package bridge

import (
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

func newBatch(changeCount int) *replication.ChangeBatch {
	batch := &replication.ChangeBatch{SeedID: 1, Previous: replication.Fingerprint{Digest: 100}}
	for index := range changeCount {
		batch.Changes = append(batch.Changes, replication.Change{
			Position: replication.Position{Sequence: replication.Sequence(index + 1)},
			Digest:   replication.Digest(index),
		})
	}
	return batch
}

func TestBacklogIsSpreadOverItsIntervals(t *testing.T) {
	for name, test := range map[string]struct {
		// All values are in milliseconds. expected holds the times of the parts of two batches.
		interval, readDuration time.Duration
		expected               []int64
	}{
		"no backlog":                  {0, 3, []int64{0, 3}},
		"a fast read":                 {40, 3, []int64{0, 10, 20, 30, 40, 50, 60, 70}},
		"a slow read keeps the rate":  {40, 25, []int64{0, 10, 20, 30, 55, 55, 60, 70}},
		"a read exceeds the interval": {40, 90, []int64{0, 10, 20, 30, 120, 120, 120, 120}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var pace backlogPace
				var actual []int64
				startedAt := time.Now()
				for range 2 {
					for range pace.spreadBatch(t.Context(), newBatch(10), test.interval*time.Millisecond) {
						actual = append(actual, time.Since(startedAt).Milliseconds())
					}
					time.Sleep(test.readDuration * time.Millisecond)
				}
				if !slices.Equal(actual, test.expected) {
					t.Errorf("the parts were sent at %v ms, expected %v", actual, test.expected)
				}
			})
		})
	}
}

func TestPartsContinueEachOther(t *testing.T) {
	for changeCount := range 10 {
		batch := newBatch(changeCount)
		var joined []replication.Change
		for _, part := range batch.Split(backlogPartCount) {
			if expected := batch.GetPrevious(len(joined)); part.Previous != expected || part.SeedID != batch.SeedID {
				t.Errorf("got part %+v, expected seed %d and Previous %+v", part, batch.SeedID, expected)
			}
			joined = append(joined, part.Changes...)
		}
		if !reflect.DeepEqual(joined, batch.Changes) {
			t.Errorf("the parts hold %+v, expected %+v", joined, batch.Changes)
		}
	}
}

func TestBatchWithUncertainRevisionsStaysWhole(t *testing.T) {
	beforeGap, acrossGap := newBatch(10), newBatch(10)
	beforeGap.NextGap, acrossGap.Changes[8].Bump = &replication.Gap{FirstUncertain: 2}, 1000
	for _, batch := range []*replication.ChangeBatch{beforeGap, acrossGap} {
		if parts := batch.Split(backlogPartCount); len(parts) != 1 || !reflect.DeepEqual(parts[0], batch) {
			t.Errorf("got %d parts, expected only %+v", len(parts), batch)
		}
	}
}
