package store

import (
	"cmp"
	"context"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

// DoBatch implements kv.BatchService. See journal/gateway-batches.md.
func (n *Node) DoBatch(ctx context.Context, requests []*kv.Request, responses []*kv.Response) {
	for _, request := range requests {
		if request.Validate() != nil {
			return
		}
	}
	if requests[0].Renew != nil {
		n.renewTogether(ctx, requests, responses)
	} else {
		n.readTogether(ctx, requests, responses)
	}
}

func (n *Node) renewTogether(ctx context.Context, requests []*kv.Request, responses []*kv.Response) {
	var renewals []kv.LeaseRenewal
	for _, request := range requests {
		renewals = appendRenewals(renewals, request.Renew)
	}
	merged, err := n.renewLeases(ctx, renewals)
	if err != nil {
		return
	}
	for index, request := range requests {
		responses[index] = new(*merged)
		leaseCount := len(request.Renew.IDs)
		responses[index].Leases, merged.Leases = merged.Leases[:leaseCount], merged.Leases[leaseCount:]
	}
}

// readTogether reads the current revision linearizably, after every request has arrived. A monotonic read from
// that revision on is then as recent as a linearizable one, and needs no wait of its own.
func (n *Node) readTogether(ctx context.Context, requests []*kv.Request, responses []*kv.Response) {
	if n.load.Load().ReadDelay > 0 {
		return
	}
	group := requests[0].Group
	if group == "" && requests[0].GroupEpoch != 0 {
		group = kv.DefaultGroup
	}
	permit, err := n.admission.Acquire(ctx, cmp.Or(group, kv.GatewayGroup), admission.Read,
		admission.GetBatchSize(len(requests), 0))
	if err != nil {
		return
	}
	replySize := 0
	defer func() { n.admission.Release(permit, replySize) }()
	first := n.current.Load()
	barrier := serving.Attempt{Request: &kv.Request{GetRevision: &kv.RevisionRequest{}, Group: requests[0].Group}}
	step := barrier.BeginRead(first.View, false, n.health.canStandbyRead.Load())
	if step.Action == serving.Forward {
		return
	}
	current, err := n.runAttempt(ctx, first, &barrier, step)
	v := n.current.Load()
	if err != nil || v.role != first.role || v.isRecovering {
		return
	}
	isRecovering := n.raft.GetState().Recovering
	for index, request := range requests {
		monotonic := *request
		monotonic.Monotonic, monotonic.Floor = true, max(request.Floor, current.Revision)
		monotonic.MaxReplyBytes = int64(min(request.GetMaxReplyBytes(), kv.MaxBatchedReplyBytes))
		attempt := serving.Attempt{Request: &monotonic}
		if attempt.BeginRead(v.View, isRecovering, false).Action != serving.Read {
			continue
		}
		if response, err := n.readReleased(ctx, v, &monotonic); err == nil {
			responses[index] = response
			replySize += response.Result.GetSize()
		}
	}
}
