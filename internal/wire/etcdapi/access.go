package etcdapi

import (
	"cmp"
	"context"

	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/internal/wire/grpcserver"
	"github.com/zorvanne/cutover/kv"
)

// sendIfPermitted applies the client's limits to the request of a unary call.
// It denies a read only after a read of its own: `etcdctl endpoint health` and /health take a denial as proof of a
// quorum.
func (s *server) sendIfPermitted(ctx context.Context, call *etcdconn.Call, request *kv.Request) (*kv.Response, error) {
	isPermitted := false
	response, err := call.GetPolicy().Do(ctx, request,
		func(ctx context.Context, request *kv.Request) (*kv.Response, error) {
			isPermitted = true
			return grpcserver.Do(ctx, request, s.service.Do)
		})
	if isPermitted || request.IsWrite() {
		return response, err
	}
	_, readErr := s.service.Do(ctx, &kv.Request{GetRevision: &kv.RevisionRequest{}, Group: request.Group})
	return nil, cmp.Or(readErr, err)
}
