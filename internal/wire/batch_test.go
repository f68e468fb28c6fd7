package wire_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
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

func (s *batchService) DoBatch(ctx context.Context, requests []*kv.Request, responses []*kv.Response) {
	if requests[0].Group == "held" {
		s.holdRequests(ctx, len(requests))
		return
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
}

func newKeyRead(group string, floor int) *kv.Request {
	return &kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey("key")}}, Group: group, Floor: kv.Revision(floor)}
}

func TestRequestsThatArriveTogetherShareABatch(t *testing.T) {
	const callCount = 3000
	service := &batchService{t: t}
	transport := dialTransport(t, codec.V2, startServer(t, codec.V2, wireserver.Backend{Service: service}).address)
	writeFrame(t, transport, mux.Header{Type: mux.FrameOpen}, codec.V2.Append(nil, &mux.Opening{Version: version.Current, IsMultiplexed: true}))
	writeFrame(t, transport, mux.Header{Type: mux.FrameOpen, Session: 1}, codec.V2.Append(nil, &mux.Opening{Version: version.Current, Hello: &kv.Hello{}}))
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
			t.Fatalf("call %d got frame type %d with %+v; expected one reply with its own Floor", frame.ID, frame.Type, response)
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
	multiplexer := dialMultiplexer(t, codec.V2, startServer(t, codec.V2, wireserver.Backend{Service: service}).address, nil)
	cancelled, closed := openMultiplexedSession(t, multiplexer, kv.Hello{}), openMultiplexedSession(t, multiplexer, kv.Hello{})
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() { _, _ = cancelled.Do(ctx, newKeyRead("held", 0)) })
		calls.Go(func() { _, _ = closed.Do(t.Context(), newKeyRead("held", 0)) })
	}
	testsupport.WaitUntil(t, testTimeout, "all calls are held", func() bool { return service.heldCount.Load() == 2*callCount })
	cancel()
	requireEcho(t, cancelled, []byte("after the cancellations"))
	if heldCount := service.heldCount.Load(); heldCount < callCount {
		t.Errorf("%d calls are held; expected at least the %d that are not cancelled", heldCount, callCount)
	}
	closed.Close()
	calls.Wait()
	testsupport.WaitUntil(t, testTimeout, "no call is held", func() bool { return service.heldCount.Load() == 0 })
}
