package socket

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/nettest"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/zorvanne/cutover/test/testsupport"
)

// hangTimeout turns a lost wake-up into an error.
const hangTimeout = 2 * time.Minute

// dialLoopback returns both ends of a TCP connection.
func dialLoopback() (client, server *net.TCPConn, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if client, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)); err != nil {
		return nil, nil, err
	}
	server, err = listener.AcceptTCP()
	return client, server, err
}

func openPair(t *testing.T) (client, server *net.TCPConn) {
	client, server, err := dialLoopback()
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

// markClient wraps and marks conn, and closes it at the end of the test or after hangTimeout.
func markClient(t *testing.T, conn *net.TCPConn) *rawConnection {
	c := WrapRaw(conn).(*rawConnection)
	MarkClient(c)
	timer := time.AfterFunc(hangTimeout, func() { _ = c.Close() })
	t.Cleanup(func() { _, _ = timer.Stop(), c.Close() })
	return c
}

// reachUnpolledLimit opens maxUnpolledCount marked connections, so that each further one is polled from its first Read.
func reachUnpolledLimit(t *testing.T) {
	for range maxUnpolledCount / 2 {
		client, server := openPair(t)
		if markClient(t, client).shouldPoll.Load() || markClient(t, server).shouldPoll.Load() {
			t.Fatalf("connection %d is polled; expected none up to %d", clientConnectionCount.Load(), maxUnpolledCount)
		}
	}
}

func isPolled(c *rawConnection) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.polled != nil
}

// pollConnection returns conn after a Read that has moved it to the poller and consumed nothing.
func pollConnection(t *testing.T, conn *net.TCPConn) *rawConnection {
	c := markClient(t, conn)
	testsupport.RequireNoError(t, c.SetReadDeadline(time.Unix(1, 0)))
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || !isPolled(c) {
		t.Fatalf("Read returned %v with polled=%t; expected the earlier deadline to apply to a polled socket", err,
			isPolled(c))
	}
	testsupport.RequireNoError(t, c.SetReadDeadline(time.Time{}))
	return c
}

// drainConnection makes the next Read of c wait for an event before its first system call.
func drainConnection(t *testing.T, c *rawConnection, peer net.Conn) {
	_, err := peer.Write([]byte{0})
	testsupport.RequireNoError(t, err)
	if count, err := c.Read(make([]byte, 2)); count != 1 || err != nil || !c.isDrained {
		t.Fatalf("Read returned %d and %v with isDrained=%t; expected 1, nil and true", count, err, c.isDrained)
	}
}

func generateBytes(count int) []byte {
	data := make([]byte, count)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// exchangeData writes data to each of conns while it reads the same data from each.
func exchangeData(data []byte, conns ...net.Conn) error {
	var group errgroup.Group
	for _, conn := range conns {
		group.Go(func() error { _, err := conn.Write(data); return err })
		group.Go(func() error {
			received := make([]byte, len(data))
			if count, err := io.ReadFull(conn, received); err != nil || !bytes.Equal(received, data) {
				return errors.Join(fmt.Errorf("the %d received bytes differ from the %d sent", count, len(data)), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func TestPolledConnectionPassesNettest(t *testing.T) {
	reachUnpolledLimit(t)
	nettest.TestConn(t, func() (net.Conn, net.Conn, func(), error) {
		client, server := openPair(t)
		first, second := pollConnection(t, client), pollConnection(t, server)
		return first, second, func() { _, _ = first.Close(), second.Close() }, nil
	})
}

func TestPolledTransferWithFullBuffers(t *testing.T) {
	reachUnpolledLimit(t)
	client, server := openPair(t)
	testsupport.RequireNoError(t, errors.Join(client.SetWriteBuffer(128<<10), server.SetWriteBuffer(128<<10)))
	first, second := pollConnection(t, client), pollConnection(t, server)
	data, queuedBytes := generateBytes(8<<20), 0
	for count := 1; count > 0; queuedBytes += count {
		count = first.TryWrite(data)
	}
	testsupport.RequireNoError(t, first.SetWriteDeadline(time.Now().Add(20*time.Millisecond)))
	count, err := first.Write(data)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Write to a full socket returned %v; expected a timeout", err)
	}
	testsupport.RequireNoError(t, first.SetWriteDeadline(time.Time{}))
	_, err = io.CopyN(io.Discard, second, int64(queuedBytes+count))
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, exchangeData(data, first, second))
}

// More sockets become ready than one poll returns, and the poller blocks between the rounds.
func TestPollerWakesEveryConnection(t *testing.T) {
	reachUnpolledLimit(t)
	var conns []net.Conn
	for range maxPollEvents {
		client, server := openPair(t)
		conns = append(conns, pollConnection(t, client), pollConnection(t, server))
	}
	buffer := make([]byte, 2)
	for round := range byte(10) {
		for _, conn := range conns {
			_, err := conn.Write([]byte{round})
			testsupport.RequireNoError(t, err)
		}
		for _, conn := range conns {
			if count, err := conn.Read(buffer); count != 1 || err != nil || buffer[0] != round {
				t.Fatalf("round %d: read %v with error %v", round, buffer[:count], err)
			}
		}
		time.Sleep(time.Duration(round) * 2 * pollInterval)
	}
}

// The data and the FIN arrive in one event or in two, before the first Read or during it.
func TestPolledReadReturnsEOFAfterData(t *testing.T) {
	reachUnpolledLimit(t)
	for iteration := range 40 {
		client, peer := openPair(t)
		c := pollConnection(t, client)
		drainConnection(t, c, peer)
		_, err := peer.Write([]byte("request"))
		time.Sleep(time.Duration(iteration%2) * 3 * pollInterval)
		testsupport.RequireNoError(t, errors.Join(err, peer.CloseWrite()))
		time.Sleep(time.Duration(iteration/2%2) * 3 * pollInterval)
		if received, err := io.ReadAll(c); string(received) != "request" || err != nil {
			t.Fatalf("read %q with error %v; expected the request and EOF", received, err)
		}
		_, err = c.Write([]byte("reply"))
		testsupport.RequireNoError(t, errors.Join(err, c.Close(), peer.SetReadDeadline(time.Now().Add(hangTimeout))))
		if received, err := io.ReadAll(peer); string(received) != "reply" || err != nil {
			t.Fatalf("the half-closed peer read %q with error %v; expected the reply and EOF", received, err)
		}
	}
}

func TestPolledReadKeepsDataThatArrivesAfterTheDeadline(t *testing.T) {
	reachUnpolledLimit(t)
	client, peer := openPair(t)
	c, buffer := pollConnection(t, client), make([]byte, 2)
	drainConnection(t, c, peer)
	testsupport.RequireNoError(t, c.SetReadDeadline(time.Now()))
	_, err := peer.Write([]byte{1})
	testsupport.RequireNoError(t, err)
	time.Sleep(10 * pollInterval)
	if count, err := c.Read(buffer); count != 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read after the deadline returned %d and %v; expected a timeout", count, err)
	}
	testsupport.RequireNoError(t, c.SetReadDeadline(time.Time{}))
	if count, err := c.Read(buffer); count != 1 || err != nil {
		t.Fatalf("Read without a deadline returned %d and %v; expected 1 byte", count, err)
	}
}

// Close, or a reset by the peer, races with a Read and a blocked Write, and later iterations reuse the descriptors.
func TestCloseAndResetEndPolledCalls(t *testing.T) {
	reachUnpolledLimit(t)
	data := make([]byte, 1<<20)
	for iteration := range 60 {
		client, peer := openPair(t)
		c, isReset := pollConnection(t, client), iteration%2 == 0
		drainConnection(t, c, peer)
		var readErr, writeErr error
		var group sync.WaitGroup
		group.Go(func() { _, readErr = c.Read(make([]byte, 1)) })
		group.Go(func() {
			for writeErr == nil {
				_, writeErr = c.Write(data)
			}
		})
		time.Sleep(time.Duration(iteration%3) * 2 * pollInterval)
		if isReset {
			testsupport.RequireNoError(t, errors.Join(peer.SetLinger(0), peer.Close()))
		} else {
			testsupport.RequireNoError(t, c.Close())
		}
		group.Wait()
		for _, err := range []error{readErr, writeErr} {
			if err == nil || errors.Is(err, net.ErrClosed) == isReset {
				t.Fatalf("isReset=%t: Read returned %v and Write %v", isReset, readErr, writeErr)
			}
		}
		_, _, _ = c.Close(), c.Close(), peer.Close()
	}
	if count := clientConnectionCount.Load(); count != maxUnpolledCount {
		t.Errorf("clientConnectionCount is %d; expected %d", count, maxUnpolledCount)
	}
}

func TestSwitchToThePollerWaitsForABlockedWrite(t *testing.T) {
	reachUnpolledLimit(t)
	client, peer := openPair(t)
	testsupport.RequireNoError(t,
		errors.Join(client.SetWriteBuffer(128<<10), peer.SetDeadline(time.Now().Add(hangTimeout))))
	c, data := markClient(t, client), generateBytes(16<<20)
	var writer errgroup.Group
	writer.Go(func() error { _, err := c.Write(data); return err })
	received := make([]byte, len(data))
	_, err := io.ReadFull(peer, received[:1])
	testsupport.RequireNoError(t, err)
	drainConnection(t, c, peer)
	if isPolled(c) {
		t.Fatal("the socket moved to the poller during a Write")
	}
	_, err = io.ReadFull(peer, received[1:])
	testsupport.RequireNoError(t, errors.Join(err, writer.Wait()))
	// The byte of this call arrives before the switch, and the previous Read has set isDrained.
	drainConnection(t, c, peer)
	if !isPolled(c) || !bytes.Equal(received, data) {
		t.Fatalf("polled=%t; expected true, and the bytes that were sent", isPolled(c))
	}
}

func TestTLSOverPolledConnections(t *testing.T) {
	reachUnpolledLimit(t)
	// The HTTP server only supplies a certificate, and a client configuration that trusts it.
	source := httptest.NewTLSServer(http.NotFoundHandler())
	defer source.Close()
	clientConfig := source.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	clientConfig.ServerName = "127.0.0.1"
	client, server := openPair(t)
	rawClient := WrapRaw(client).(*rawConnection)
	first, second := tls.Client(rawClient, clientConfig), tls.Server(pollConnection(t, server), source.TLS)
	defer rawClient.Close()
	MarkClient(first)
	testsupport.RequireNoError(t, exchangeData(generateBytes(2<<20), first, second))
	testsupport.RequireNoError(t, second.Close())
	if _, err := first.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || !isPolled(rawClient) {
		t.Errorf("Read returned %v with polled=%t; expected EOF from a polled socket", err, isPolled(rawClient))
	}
}

// markingListener marks each connection, and sends it to accepted if that has room.
type markingListener struct {
	net.Listener
	accepted chan *rawConnection
}

func (l markingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := WrapRaw(conn).(*rawConnection)
	MarkClient(c)
	select {
	case l.accepted <- c:
	default:
	}
	return c, nil
}

func TestGRPCOverPolledConnections(t *testing.T) {
	reachUnpolledLimit(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	server, checker, accepted := grpc.NewServer(), health.NewServer(), make(chan *rawConnection, 1)
	serviceName := string(bytes.Repeat([]byte("s"), 1<<20))
	checker.SetServingStatus(serviceName, grpc_health_v1.HealthCheckResponse_SERVING)
	grpc_health_v1.RegisterHealthServer(server, checker)
	go func() { _ = server.Serve(markingListener{listener, accepted}) }()
	defer server.Stop()
	client, err := grpc.NewClient("passthrough:///"+listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	testsupport.RequireNoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	for range 5 {
		_, err := grpc_health_v1.NewHealthClient(client).Check(ctx,
			&grpc_health_v1.HealthCheckRequest{Service: serviceName})
		testsupport.RequireNoError(t, err)
	}
	if !isPolled(<-accepted) {
		t.Error("the server's connection is not polled")
	}
}

func TestPeerIsPolledOnlyBesideManyClients(t *testing.T) {
	dialed, accepted := openPair(t)
	ends := []net.Conn{WrapRaw(dialed), WrapRaw(accepted)}
	for _, end := range ends {
		MarkPeer(end)
		testsupport.RequireNoError(t, end.SetDeadline(time.Now().Add(hangTimeout)))
		defer end.Close()
	}
	reachUnpolledLimit(t)
	for _, expected := range []bool{false, true} {
		// One byte is written at once, so a write in progress cannot defer the change of poller.
		drainConnection(t, ends[0].(*rawConnection), ends[1])
		drainConnection(t, ends[1].(*rawConnection), ends[0])
		testsupport.RequireNoError(t, exchangeData(generateBytes(8<<20), ends...))
		for _, end := range ends {
			if actual := isPolled(end.(*rawConnection)); actual != expected {
				t.Fatalf("polled=%t with %d clients; expected %t", actual, clientConnectionCount.Load(), expected)
			}
		}
		client, _ := openPair(t)
		markClient(t, client)
	}
}
