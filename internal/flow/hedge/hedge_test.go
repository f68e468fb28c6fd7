package hedge

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func attemptByName(ctx context.Context, destination string) (string, error) {
	switch destination {
	case "unresponsive":
		<-ctx.Done()
		return "", ctx.Err()
	case "slow":
		time.Sleep(DefaultDelay * 3 / 2)
	case "down":
		return "", kv.ErrUnavailable
	case "refusing":
		return "", kv.ErrRefused
	}
	return destination, nil
}

func TestCall(t *testing.T) {
	for _, test := range []struct {
		destinations, expectedReply string
		expectedError               error
		expectedTime                time.Duration
	}{
		{"healthy unresponsive", "healthy", nil, 0},
		{"down healthy", "healthy", nil, 0},
		{"unresponsive healthy", "healthy", nil, DefaultDelay},
		{"slow unresponsive", "slow", nil, DefaultDelay * 3 / 2},
		{"unresponsive down healthy", "healthy", nil, DefaultDelay},
		{"refusing healthy", "", kv.ErrRefused, 0},
		{"down down", "", context.DeadlineExceeded, 5 * time.Second},
		{"", "", kv.ErrUnavailable, 0},
	} {
		t.Run(test.destinations, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				start := time.Now()
				reply, _, err := Call(ctx, strings.Fields(test.destinations), DefaultDelay, attemptByName)
				if reply != test.expectedReply || !errors.Is(err, test.expectedError) ||
					time.Since(start) != test.expectedTime {
					t.Fatalf("got %q, %v after %v of simulated time", reply, err, time.Since(start))
				}
			})
		})
	}
}

func TestAbortEndsOnlyTheCallsInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := &Peer[struct{}]{}
		call := func(_ struct{}, ctx context.Context, name string) (string, error) { return attemptByName(ctx, name) }
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		start := time.Now()
		time.AfterFunc(time.Minute, peer.Abort)
		for _, expected := range []struct {
			err     error
			elapsed time.Duration
		}{{kv.ErrUnavailable, time.Minute}, {context.DeadlineExceeded, time.Hour}} {
			if _, err := CallPeer(ctx, peer, call, "unresponsive"); !errors.Is(err, expected.err) ||
				time.Since(start) != expected.elapsed {
				t.Fatalf("got %v after %v of simulated time, expected %+v", err, time.Since(start), expected)
			}
		}
	})
}
