package pacing

import (
	"context"
	"errors"
	"testing"
)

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
