package testsupport

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"
)

const (
	// minStall is the shortest delay of a probe that counts as a stall.
	minStall = 50 * time.Millisecond
	// The intervals between two runs of each probe.
	schedulerProbeInterval, diskProbeInterval = 5 * time.Millisecond, 50 * time.Millisecond
)

// StallMeter records when the machine delays a goroutine of the test process, or a sync in its
// temporary directory. A test subtracts that time from a wait, instead of raising its limit.
type StallMeter struct {
	mutex  sync.Mutex
	stalls []stall
	// dueTimes holds the time at which each probe should next complete.
	dueTimes [2]time.Time
}

type stall struct{ start, end time.Time }

// StartStallMeter measures until the cleanups that are registered after this call have run.
func StartStallMeter(tb testing.TB) *StallMeter {
	file, err := os.Create(filepath.Join(tb.TempDir(), "stall-probe"))
	RequireNoError(tb, err)
	now := time.Now()
	m := &StallMeter{dueTimes: [2]time.Time{now, now}}
	ctx, cancel := context.WithCancel(context.Background())
	var probes sync.WaitGroup
	tb.Cleanup(func() {
		cancel()
		probes.Wait()
		RequireNoError(tb, file.Close())
	})
	probes.Go(func() { m.repeatProbe(ctx, 0, schedulerProbeInterval, func() {}) })
	probes.Go(func() {
		m.repeatProbe(ctx, 1, diskProbeInterval, func() {
			_, err := file.WriteAt([]byte{0}, 0)
			if err == nil {
				err = file.Sync()
			}
			if err != nil {
				tb.Errorf("probe the disk: %v", err)
			}
		})
	})
	return m
}

func (m *StallMeter) repeatProbe(ctx context.Context, index int, interval time.Duration, runProbe func()) {
	for ; ctx.Err() == nil; time.Sleep(interval) {
		runProbe()
		m.mutex.Lock()
		now := time.Now()
		m.stalls = appendStall(m.stalls, m.dueTimes[index], now)
		m.dueTimes[index] = now.Add(interval)
		m.mutex.Unlock()
	}
}

func appendStall(stalls []stall, due, now time.Time) []stall {
	if now.Sub(due) < minStall {
		return stalls
	}
	return append(stalls, stall{due, now})
}

// SumStalls returns how much of the time from start to end was in a stall, including one that a probe has yet to
// report.
func (m *StallMeter) SumStalls(start, end time.Time) (sum time.Duration) {
	m.mutex.Lock()
	stalls := slices.Clone(m.stalls)
	for _, due := range m.dueTimes {
		stalls = appendStall(stalls, due, time.Now())
	}
	m.mutex.Unlock()
	slices.SortFunc(stalls, func(a, b stall) int { return a.start.Compare(b.start) })
	for _, s := range stalls {
		if overlap := min(s.end.Sub(start), end.Sub(start)) - max(s.start.Sub(start), 0); overlap > 0 {
			sum, start = sum+overlap, s.end
		}
	}
	return sum
}
