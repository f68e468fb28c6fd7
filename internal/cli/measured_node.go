package cli

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/kv"
)

// measuredNode records the duration of each request of a node's own clients.
type measuredNode struct {
	*store.Node
	latency *metrics.NodeLatency
}

// Do implements kv.Service.
func (n measuredNode) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	start := time.Now()
	response, err := n.Node.Do(ctx, request)
	n.latency.ObserveRequest(request, time.Since(start))
	return response, err
}

// DoBatch implements kv.BatchService. The caller passes each request without a response to Do.
func (n measuredNode) DoBatch(ctx context.Context, requests []*kv.Request, responses []*kv.Response) error {
	start := time.Now()
	err := n.Node.DoBatch(ctx, requests, responses)
	duration := time.Since(start)
	for index, request := range requests {
		if responses[index] != nil {
			n.latency.ObserveRequest(request, duration)
		}
	}
	return err
}
