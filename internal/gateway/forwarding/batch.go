package forwarding

import (
	"context"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// DoBatch implements kv.BatchService, for the library requests that the node's own store gets.
func (s *Service) DoBatch(ctx context.Context, requests []*kv.Request, responses []*kv.Response) error {
	current := s.current.Load()
	needsDo := func(request *kv.Request) bool {
		return current.isStockRequest(request) || current.forwardsRequest(request)
	}
	if node, takesBatches := s.config.Node.(kv.BatchService); takesBatches && !slices.ContainsFunc(requests, needsDo) {
		return node.DoBatch(ctx, requests, responses)
	}
	return nil
}
