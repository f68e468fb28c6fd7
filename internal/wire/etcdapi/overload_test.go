package etcdapi_test

import (
	"context"
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/admission"
	"github.com/zorvanne/cutover/internal/testsupport"
	"github.com/zorvanne/cutover/kv"
)

// newFullService holds each request in a queue that a large request has filled.
func newFullService(t *testing.T) *failingService {
	queue := admission.NewQueue()
	runUntilCleanup(t, func(ctx context.Context) error { queue.Run(ctx); return nil })
	_, err := queue.Acquire(t.Context(), "other", admission.Write, 1<<30)
	testsupport.RequireNoError(t, err)
	return &failingService{getError: func(ctx context.Context) error {
		_, err := queue.Acquire(ctx, kv.GatewayGroup, admission.Write, 0)
		return err
	}}
}

func TestShedRequestIsHeldAndNotRepeated(t *testing.T) {
	ops := maps.Clone(writeOps)
	ops["get"] = clientv3.OpGet("k")
	for name, op := range ops {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				service, start := newFullService(t), time.Now()
				_, err := connectInMemory(t, service).Do(t.Context(), op)
				requireError(t, err, rpctypes.ErrTooManyRequests)
				requireEqual(t, "request count", service.requestCount.Load(), 1)
				requireEqual(t, "whether the request was held", time.Since(start) >= admission.MaxQueueDelay, true)
			})
		})
	}
}

func TestWriteWhoseDeadlinePassesInTheQueueHadNoEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), admission.MaxQueueDelay/2)
		defer cancel()
		_, err := connectInMemory(t, newFullService(t)).Put(ctx, "k", "v")
		requireError(t, err, rpctypes.ErrTooManyRequests)
	})
}

func TestShedCopyDoesNotSettleAnUnresolvedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &failingService{getError: func(context.Context) error { return fmt.Errorf("%w: %w", kv.ErrOverloaded, kv.ErrUnknownOutcome) }}
		_, err := connectInMemory(t, service).Put(t.Context(), "k", "v")
		requireError(t, err, rpctypes.ErrTimeout)
	})
}
