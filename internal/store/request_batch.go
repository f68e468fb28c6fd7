package store

import (
	"context"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

// DoBatch implements kv.BatchService. See journal/gateway-batches.md.
func (n *Node) DoBatch(ctx context.Context, requests []*kv.Request, responses []*kv.Response) error {
	for _, request := range requests {
		if request.Validate() != nil {
			return nil //nolint:nilerr // Do reports the error of that request.
		}
	}
	if requests[0].Renew != nil {
		n.renewTogether(ctx, requests, responses)
		return nil
	}
	if _, step := n.beginBarrier(n.current.Load(), requests[0].Group); step.Action == serving.Forward ||
		n.load.Load().ReadDelay > 0 {
		return nil
	}
	group := requests[0].Group
	if group == "" && requests[0].GroupEpoch != 0 {
		group = kv.DefaultGroup
	}
	permit, err := n.admission.AcquireBatch(ctx, getAdmissionGroup(group), admission.GetReadClass(requests[0], false),
		len(requests), 0)
	if err != nil {
		return err
	}
	n.admission.Release(permit, n.readTogether(ctx, requests, responses))
	return nil
}

func (n *Node) renewTogether(ctx context.Context, requests []*kv.Request, responses []*kv.Response) {
	var renewals []kv.LeaseRenewal
	for _, request := range requests {
		renewals = appendRenewals(renewals, request)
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

// beginBarrier begins a linearizable read of the current revision.
func (n *Node) beginBarrier(v *view, group string) (*serving.Attempt, serving.Step) {
	barrier := &serving.Attempt{Request: &kv.Request{GetRevision: &kv.RevisionRequest{}, Group: group}}
	return barrier, barrier.BeginRead(v.View, false, n.health.canStandbyRead.Load())
}

// readTogether reads the current revision linearizably, after every request has arrived. A monotonic read from
// that revision on is then as recent as a linearizable one, and needs no wait of its own.
func (n *Node) readTogether(ctx context.Context, requests []*kv.Request, responses []*kv.Response) (replySize int) {
	first := n.current.Load()
	barrier, step := n.beginBarrier(first, requests[0].Group)
	if step.Action == serving.Forward {
		return 0
	}
	current, err := n.runAttempt(ctx, first, barrier, step)
	v := n.current.Load()
	if err != nil || v.role != first.role || v.isRecovering {
		return 0
	}
	isRecovering := n.raft.GetState().Recovering
	for index := range v.VisitRequests(requests) {
		request := requests[index]
		monotonic := *request
		monotonic.Monotonic, monotonic.Floor = true, max(request.Floor, current.Revision)
		monotonic.MaxReplyBytes = int64(min(request.GetMaxReplyBytes(), kv.MaxBatchedReplyBytes))
		attempt := serving.Attempt{Request: &monotonic}
		if attempt.BeginRead(v.View, isRecovering, false).Action != serving.Read {
			continue
		}
		if response, err := n.readVisible(ctx, v, &monotonic); err == nil {
			responses[index] = response
			replySize += response.Result.GetSize()
		}
	}
	return replySize
}
