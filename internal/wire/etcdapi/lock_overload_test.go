package etcdapi_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// sheddingService sheds the next shedCount transactions, except those with which a contender enters the queue.
type sheddingService struct {
	kv.Service
	shedCount *atomic.Int64
}

func (s sheddingService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if txn := request.Op.Txn; txn != nil && len(txn.Then) == 1 && s.shedCount.Add(-1) >= 0 {
		return nil, kv.NewError(kv.CodeOverloaded, "shed by the test")
	}
	return s.Service.Do(ctx, request)
}

func TestContenderIsNotRefusedOnceItsKeyExists(t *testing.T) {
	t.Parallel()
	service := sheddingService{startNode(t), new(atomic.Int64)}
	f := serveService(t, service, newMember())
	held, err := f.lock(f.ctx, f.grant(600))
	testsupport.RequireNoError(t, err)
	lease, result := f.grant(600), make(chan error)
	service.shedCount.Store(2)
	go func() {
		_, err := f.campaign(lease, "first")
		result <- err
	}()
	testsupport.WaitUntil(t, testTimeout, "the read of the queue is shed twice", func() bool {
		return service.shedCount.Load() <= 0
	})
	testsupport.RequireNoError(t, f.unlock(held))
	testsupport.RequireNoError(t, <-result)

	// This call finds its key, and has to replace the value.
	service.shedCount.Store(2)
	_, err = f.campaign(lease, "second")
	testsupport.RequireNoError(t, err)
}
