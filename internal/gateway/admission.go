package gateway

import (
	"cmp"
	"context"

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
	if request.IsWrite() {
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
