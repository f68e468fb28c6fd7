package headroom

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestSeedFollowsAnAbsoluteLatencyLimit(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		reading  Reading
		expected time.Duration
	}{
		"no writes":                  {Reading{}, PageInterval},
		"five times a fast baseline": {Reading{Latency: 10 * ms, Limit: 5 * ms}, PageInterval},
		"1.25 times the absolute limit": {
			Reading{Latency: 12500 * time.Microsecond, Limit: 6 * ms}, PageInterval * 625 / 256,
		},
		"the baseline of a slow site":   {Reading{Latency: 40 * ms, Limit: 81 * ms}, PageInterval},
		"a stall, at the minimum share": {Reading{Latency: time.Minute, Limit: 6 * ms}, 5 * PageInterval},
	} {
		if actual := test.reading.GetSeedInterval(Seed{DataBytes: plannedDataBytes}); (actual - test.expected).Abs() >
			time.Microsecond {
			t.Errorf("%s: the interval is %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestFullRateOfASeedGrowsWithItsSize(t *testing.T) {
	for pageCount, expected := range map[int64]time.Duration{
		0: PageInterval, 6000: 5 * time.Millisecond, 30_000: minSeedInterval,
	} {
		if actual := (Reading{}).GetSeedInterval(Seed{DataBytes: pageCount * pageBytes}); actual != expected {
			t.Errorf("the interval for %d pages is %v, expected %v", pageCount, actual, expected)
		}
	}
}

// simulateCopy returns the duration of seed's copy, and what the primary then retains.
func simulateCopy(reading Reading, seed Seed) (elapsed time.Duration, retainedBytes int64) {
	var ramp Ramp
	for ; seed.CopiedBytes < seed.DataBytes; seed.CopiedBytes += 1 << 20 {
		elapsed += ramp.LimitInterval(reading.GetSeedInterval(seed), 1)
		seed.RetainedBytes = int64(elapsed.Seconds() * float64(seed.ChangeBytesPerSecond))
	}
	return elapsed, seed.RetainedBytes
}

func TestSlowedSeedEndsWithinItsRetention(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := Seed{
			DataBytes:            rapid.Int64Range(1, 6<<10).Draw(t, "dataMiB") << 20,
			ChangeBytesPerSecond: rapid.Int64Range(1, 35).Draw(t, "rate") << 20, MaxRetainedBytes: 1 << 30,
		}
		reading := Reading{
			Latency: drawDuration(t, "latency", time.Millisecond, retentionLatencyLimit), Limit: 6 * time.Millisecond,
		}
		if elapsed, retainedBytes := simulateCopy(reading, seed); retainedBytes > seed.MaxRetainedBytes {
			t.Fatalf("the copy took %v and %d bytes of retention, expected at most %d", elapsed, retainedBytes,
				seed.MaxRetainedBytes)
		}
	})
}

func TestSlowedSeedLeavesABacklogOfAQuarterOfItsImage(t *testing.T) {
	seed := Seed{DataBytes: 3 << 30, ChangeBytesPerSecond: 20 << 20, MaxRetainedBytes: 6 << 30}
	_, retainedBytes := simulateCopy(Reading{Latency: 100 * time.Millisecond, Limit: 20 * time.Millisecond}, seed)
	if share := float64(retainedBytes) / float64(seed.DataBytes); share < 0.24 || share > 0.26 {
		t.Errorf("the backlog is %.2f of the image, expected 0.25", share)
	}
}

func TestRetentionDoesNotHurryASeedOnAnOverloadedSite(t *testing.T) {
	seed := Seed{DataBytes: 5 << 30, ChangeBytesPerSecond: 35 << 20, RetainedBytes: 1 << 30, MaxRetainedBytes: 1 << 30}
	if actual := (Reading{Latency: time.Second, Limit: 6 * time.Millisecond}).GetSeedInterval(seed); (actual -
		5*PageInterval).Abs() > time.Microsecond {
		t.Errorf("the interval is %v, expected %v", actual, 5*PageInterval)
	}
}

func TestSeedReachesItsFullRateGraduallyAndSlowsAtOnce(t *testing.T) {
	var ramp Ramp
	var elapsed time.Duration
	for ramp.GetInterval() > minSeedInterval {
		elapsed += 2 * ramp.LimitInterval(minSeedInterval, 2)
	}
	if elapsed < 2*time.Second || elapsed > 3*time.Second {
		t.Errorf("the full rate was reached after %v, expected 2 to 3 s", elapsed)
	}
	if actual := ramp.LimitInterval(time.Second, 1); actual != time.Second || ramp.GetInterval() != PageInterval {
		t.Errorf("the interval is %v and rises from %v, expected 1s and %v", actual, ramp.GetInterval(), PageInterval)
	}
}

func TestRateMeterAveragesRecentGrowthAndRestartsWithItsCounter(t *testing.T) {
	var meter RateMeter
	now, total := time.Unix(0, 0), int64(0)
	advance := func(duration time.Duration, bytesPerSample int64) (rate int64) {
		for range duration / SampleInterval {
			now, total = now.Add(SampleInterval), total+bytesPerSample
			rate = meter.RecordTotal(now, total)
		}
		return rate
	}
	advance(time.Minute, 1000)
	if rate := advance(32*time.Second, 20); rate < 999 || rate > 1000 {
		t.Errorf("the rate is %d, expected 1000", rate)
	}
	total = 0
	if rate := advance(2*time.Second, 40); rate < 1999 || rate > 2000 {
		t.Errorf("the rate after a reset is %d, expected 2000", rate)
	}
}

func TestWritesBeforeASeedDoNotHurryIt(t *testing.T) {
	seed := Seed{
		DataBytes: 1 << 30, CopiedBytes: 300 << 20, RetainedBytes: 40 << 20, MaxRetainedBytes: 12 << 30,
		ChangeBytesPerSecond: 40 << 20,
	}
	actual := (Reading{Latency: 100 * time.Millisecond, Limit: 6 * time.Millisecond}).GetSeedInterval(seed)
	if (actual - 5*PageInterval).Abs() > time.Microsecond {
		t.Errorf("the interval is %v, expected %v", actual, 5*PageInterval)
	}
}
