package proxy_test

import (
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/gateway/proxy"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/internal/wire/wirev2"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestUnresponsiveNodeEndsOnlyItsSessions(t *testing.T) {
	unresponsive, other := startNode(t, codec.V1), startNode(t, codec.V2)
	gateway := startDetectingGateway(t, unresponsive, other)
	connection := dialGateway(t, gateway.address, nil)
	session, _ := openSession(t, connection, unresponsive, kv.Hello{})
	otherSession, _ := openSession(t, connection, other, kv.Hello{})
	stalls, blockedAt := testsupport.StartStallMeter(t), time.Now()
	unresponsive.gate.SetBlocked(true)
	_, err := session.Do(newContext(t), newPut(nil))
	if elapsed := time.Since(blockedAt) - 3*stalls.SumStalls(blockedAt, time.Now()); err == nil ||
		elapsed > 900*time.Millisecond {
		t.Errorf("the call ended after %v with %v; expected an error before a direct client would give up", elapsed,
			err)
	}
	requireEnd(t, session, kv.CodeUnavailable, "has been unresponsive")
	requireRefusal(t, connection, unresponsive, kv.Hello{}, kv.CodeUnavailable, unresponsive.address)
	requireEcho(t, otherSession, []byte("value"))
	if connection.GetState().IsCutOff {
		t.Error("the gateway is cut off, although one node serves")
	}

	unresponsive.gate.SetBlocked(false)
	waitUntil(t, "the gateway has both nodes again", func() bool {
		nodes := gateway.GetStatus().Nodes
		return nodes[0].Problem == "" && nodes[1].Problem == ""
	})
	session, _ = openSession(t, connection, unresponsive, kv.Hello{})
	requireEcho(t, session, []byte("value"))
}

func TestStatusShowsAFailedLinkBeforeItsLossIsLogged(t *testing.T) {
	t.Parallel()
	node := startNode(t, codec.V1)
	logReader, logWriter := io.Pipe()
	defer logReader.Close()
	gateway := startGatewayOn(t, listenOnLoopback(t), budget.DefaultLimits,
		proxy.Config{Topology: newTopology(1, node), Logger: slog.New(slog.NewTextHandler(logWriter, nil))})
	node.gate.SetBlocked(true)
	// The rest of the line stays unread, which holds the link's goroutine.
	_, err := logReader.Read(make([]byte, 1))
	testsupport.RequireNoError(t, err)
	if status := gateway.GetStatus().Nodes[0]; status.Problem == "" {
		t.Errorf("the status is %+v, expected a problem", status)
	}
}

func TestGatewayWithoutAServingNodeTellsItsClients(t *testing.T) {
	for name, setFault := range map[string]func(*mockNode, bool){
		"partition":   func(n *mockNode, isSet bool) { n.gate.SetBlocked(isSet) },
		"not serving": func(n *mockNode, isSet bool) { n.isNotServing.Store(isSet) },
		"hung store":  func(n *mockNode, isSet bool) { n.isHung.Store(isSet) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startNode(t, codec.V2)
			gateway := startDetectingGateway(t, node)
			connection := dialGateway(t, gateway.address, nil)
			waitUntil(t, "the gateway serves", func() bool { return !connection.GetState().IsCutOff })
			setFault(node, true)
			waitUntil(t, "the client knows of the fault", func() bool { return connection.GetState().IsCutOff })
			if !dialGateway(t, gateway.address, nil).GetState().IsCutOff {
				t.Error("the handshake of a new client hides the fault")
			}
			setFault(node, false)
			waitUntil(t, "the client knows of the recovery", func() bool { return !connection.GetState().IsCutOff })
		})
	}
}

func TestCutOffStatePrecedesTheEndOfTheSessions(t *testing.T) {
	t.Parallel()
	nodes := []*mockNode{startNode(t, codec.V1), startNode(t, codec.V2), startNode(t, codec.V2)}
	connection := dialGateway(t, startDetectingGateway(t, nodes...).address, nil)
	waitUntil(t, "the gateway serves", func() bool { return !connection.GetState().IsCutOff })
	session, _ := openSession(t, connection, nodes[0], kv.Hello{})
	for _, node := range nodes {
		node.gate.SetBlocked(true)
	}
	if _, err := session.Do(newContext(t), newPut(nil)); err == nil || !connection.GetState().IsCutOff {
		t.Errorf("the call returned %v with the state %+v, expected an error and IsCutOff", err, connection.GetState())
	}
}

func TestGatewayProbesAStoreThatHangsBeforeItsFirstUpdate(t *testing.T) {
	t.Parallel()
	node := startNode(t, codec.V2)
	node.isHung.Store(true)
	gateway := startGateway(t, node)
	waitUntil(t, "the gateway is cut off", func() bool { return gateway.GetStatus().IsCutOff })
	node.isHung.Store(false)
	waitUntil(t, "the gateway serves", func() bool { return !gateway.GetStatus().IsCutOff })
}

func TestPongsDoNotHideAHungStore(t *testing.T) {
	t.Parallel()
	node := startNode(t, codec.V2)
	session, _ := openSession(t, dialGateway(t, startDetectingGateway(t, node).address, nil), node, kv.Hello{})
	stalls, hungAt := testsupport.StartStallMeter(t), time.Now()
	node.isHung.Store(true)
	requireEnd(t, session, kv.CodeUnavailable, "has been unresponsive")
	if elapsed := time.Since(hungAt) - 3*stalls.SumStalls(hungAt, time.Now()); elapsed > 1600*time.Millisecond {
		t.Errorf("the session ended after %v; expected at most 1.6s", elapsed)
	}
}

func TestStoppedServerEndsTheSessionsBehindIt(t *testing.T) {
	t.Parallel()
	stopped, other := startNode(t, codec.V1), startNode(t, codec.V2)
	gateway := startGateway(t, stopped, other)
	connection := dialGateway(t, gateway.address, nil)
	session, _ := openSession(t, connection, stopped, kv.Hello{})
	otherSession, otherBackend := openSession(t, connection, other, kv.Hello{})
	stopped.stop()
	requireEnd(t, session, kv.CodeUnavailable, stopped.address)
	testsupport.RequireNoError(t, connection.Err())
	gateway.stop()
	requireEnd(t, otherSession, kv.CodeUnavailable, gateway.address)
	<-connection.Done()
	<-otherBackend.closed
}

// acceptAsOldNode answers the handshake as release v0.2.0 does, which ignores Opening.IsMultiplexed.
func acceptAsOldNode(conn net.Conn) {
	defer conn.Close()
	transport, err := wirev2.NewServerTransport(conn, socket.NewReader(conn))
	if err == nil {
		payload := codec.V2.Append(nil, &mux.Acceptance{Version: version.Version3})
		err = transport.Write(transport.AppendFrame(nil,
			mux.Frame{Header: mux.Header{Type: mux.FrameAccept}, Payload: payload}))
	}
	for err == nil {
		_, err = transport.ReadFrame()
	}
}

func TestNodeWithoutMultiplexingIsIncompatible(t *testing.T) {
	t.Parallel()
	listener := listenOnLoopback(t)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go acceptAsOldNode(conn)
		}
	}()
	old := &mockNode{format: codec.V2, address: listener.Addr().String()}
	requireRefusal(t, dialGateway(t, startGateway(t, old).address, nil), old, kv.Hello{}, kv.CodeIncompatible,
		"upgrade it")
}

func TestDrainIsPacedAndCarriesSessionsMeanwhile(t *testing.T) {
	t.Parallel()
	const clientCount = 200
	node := startNode(t, codec.V2)
	gateway := startGateway(t, node)
	connections, sessions := make([]*wire.Gateway, clientCount), make([]*wire.Connection, clientCount)
	for index := range connections {
		connections[index] = dialGateway(t, gateway.address, nil)
		sessions[index], _ = openSession(t, connections[index], node, kv.Hello{})
	}
	var tasks sync.WaitGroup
	startedAt := time.Now()
	tasks.Go(func() { gateway.Drain(newContext(t)) })
	for _, connection := range connections {
		waitUntil(t, "the client is told to leave", func() bool { return connection.GetState().ShouldLeave })
	}
	if elapsed := time.Since(startedAt); elapsed < 70*time.Millisecond {
		t.Errorf("%d clients were told within %v; expected at most 2,500 a second", clientCount, elapsed)
	}
	if _, err := wire.DialGateway(newContext(t), gateway.address, nil, func() {}); err == nil {
		t.Error("a draining gateway accepted a client")
	}
	for index, connection := range connections[1:] {
		requireEcho(t, sessions[1+index], []byte("value"))
		connection.Close()
	}
	tasks.Wait()
	requireEnd(t, sessions[0], kv.CodeUnavailable, gateway.address)
	if elapsed := time.Since(startedAt); elapsed < 5*time.Second {
		t.Errorf("the client that stayed was closed after %v; expected 5 s", elapsed)
	}
}
