package pacing

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// runSaturated offers work in every step of 10 µs for duration, and returns the rounds started and the most in flight.
func runSaturated(w *Window, start time.Time, duration, roundDuration time.Duration) (roundCount, peakCount int) {
	var ends []time.Time
	for now := start; now.Sub(start) < duration; now = now.Add(10 * time.Microsecond) {
		for ; len(ends) > 0 && !ends[0].After(now); ends = ends[1:] {
			w.RecordDuration(roundDuration)
		}
		if w.RequestStart(now, len(ends)) == 0 {
			ends = append(ends, now.Add(roundDuration))
			roundCount, peakCount = roundCount+1, max(peakCount, len(ends))
		}
	}
	return roundCount, peakCount
}

func newTestWindow() *Window { return &Window{Quantum: time.Millisecond, MaxDelay: time.Second} }

func TestWindowStartsAboutOneRoundInEachQuantum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		roundDuration := time.Duration(rapid.IntRange(5, 800).Draw(t, "duration in 10 µs")) * 10 * time.Microsecond
		roundCount, peakCount := runSaturated(newTestWindow(), time.Now(), 200*time.Millisecond, roundDuration)
		if expected := max(int(roundDuration/time.Millisecond), 1); peakCount != expected {
			t.Errorf("%d rounds were in flight, expected %d", peakCount, expected)
		}
		if roundCount < 100 || roundCount > 201 {
			t.Errorf("%d rounds started in 200 quanta, expected 100 to 201", roundCount)
		}
	})
}

func TestQueueingEnlargesBatchesAndNotTheWindow(t *testing.T) {
	window, start := newTestWindow(), time.Now()
	runSaturated(window, start, time.Second, 3*time.Millisecond)
	if roundCount, peakCount := runSaturated(window, start.Add(time.Second), time.Second,
		30*time.Millisecond); peakCount != 3 || roundCount > 102 {
		t.Errorf("%d rounds started with %d in flight, expected at most 102 with 3", roundCount, peakCount)
	}
}

func TestSequentialCallerNeverWaits(t *testing.T) {
	window, now := newTestWindow(), time.Now()
	for index := range 100 {
		if delay := window.RequestStart(now, 0); delay != 0 {
			t.Fatalf("round %d waited %v", index, delay)
		}
		window.RecordDuration(time.Microsecond)
		now = now.Add(time.Microsecond)
	}
}

func TestStalledRoundDelaysTheNextByMaxDelay(t *testing.T) {
	window, now := newTestWindow(), time.Now()
	window.RequestStart(now, 0)
	if delay := window.RequestStart(now, 1); delay != window.MaxDelay || window.RequestStart(now.Add(delay), 1) != 0 {
		t.Fatalf("the second round waited %v or longer, expected %v", delay, window.MaxDelay)
	}
}
