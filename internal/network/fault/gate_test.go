package fault

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	// quietInterval is how long a test waits for something that must not happen.
	quietInterval = 50 * time.Millisecond
	testTimeout   = 30 * time.Second
)

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func listenLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// connectPair returns the two ends of a connection, of which only the first is wrapped.
func connectPair(t *testing.T, gate *Gate) (gated, peer net.Conn) {
	listener := listenLoopback(t)
	gated, err := gate.WrapDialer(dialTCP)(t.Context(), listener.Addr().String())
	testsupport.RequireNoError(t, err)
	peer, err = listener.Accept()
	testsupport.RequireNoError(t, err)
	for _, conn := range []net.Conn{gated, peer} {
		testsupport.RequireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		t.Cleanup(func() { _ = conn.Close() })
	}
	return gated, peer
}

func requireNoMessage(t *testing.T, conn net.Conn) {
	t.Helper()
	testsupport.RequireNoError(t, conn.SetReadDeadline(time.Now().Add(quietInterval)))
	if count, err := conn.Read(make([]byte, 16)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read returned %d bytes and %v; expected a timeout", count, err)
	}
	testsupport.RequireNoError(t, conn.SetReadDeadline(time.Now().Add(testTimeout)))
}

func TestPartitionHoldsInboundDataAndClose(t *testing.T) {
	var gate Gate
	gated, peer := connectPair(t, &gate)
	gate.SetBlocked(true)
	_, err := peer.Write([]byte("data"))
	testsupport.RequireNoError(t, errors.Join(err, peer.Close()))
	requireNoMessage(t, gated)
	requireNoMessage(t, gated)
	gate.SetBlocked(false)
	if data, err := io.ReadAll(gated); err != nil || string(data) != "data" {
		t.Fatalf("read %q and %v after healing", data, err)
	}
}

func TestPartitionHidesUnreadData(t *testing.T) {
	var gate Gate
	gated, peer := connectPair(t, &gate)
	_, err := peer.Write([]byte("123"))
	testsupport.RequireNoError(t, errors.Join(err, peer.Close()))
	for index, step := range []struct{ isBlocked, expected bool }{{true, false}, {false, true}, {false, false}} {
		_, err = gated.Read(make([]byte, 1))
		testsupport.RequireNoError(t, err)
		gate.SetBlocked(step.isBlocked)
		if socket.HasUnreadData(gated) != step.expected {
			t.Errorf("after byte %d, HasUnreadData is not %t", index, step.expected)
		}
		gate.SetBlocked(false)
	}
}

func TestPartitionHoldsWritesAndLocalClose(t *testing.T) {
	var gate Gate
	gated, peer := connectPair(t, &gate)
	readResult := make(chan error)
	go func() {
		_, err := gated.Read(make([]byte, 1))
		readResult <- err
	}()
	gate.SetBlocked(true)
	if count := socket.NewTryWriter(gated).TryWrite([]byte("data")); count != 0 {
		t.Fatalf("TryWrite wrote %d bytes in a partition", count)
	}
	testsupport.RequireNoError(t, gated.SetWriteDeadline(time.Now().Add(quietInterval)))
	if _, err := gated.Write([]byte("data")); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Write returned %v; expected a timeout", err)
	}
	testsupport.RequireNoError(t, gated.Close())
	if err := <-readResult; !errors.Is(err, net.ErrClosed) {
		t.Fatalf("Read returned %v after Close", err)
	}
	requireNoMessage(t, peer)
	gate.SetBlocked(false)
	if data, err := io.ReadAll(peer); err != nil || len(data) > 0 {
		t.Fatalf("read %q and %v; expected only the close", data, err)
	}
}

func TestPartitionHoldsDialsAndAccepts(t *testing.T) {
	var gate Gate
	listener := gate.WrapListener(listenLoopback(t))
	gate.SetBlocked(true)
	ctx, cancel := context.WithTimeout(t.Context(), quietInterval)
	defer cancel()
	if _, err := gate.WrapDialer(dialTCP)(ctx, listener.Addr().String()); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("dial returned %v; expected a timeout", err)
	}
	conn, err := dialTCP(t.Context(), listener.Addr().String())
	testsupport.RequireNoError(t, err)
	defer conn.Close()
	accepted := make(chan error)
	go func() {
		conn, err := listener.Accept()
		if err == nil {
			err = conn.Close()
		}
		accepted <- err
	}()
	select {
	case err := <-accepted:
		t.Fatalf("Accept returned %v in a partition", err)
	case <-time.After(quietInterval):
	}
	gate.SetBlocked(false)
	testsupport.RequireNoError(t, <-accepted)
}

// If each write or read waited for the delay, the 1,000 of them would exceed testTimeout.
func TestDelayAddsLatencyToEachDirectionAndOverlaps(t *testing.T) {
	const delay, writeCount = 200 * time.Millisecond, 1000
	var gate Gate
	gated, peer := connectPair(t, &gate)
	go func() { _, _ = io.Copy(peer, peer) }()
	gate.SetDelay(delay)
	start := time.Now()
	for range writeCount {
		_, err := gated.Write(make([]byte, 256))
		testsupport.RequireNoError(t, err)
	}
	for i := range writeCount {
		_, err := io.ReadFull(gated, make([]byte, 256))
		testsupport.RequireNoError(t, err)
		if elapsed := time.Since(start); elapsed < 2*delay {
			t.Fatalf("echo %d arrived after %s; expected at least %s", i, elapsed, 2*delay)
		}
	}
}

func TestChangingFaultsKeepTheStreamIntact(t *testing.T) {
	var gate Gate
	gated, peer := connectPair(t, &gate)
	expected := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	go func() { _, _ = io.Copy(peer, peer) }()
	go func() {
		random := rand.New(rand.NewPCG(1, 2))
		for rest := expected; len(rest) > 0; {
			gate.SetBlocked(random.IntN(4) == 0)
			time.Sleep(time.Duration(random.IntN(300)) * time.Microsecond)
			gate.SetDelay(time.Duration(random.IntN(2)*random.IntN(2000)) * time.Microsecond)
			gate.SetBlocked(false)
			count, _ := gated.Write(rest[:min(len(rest), 1+random.IntN(8000))])
			rest = rest[count:]
			if count == 0 {
				return
			}
		}
	}()
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(gated, actual)
	testsupport.RequireNoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Fatal("the echo differs from what was written")
	}
}

func TestDelayedDataPrecedesClose(t *testing.T) {
	var gate Gate
	gated, peer := connectPair(t, &gate)
	gate.SetDelay(quietInterval)
	_, err := gated.Write([]byte("data"))
	testsupport.RequireNoError(t, errors.Join(err, gated.Close()))
	if data, err := io.ReadAll(peer); err != nil || string(data) != "data" {
		t.Fatalf("read %q and %v", data, err)
	}
}
