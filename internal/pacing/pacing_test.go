package pacing

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestIntervalFollowsSustainedLatenessOnly(t *testing.T) {
	const base = time.Millisecond
	var average time.Duration
	getIntervalAfter := func(count int, lateness time.Duration) time.Duration {
		for range count {
			average = addSample(average, lateness)
		}
		return scaleInterval(base, average)
	}
	for _, step := range []struct {
		name               string
		count              int
		lateness, expected time.Duration
	}{
		{"an idle machine", 1000, timerResolution, base},
		{"one long pause", 1, time.Minute, base},
		{"saturation", 100, 5 * time.Millisecond, maxFactor * base},
		{"recovery", 200, 0, base},
	} {
		if actual := getIntervalAfter(step.count, step.lateness); actual != step.expected {
			t.Errorf("after %s the interval is %v, expected %v", step.name, actual, step.expected)
		}
	}
}

func TestLimiterReleasesACancelledCallerAndAdmitsTheNext(t *testing.T) {
	limiter := NewLimiter(1)
	limiter.turn <- struct{}{}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := limiter.Wait(ctx); !errors.Is(err, context.Canceled) {
		t.Fatalf("a cancelled caller got %v", err)
	}
	<-limiter.turn
	for index := range 10_000 {
		if err := limiter.Wait(t.Context()); err != nil {
			t.Fatalf("caller %d got %v", index, err)
		}
	}
}
