package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/kv"
)

// admittedService holds requests in front of the pool, whose clients retry without end. One that
// it sheds was never sent, so it had no effect. Renewals bypass it, and find a short run queue.
type admittedService struct {
	kv.Service
	queue *admission.Queue
}

// NewAdmittedService returns service behind queue, which the caller runs.
func NewAdmittedService(service kv.Service, queue *admission.Queue) kv.Service {
	return admittedService{service, queue}
}

// Do implements kv.Service.
func (s admittedService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.Renew != nil {
		return s.Service.Do(ctx, request)
	}
	class := admission.GetReadClass(request, false)
	if isScanningWrite(request) {
		class = admission.SlowWrite
	} else if request.IsWrite() {
		class = admission.Write
	}
	permit, err := s.queue.Acquire(ctx, cmp.Or(request.Group, kv.GatewayGroup), class, request.GetSize())
	if err != nil {
		return nil, err
	}
	response, err := s.Service.Do(ctx, request)
	replySize := 0
	if response != nil {
		replySize = response.Result.GetSize()
	}
	s.queue.Release(permit, replySize)
	return response, err
}

// isScanningWrite reports whether request is a write that covers a range. Only a node knows how many keys that holds.
func isScanningWrite(request *kv.Request) bool { return request.IsWrite() && coversRange(request.Op) }

func coversRange(op kv.Op) bool {
	switch {
	case op.Range != nil:
		return !op.Range.Keys.IsSingleKey()
	case op.Delete != nil:
		return !op.Delete.Keys.IsSingleKey()
	case op.Txn != nil:
		return slices.ContainsFunc(op.Txn.If, func(compare kv.Compare) bool { return !compare.Keys.IsSingleKey() }) ||
			slices.ContainsFunc(op.Txn.Then, coversRange) || slices.ContainsFunc(op.Txn.Else, coversRange)
	}
	return false
}
