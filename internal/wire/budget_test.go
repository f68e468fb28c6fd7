package wire_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

const poolBytes = 48 << 20

func newSmallBudgets() *budget.Set {
	return budget.NewSet(budget.Limits{poolBytes, poolBytes, poolBytes})
}

func newRead() *kv.Request {
	return &kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey("key")}}}
}

var largeResponse = newValueResponse(make([]byte, 12<<20))

func readLargeValue(_ context.Context, request *kv.Request) (*kv.Response, error) {
	if request.GetRevision != nil {
		return &kv.Response{}, nil
	}
	if !request.IsWrite() && largeResponse.Result.GetSize() > request.GetMaxReplyBytes() {
		return nil, kv.ErrReplyTooLarge
	}
	return largeResponse, nil
}

func waitUntilUnused(t *testing.T, shared *budget.Budget) {
	testsupport.WaitUntil(t, testTimeout, "the budget is unused", func() bool {
		return shared.GetUsage().Used == budget.Limits{}
	})
}

func TestClientsThatNeverReadAreBoundedAndEvicted(t *testing.T) {
	testsupport.SkipIfShort(t)
	runForFormats(t, func(t *testing.T, format codec.Format) {
		budgets, service := newSmallBudgets(), &mockService{do: readLargeValue, sessions: make(chan *mockSession, 16)}
		endpoint := mockEndpoint{handle: func(ctx context.Context, _ string, request any) (any, error) {
			return readLargeValue(ctx, request.(*replication.ForwardRequest).Request)
		}}
		address := startServer(t, format,
			wireserver.Backend{Service: service, Endpoint: endpoint, Budgets: budgets}).address
		ctx, cancel := context.WithCancel(newContext(t))
		var calls sync.WaitGroup
		defer calls.Wait()
		defer cancel()
		var isStalled atomic.Bool
		var stalledClients []*wire.Connection
		for range 6 {
			stalledClients = append(stalledClients, dialSession(t, format, address, observeReads(func(int) {
				if isStalled.Load() {
					<-ctx.Done()
				}
			})))
		}
		isStalled.Store(true)
		for _, stalled := range stalledClients {
			for range 100 {
				calls.Go(func() { _, _ = stalled.Do(ctx, newRead()) })
				calls.Go(func() { _, _ = stalled.Do(ctx, newPut(nil)) })
			}
		}
		testsupport.WaitUntil(t, testTimeout, "a client is evicted", func() bool {
			usage := budgets.Clients.GetUsage()
			if usage.Used[budget.Replies] > poolBytes {
				t.Fatalf("%d bytes of replies are in use; the pool has %d", usage.Used[budget.Replies], poolBytes)
			}
			return usage.EvictedCount > 0
		})
		_, err := newEndpointClient(t, format, address, nil).Forward(ctx,
			&replication.ForwardRequest{Request: newRead()})
		testsupport.RequireNoError(t, err)
		reader := dialSession(t, format, address, nil)
		var reads errgroup.Group
		for range 5 {
			reads.Go(func() error {
				_, err := reader.Do(ctx, newRead())
				return err
			})
		}
		testsupport.RequireNoError(t, reads.Wait())
		cancel()
		for _, stalled := range stalledClients {
			stalled.Close()
		}
		waitUntilUnused(t, budgets.Clients)
		waitUntilUnused(t, budgets.Forwarded)
	})
}

func TestRequestsBeyondAClientsShareAreRefusedButNoRenewal(t *testing.T) {
	runForFormats(t, func(t *testing.T, format codec.Format) {
		const putCount, valueBytes = 50, 1 << 20
		budgets, released, service := newSmallBudgets(), make(chan struct{}), newMockService()
		service.do = func(ctx context.Context, request *kv.Request) (*kv.Response, error) {
			if request.Op.Put != nil && len(request.Op.Put.Value) == valueBytes {
				select {
				case <-released:
				case <-ctx.Done():
				}
			}
			return &kv.Response{}, nil
		}
		address := startServer(t, format, wireserver.Backend{Service: service, Budgets: budgets}).address
		heavy, ctx, results := dialSession(t, format, address, nil), newContext(t), make(chan error, putCount)
		for range putCount {
			go func() {
				_, err := heavy.Do(ctx, newPut(make([]byte, valueBytes)))
				results <- err
			}()
		}
		const minRefusedCount = putCount - poolBytes/2/valueBytes
		for range minRefusedCount {
			requireCode(t, receiveValue(t, results), kv.CodeUnavailable)
		}
		_, err := heavy.Do(ctx, &kv.Request{Renew: &kv.RenewRequest{IDs: make([]kv.LeaseID, 500_000)}})
		testsupport.RequireNoError(t, err)
		_, err = dialSession(t, format, address, nil).Do(ctx, newPut(make([]byte, valueBytes-1)))
		testsupport.RequireNoError(t, err)
		close(released)
		for range putCount - minRefusedCount {
			if err := receiveValue(t, results); err != nil {
				requireCode(t, err, kv.CodeUnavailable)
			}
		}
		waitUntilUnused(t, budgets.Clients)
	})
}
