package forwarding

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// stalledNode answers each request once recovered is closed.
type stalledNode struct {
	Node
	recovered chan struct{}
}

func (n stalledNode) Do(ctx context.Context, _ *kv.Request) (*kv.Response, error) {
	select {
	case <-n.recovered:
		return &kv.Response{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type countingNode struct {
	Node
	requestCount int
}

func (n *countingNode) Do(context.Context, *kv.Request) (*kv.Response, error) {
	n.requestCount++
	return &kv.Response{}, nil
}

func TestWaitingRequestEndsWhenTheOtherSideTakesOver(t *testing.T) {
	put := kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("key")}}}
	for name, test := range map[string]struct {
		request             kv.Request
		stall               time.Duration
		expectedErr         error
		expectedRepeatCount int
	}{
		"read":                 {kv.Request{GetRevision: &kv.RevisionRequest{}}, time.Minute, nil, 1},
		"renewal":              {kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{1}}}, time.Minute, nil, 1},
		"write":                {put, time.Minute, kv.ErrUnknownOutcome, 0},
		"write in an election": {put, abandonTimeout / 2, nil, 0},
	} {
		for _, startsForwarded := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", startsForwarded=", startsForwarded), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					repeatCount, err := executeAcrossSwitch(t.Context(), &test.request, startsForwarded, test.stall)
					if !errors.Is(err, test.expectedErr) || repeatCount != test.expectedRepeatCount {
						t.Errorf("Do returned %v after %d repetitions, expected %v after %d",
							err, repeatCount, test.expectedErr, test.expectedRepeatCount)
					}
				})
			})
		}
	}
}

// executeAcrossSwitch begins request on a side that answers only after stall, and then changes sides.
func executeAcrossSwitch(ctx context.Context, request *kv.Request, startsForwarded bool, stall time.Duration,
) (repeatCount int, _ error) {
	stalled, other := stalledNode{recovered: make(chan struct{})}, &countingNode{}
	var local, gateways Node = stalled, other
	if startsForwarded {
		local, gateways = gateways, local
	}
	s := New(Config{Node: local})
	publish := func(isForwarded bool) {
		sides := policy{cluster: "old", routes: replication.NewRoutes("new", 0), hasBypass: isForwarded}
		s.publishDecision(&decision{policy: sides, link: &link{admitted: gateways}}, time.Now())
	}
	publish(startsForwarded)
	result := make(chan error, 1)
	go func() {
		_, err := s.Do(ctx, request)
		result <- err
	}()
	for start := time.Now(); time.Since(start) < stall; {
		time.Sleep(tickInterval)
		publish(!startsForwarded)
	}
	close(stalled.recovered)
	err := <-result
	return other.requestCount, err
}
