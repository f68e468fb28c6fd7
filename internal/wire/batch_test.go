package wire_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/wireserver"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// batchService answers with a request's Floor. It leaves the odd ones to Do, and holds those of the group "held".
type batchService struct {
	tickedService
	t                       testing.TB
	batchedCount, heldCount atomic.Int64
}

func (s *batchService) Do(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	if request.Group == "held" {
		s.holdRequests(ctx, 1)
	}
	return echoRequest(request), nil
}

func (s *batchService) holdRequests(ctx context.Context, count int) {
	s.heldCount.Add(int64(count))
	defer s.heldCount.Add(-int64(count))
	<-ctx.Done()
}

func (s *batchService) DoBatch(ctx context.Context, requests []*kv.Request, responses []*kv.Response) error {
	if requests[0].Group == "held" {
		s.holdRequests(ctx, len(requests))
		return nil
	}
	for index, request := range requests {
		if request.Group != requests[0].Group || !request.IsBatchable() || len(requests) > kv.MaxBatchSize {
			s.t.Errorf("%+v is in a batch of %d requests of group %q", request, len(requests), requests[0].Group)
		}
		if request.Floor%2 == 0 {
			responses[index] = echoRequest(request)
			s.batchedCount.Add(1)
		}
	}
	return nil
}

func newKeyRead(group string, minRevision int) *kv.Request {
	return &kv.Request{
		Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey("key")}}, Group: group, Floor: kv.Revision(minRevision),
	}
}

func TestRequestsThatArriveTogetherShareABatch(t *testing.T) {
	const callCount = 3000
	service := &batchService{t: t}
	transport := dialTransport(t, codec.V2, startServer(t, codec.V2, wireserver.Backend{Service: service}).address)
	writeFrame(t, transport, mux.Header{Type: mux.FrameOpen},
		codec.V2.Append(nil, &mux.Opening{Version: version.Current, IsMultiplexed: true}))
	writeFrame(t, transport, mux.Header{Type: mux.FrameOpen, Session: 1},
		codec.V2.Append(nil, &mux.Opening{Version: version.Current, Hello: &kv.Hello{}}))
	var frames []byte
	for id := 1; id <= callCount; id++ {
		request := newKeyRead([]string{"a", "b", "c"}[id%3], id)
		request.Monotonic = id%5 == 0
		header := mux.Header{Type: mux.FrameRequest, Method: mux.MethodDo, Session: 1, ID: mux.CallID(id)}
		frames = transport.AppendFrame(frames, mux.Frame{Header: header, Payload: codec.V2.Append(nil, request)})
	}
	testsupport.RequireNoError(t, transport.Write(frames))
	for answered := map[mux.CallID]bool{}; len(answered) < callCount; {
		frame, err := transport.ReadFrame()
		testsupport.RequireNoError(t, err)
		if frame.ID == 0 {
			continue
		}
		var response kv.Response
		testsupport.RequireNoError(t, codec.V2.Unmarshal(frame.Payload, &response))
		if frame.Type != mux.FrameReply || answered[frame.ID] || mux.CallID(response.Revision) != frame.ID {
			t.Fatalf("call %d got frame type %d with %+v; expected one reply with its own Floor", frame.ID, frame.Type,
				response)
		}
		answered[frame.ID] = true
	}
	if service.batchedCount.Load() == 0 {
		t.Error("no request was answered in a batch")
	}
}

func TestBatchEndsWithItsLastCall(t *testing.T) {
	const callCount = 500
	service := &batchService{t: t}
	multiplexer := dialMultiplexer(t, codec.V2, startServer(t, codec.V2, wireserver.Backend{Service: service}).address,
		nil)
	cancelled, closed := openMultiplexedSession(t, multiplexer, kv.Hello{}),
		openMultiplexedSession(t, multiplexer, kv.Hello{})
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() { _, _ = cancelled.Do(ctx, newKeyRead("held", 0)) })
		calls.Go(func() { _, _ = closed.Do(t.Context(), newKeyRead("held", 0)) })
	}
	testsupport.WaitUntil(t, testTimeout, "all calls are held", func() bool {
		return service.heldCount.Load() == 2*callCount
	})
	cancel()
	requireEcho(t, cancelled, []byte("after the cancellations"))
	if heldCount := service.heldCount.Load(); heldCount < callCount {
		t.Errorf("%d calls are held; expected at least the %d that are not cancelled", heldCount, callCount)
	}
	closed.Close()
	calls.Wait()
	testsupport.WaitUntil(t, testTimeout, "no call is held", func() bool { return service.heldCount.Load() == 0 })
}

// slowBatchService takes 200 ms for each call, and sheds every batch of the group "shed".
type slowBatchService struct {
	tickedService
	largestBatch atomic.Int64
}

func (s *slowBatchService) Do(_ context.Context, request *kv.Request) (*kv.Response, error) {
	time.Sleep(200 * time.Millisecond)
	return echoRequest(request), nil
}

func (s *slowBatchService) DoBatch(_ context.Context, requests []*kv.Request, responses []*kv.Response) error {
	time.Sleep(200 * time.Millisecond)
	if requests[0].Group == "shed" {
		return kv.NewError(kv.CodeOverloaded, "the batch was shed")
	}
	s.largestBatch.Store(max(s.largestBatch.Load(), int64(len(requests))))
	for index, request := range requests {
		responses[index] = echoRequest(request)
	}
	return nil
}

func TestDirectSessionsOfASlowServerShareABatch(t *testing.T) {
	service := &slowBatchService{}
	address := startServer(t, codec.V1, wireserver.Backend{Service: service}).address
	sessions := make([]*wire.Connection, 40)
	for index := range sessions {
		sessions[index] = dialSession(t, codec.V1, address, nil)
	}
	var shedCount atomic.Int64
	for _, group := range []string{"first", "later", "shed"} {
		var calls sync.WaitGroup
		for index, session := range sessions {
			time.Sleep(time.Millisecond)
			calls.Go(func() {
				response, err := session.Do(t.Context(), newKeyRead(group, index))
				if group == "shed" && errors.Is(err, kv.ErrOverloaded) {
					shedCount.Add(1)
				} else if err != nil || response.Revision != kv.Revision(index) {
					t.Errorf("session %d got %+v, %v; expected its own Floor", index, response, err)
				}
			})
		}
		calls.Wait()
	}
	if service.largestBatch.Load() < 4 || shedCount.Load() < 4 {
		t.Errorf("the largest batch had %d reads, and %d were shed; expected at least 4 of each",
			service.largestBatch.Load(), shedCount.Load())
	}
}
