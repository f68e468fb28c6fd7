package forwarding

import (
	"context"
	"errors"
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

type countingGateway struct {
	kv.Service
	requestCount int
}

func (g *countingGateway) Do(context.Context, *kv.Request) (*kv.Response, error) {
	g.requestCount++
	return &kv.Response{}, nil
}

func TestWaitingRequestEndsWhenTheGatewaysTakeOver(t *testing.T) {
	put := kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte("key")}}}
	for name, test := range map[string]struct {
		request                kv.Request
		stall                  time.Duration
		expectedErr            error
		expectedForwardedCount int
	}{
		"read":                 {kv.Request{GetRevision: &kv.RevisionRequest{}}, time.Minute, nil, 1},
		"renewal":              {kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{1}}}, time.Minute, nil, 1},
		"write":                {put, time.Minute, kv.ErrUnknownOutcome, 0},
		"write in an election": {put, localWriteTimeout / 2, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node, gateways := stalledNode{recovered: make(chan struct{})}, &countingGateway{}
				s := New(Config{Node: node})
				result := make(chan error, 1)
				go func() {
					_, err := s.Do(t.Context(), &test.request)
					result <- err
				}()
				bypass := policy{cluster: "old", route: replication.Route{Home: "new"}, hasBypass: true}
				for start := time.Now(); time.Since(start) < test.stall; {
					time.Sleep(tickInterval)
					s.publishDecision(&decision{policy: bypass, link: &link{admitted: gateways}}, time.Now())
				}
				close(node.recovered)
				if err := <-result; !errors.Is(err, test.expectedErr) || gateways.requestCount != test.expectedForwardedCount {
					t.Errorf("Do returned %v and forwarded %d requests, expected %v and %d",
						err, gateways.requestCount, test.expectedErr, test.expectedForwardedCount)
				}
			})
		})
	}
}
