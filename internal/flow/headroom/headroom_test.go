package headroom

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func drawDuration(t *rapid.T, name string, low, high time.Duration) time.Duration {
	return time.Duration(rapid.Int64Range(int64(low), int64(high)).Draw(t, name))
}

func recordWrites(m *Meter, latency, duration time.Duration) (reading Reading) {
	for range duration / SampleInterval {
		reading = m.RecordSample(Sample{Total: 5 * latency, Count: 5}, 0)
	}
	return reading
}

func TestShareFollowsTheRatioToAnyBaseline(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var meter Meter
		baseline := drawDuration(t, "baseline", time.Millisecond, 200*time.Millisecond)
		expectShare := func(latency, duration time.Duration, low, high Share) {
			if share := recordWrites(&meter, latency, duration).GetMoveShare(); share < low || share > high {
				t.Fatalf("share is %v after %v at a latency of %v, expected %v to %v", share, duration, latency, low,
					high)
			}
		}
		expectShare(baseline, drawDuration(t, "duration", 2*time.Second, 2*time.Minute), 1, 1)
		expectShare(2*baseline, time.Second, 1, 1)
		overloaded := 4*baseline + 2*(limitSlack+moveSlack)
		expectShare(overloaded, 200*time.Millisecond, 0.25, 0.25)
		expectShare(baseline, 400*time.Millisecond, 0.25, 0.5)
		expectShare(overloaded, 50*time.Second, 0.25, 0.25)
		expectShare(100*overloaded, time.Second, 0, 0)
		expectShare(baseline, 9*time.Second, 1, 1)
		// A lasting latency becomes the baseline.
		expectShare(overloaded, 61*time.Second, 1, 1)
		expectShare(maxMoveLatency, 61*time.Second, 0, 0)
	})
}

func TestMovePausesBetweenTheStallsOfASaturatedSite(t *testing.T) {
	for stallDuration, expectedPause := range map[time.Duration]bool{time.Second: false, 6 * time.Second: true} {
		var meter Meter
		recordWrites(&meter, 5*time.Millisecond, 10*time.Second)
		recordWrites(&meter, 200*time.Millisecond, stallDuration)
		if share := recordWrites(&meter, 5*time.Millisecond,
			3*time.Second).GetMoveShare(); (share == 0) != expectedPause {
			t.Errorf("share is %v after slow writes for %v, expected a pause: %t", share, stallDuration, expectedPause)
		}
	}
}

func TestNearlyIdleSecondsAreNoBaseline(t *testing.T) {
	var meter Meter
	for range 30 {
		meter.RecordSample(Sample{Total: time.Millisecond, Count: 1}, 0)
		for range samplesPerSecond - 1 {
			meter.RecordSample(Sample{}, 0)
		}
	}
	if share := recordWrites(&meter, 20*time.Millisecond, 2*time.Second).GetCopyShare(plannedDataBytes); share != 1 {
		t.Fatalf("share is %v at the first latency under load, expected 1", share)
	}
}

func TestStalledNodeHasNoHeadroomAndIdleNodeHasAll(t *testing.T) {
	var meter Meter
	recordWrites(&meter, 5*time.Millisecond, 2*time.Second)
	var stalled, idle Share
	for range recentSampleCount {
		stalled = meter.RecordSample(Sample{}, time.Second).GetCopyShare(1 << 30)
	}
	for range 10 * samplesPerSecond {
		idle = meter.RecordSample(Sample{}, 0).GetCopyShare(1 << 30)
	}
	if stalled != minCopyShare || idle != 1 {
		t.Fatalf("shares are %v when stalled and %v when idle, expected %v and 1", stalled, idle, minCopyShare)
	}
}

func TestMedianIsTheReadingOfAMajority(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func() Reading {
			return Reading{
				Latency: drawDuration(t, "latency", 1, time.Minute),
				Limit:   drawDuration(t, "limit", limitSlack, time.Second),
			}
		}
		majority := draw()
		readings := rapid.Permutation([]Reading{majority, majority, majority, draw(), draw(), {}, {}, {}}).Draw(t,
			"order")
		if actual, expected := GetMedian(readings).getShare(), majority.getShare(); actual != expected {
			t.Fatalf("share of %v is %v, expected %v", readings, actual, expected)
		}
	})
}

func TestSlowedMoveTakesAsLongOnASmallSite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fullRate, clientCount := float64(rapid.IntRange(1, 100_000).Draw(t, "fullRate")),
			rapid.Int64Range(1, 1_000_000).Draw(t, "clientCount")
		if rate := Share(1).GetMoveRate(fullRate, clientCount); rate < fullRate*0.999 || rate > fullRate*1.001 {
			t.Fatalf("rate is %v at a share of 1, expected %v", rate, fullRate)
		}
		if rate := Share(0.5).GetMoveRate(fullRate, clientCount); rate <= 0 ||
			rate > 1.001*min(fullRate/2, float64(clientCount)/siteMoveDuration.Seconds()) {
			t.Fatalf("rate is %v at a share of 0.5, expected at most half, and at least %v for the site", rate,
				siteMoveDuration)
		}
	})
}

func TestBacklogEndsWithinItsAgeAtAnyWriteRate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		changesPerSecond := float64(rapid.IntRange(1000, 1_000_000).Draw(t, "changesPerSecond"))
		batchSize := rapid.IntRange(500, 5000).Draw(t, "batchSize")
		initialAge := drawDuration(t, "age", 5*time.Second, 30*time.Second)
		var elapsed time.Duration
		for remaining := changesPerSecond * initialAge.Seconds(); remaining > float64(batchSize); {
			backlog := Backlog{uint64(remaining), time.Duration(remaining / changesPerSecond * float64(time.Second))}
			interval := backlog.GetInterval(batchSize, 0.001)
			remaining += changesPerSecond*interval.Seconds() - float64(batchSize)
			elapsed += interval
			if elapsed > initialAge*101/100 {
				t.Fatalf("%.0f changes remain after %v, expected none after %v", remaining, elapsed, initialAge)
			}
		}
	})
}
