package proxy_test

import (
	"context"
	"sync"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/wirev1"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestBacklogWaitsInTheGatewayAndBlocksNoOtherKind(t *testing.T) {
	t.Parallel()
	const readCount, maxRunningCount = 4000, 1024
	node := startNode(t, codec.V2)
	node.released = make(chan struct{})
	gateway := startGateway(t, node)
	connection := dialGateway(t, gateway.address, nil)
	sameGroup, _ := openSession(t, connection, node, kv.Hello{Group: "busy"})
	otherGroup, _ := openSession(t, connection, node, kv.Hello{Group: "other"})
	var calls sync.WaitGroup
	// Each session has the least credit of a quiet client.
	for range readCount / 100 {
		busyConnection := dialGateway(t, gateway.address, nil)
		for range 50 {
			busy, _ := openSession(t, busyConnection, node, kv.Hello{Group: "busy"})
			for range 2 {
				calls.Go(func() {
					if _, err := busy.Do(newContext(t), newRead(0)); err != nil {
						t.Error(err)
					}
				})
			}
		}
	}
	getWaitingCount := func() int64 { return gateway.GetStatus().Nodes[0].WaitingCount }
	waitUntil(t, "each read runs or waits", func() bool {
		return node.runningCount.Load()+getWaitingCount() == readCount
	})
	runningCount := node.runningCount.Load()
	if runningCount > maxRunningCount {
		t.Errorf("the node holds %d of %d reads; expected at most %d", runningCount, readCount, maxRunningCount)
	}
	waitUntil(t, "the clients know of the wait", func() bool { return connection.GetState().Delay > 0 })

	requireEcho(t, sameGroup, []byte("value"))
	for _, request := range []*kv.Request{
		{Renew: &kv.RenewRequest{}}, {GetRevision: &kv.RevisionRequest{}, Monotonic: true},
	} {
		_, err := sameGroup.Do(newContext(t), request)
		testsupport.RequireNoError(t, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	calls.Go(func() { _, _ = otherGroup.Do(ctx, newRead(0)) })
	calls.Go(func() { _, _ = sameGroup.Do(ctx, newRead(0)) })
	waitUntil(t, "only the other group's read has passed", func() bool {
		return node.runningCount.Load() == runningCount+1 && getWaitingCount() == readCount-runningCount+1
	})
	cancel()
	waitUntil(t, "both are cancelled", func() bool { return node.runningCount.Load()+getWaitingCount() == readCount })
	close(node.released)
	calls.Wait()
	if expected := int64(readCount + 4); node.totalCount.Load() != expected {
		t.Errorf("the node got %d requests; expected %d, without the one that was cancelled in the gateway",
			node.totalCount.Load(), expected)
	}
}

// rawClient writes frames to a gateway, and reads only when a test does.
type rawClient struct {
	mux.Transport
	t testing.TB
}

// dialRawClient opens session 1 on node.
func dialRawClient(t testing.TB, gateway testGateway, node *mockNode) rawClient {
	conn, err := network.DialTCP(newContext(t), gateway.address)
	testsupport.RequireNoError(t, err)
	c := rawClient{wirev1.NewClientTransport(conn), t}
	t.Cleanup(c.Close)
	c.writeMessage(mux.Header{Type: mux.FrameOpen}, mux.GatewayFormat,
		&mux.Opening{Version: version.Current, IsToGateway: true})
	// This also reads the gateway's HTTP/2 window.
	c.readUntil(mux.FrameAccept)
	c.writeMessage(mux.Header{Type: mux.FrameOpen, Session: 1}, mux.GatewayFormat,
		&mux.Opening{
			Version: version.Current, Hello: &kv.Hello{},
			Target: &mux.Target{Address: node.address, Format: node.format},
		})
	return c
}

func (c rawClient) writeMessage(header mux.Header, format codec.Format, value any) {
	// The gateway may have closed the connection, which the tests see in other ways.
	_ = c.Write(c.AppendFrame(nil, mux.Frame{Header: header, Payload: format.Append(nil, value)}))
}

func (c rawClient) writeRead(id int, replyBytes int) {
	c.writeMessage(mux.Header{Type: mux.FrameRequest, Method: mux.MethodDo, Session: 1, ID: mux.CallID(id)}, codec.V2,
		newRead(replyBytes))
}

func (c rawClient) readUntil(frameType mux.FrameType) mux.Frame {
	for {
		frame, err := c.ReadFrame()
		testsupport.RequireNoError(c.t, err)
		if frame.Type == frameType {
			return frame
		}
	}
}

func TestClientThatNeverReadsHoldsOnlyItsShare(t *testing.T) {
	const poolBytes, largeBytes = 24 << 20, 1 << 20
	for name, test := range map[string]struct{ callCount, replyBytes, maxUsedBytes, evictedCount int }{
		// The node keeps those that the gateway has not granted.
		"large replies": {100, largeBytes, 3 * largeBytes, 0},
		"small replies": {4000, 30 << 10, 2*poolBytes + largeBytes, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startNode(t, codec.V2)
			gateway := startGatewayOn(t, listenOnLoopback(t), budget.Limits{poolBytes, poolBytes, poolBytes},
				newConfig(node))
			other, _ := openSession(t, dialGateway(t, gateway.address, nil), node, kv.Hello{})
			stalled := dialRawClient(t, gateway, node)
			for id := range test.callCount {
				stalled.writeRead(1+id, test.replyBytes)
			}
			waitUntil(t, "the node has answered, or the client is evicted", func() bool {
				usage := gateway.budget.GetUsage()
				if usedBytes := usage.Used[budget.Requests] +
					usage.Used[budget.Replies]; usedBytes > int64(test.maxUsedBytes) {
					t.Fatalf("the gateway holds %d bytes; expected at most %d", usedBytes, test.maxUsedBytes)
				}
				isHeldByNode := node.budgets.Clients.GetUsage().Used[budget.Requests] > 50*largeBytes &&
					node.runningCount.Load() == 0
				return usage.EvictedCount == int64(test.evictedCount) && (isHeldByNode || test.evictedCount > 0)
			})
			for round := range 10 {
				requireEcho(t, other, newPattern(largeBytes, round))
			}
			stalled.Close()
			waitUntil(t, "both servers have freed the memory", func() bool {
				return gateway.budget.GetUsage().Used == budget.Limits{} &&
					node.budgets.Clients.GetUsage().Used == budget.Limits{}
			})
		})
	}
}

func TestClientThatNeverReadsBlocksNoReadOfItsGroup(t *testing.T) {
	t.Parallel()
	const poolBytes, readCount = 24 << 20, 2000
	node := startNode(t, codec.V2)
	gateway := startGatewayOn(t, listenOnLoopback(t), budget.Limits{poolBytes, poolBytes, poolBytes}, newConfig(node))
	other, _ := openSession(t, dialGateway(t, gateway.address, nil), node, kv.Hello{})
	stalled := dialRawClient(t, gateway, node)
	for id := range readCount {
		stalled.writeRead(1+id, 2*mux.MaxFragmentBytes)
	}
	waitUntil(t, "the gateway has the reads", func() bool { return gateway.GetStatus().RequestCount == readCount })
	_, err := other.Do(newContext(t), newRead(0))
	testsupport.RequireNoError(t, err)
	if status := gateway.GetStatus(); status.ShedCount > 0 || status.ClientCount != 2 {
		t.Errorf("the read passed only after a shedding or an eviction: %+v", status)
	}
}

func TestRepliesThatWaitForMemoryBlockNoWriteOfTheirGroup(t *testing.T) {
	t.Parallel()
	// The puts of three sessions cost more slots than a group has.
	const poolBytes, sessionCount, putCount = 24 << 20, 6, 2
	node := startNode(t, codec.V2)
	gateway := startGatewayOn(t, listenOnLoopback(t), budget.Limits{4 * poolBytes, poolBytes, poolBytes},
		newConfig(node))
	holder := gateway.budget.OpenAccount(func() {})
	holder.Charge(budget.Replies, poolBytes)
	var calls sync.WaitGroup
	for range sessionCount {
		waiting, _ := openSession(t, dialGateway(t, gateway.address, nil), node, kv.Hello{})
		for range putCount {
			calls.Go(func() {
				if _, err := waiting.Do(newContext(t), newPut(make([]byte, 1_400_000))); err != nil {
					t.Error(err)
				}
			})
		}
	}
	defer calls.Wait()
	defer holder.Close()
	waitUntil(t, "the node has each put", func() bool { return node.totalCount.Load() == sessionCount*putCount })
	other, _ := openSession(t, dialGateway(t, gateway.address, nil), node, kv.Hello{})
	requireEcho(t, other, []byte("value"))
}

// The gateway would charge the client's account for such a frame, and never release that.
func TestPingOrMarkerOfASessionEndsItsClient(t *testing.T) {
	t.Parallel()
	node := startNode(t, codec.V2)
	gateway := startGateway(t, node)
	for _, frameType := range []mux.FrameType{mux.FramePing, mux.FrameMarker} {
		invalid := dialRawClient(t, gateway, node)
		frames := invalid.AppendFrame(nil, mux.Frame{Header: mux.Header{Type: frameType, Session: 1}})
		testsupport.RequireNoError(t, invalid.Write(frames))
		for answer := mux.FrameType(0); answer != mux.FrameClose; {
			frame, err := invalid.ReadFrame()
			testsupport.RequireNoError(t, err)
			if answer = frame.Type; answer == mux.FramePong || answer == mux.FrameMarker {
				t.Fatalf("frame type %d with a session was answered, expected FrameClose", frameType)
			}
		}
	}
}

func TestInvalidFramesEndOnlyTheirClient(t *testing.T) {
	t.Parallel()
	node := startNode(t, codec.V2)
	node.released = make(chan struct{})
	gateway := startGateway(t, node)
	other, _ := openSession(t, dialGateway(t, gateway.address, nil), node, kv.Hello{})
	for name, header := range map[string]mux.Header{
		"repeated call":      {Type: mux.FrameRequest, Method: mux.MethodDo, Session: 1, ID: 1},
		"replication call":   {Type: mux.FrameRequest, Method: mux.MethodExecute, Session: 1, ID: 2},
		"unknown class":      {Type: mux.FrameRequest, Method: mux.MethodDo | 0xc0, Session: 1, ID: 2},
		"undecodable call":   {Type: mux.FrameRequest, Method: mux.MethodDo, Session: 1, ID: 2},
		"repeated open":      {Type: mux.FrameOpen, Session: 1},
		"undecodable open":   {Type: mux.FrameOpen, Session: 2},
		"undecodable credit": {Type: mux.FrameCredit, Session: 1},
		"grant":              {Type: mux.FrameGrant, Session: 1},
	} {
		invalid := dialRawClient(t, gateway, node)
		invalid.writeRead(1, 0)
		testsupport.RequireNoError(t,
			invalid.Write(invalid.AppendFrame(nil, mux.Frame{Header: header, Payload: []byte{0xff}})))
		var cause kv.Error
		testsupport.RequireNoError(t, mux.GatewayFormat.Unmarshal(invalid.readUntil(mux.FrameClose).Payload, &cause))
		if cause.Code != kv.CodeInvalidRequest {
			t.Errorf("%s: the cause is %#v; expected CodeInvalidRequest", name, cause)
		}
		requireEcho(t, other, []byte(name))
	}
}
