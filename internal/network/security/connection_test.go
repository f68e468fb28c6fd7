package security_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	nodeIdentity   = "node/east/old"
	clientIdentity = "client/east/app"
)

var (
	eastNodes   = security.Identity{Role: security.RoleNode, Site: "east", Name: "old"}
	eastClients = security.Identity{Role: security.RoleClient, Site: "east"}
)

func requireError(tb testing.TB, err error, expected string) {
	tb.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		tb.Fatalf("got error %v; expected one that contains %q", err, expected)
	}
}

func newPolicy(credentials *security.Credentials) security.Policy {
	return security.Policy{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}
}

func startListener(t *testing.T, credentials *security.Credentials) net.Listener {
	listener, err := newPolicy(credentials).Listen(network.ClassClient, "127.0.0.1:0", security.ProtocolGRPC,
		eastClients)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// startEchoServer returns the address of a server that accepts eastClients.
func startEchoServer(t *testing.T, credentials *security.Credentials) string {
	listener := startListener(t, credentials)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = io.Copy(conn, conn)
			}()
		}
	}()
	return listener.Addr().String()
}

// exchangeText returns nil if the server echoes. It takes the results of a dial.
func exchangeText(conn net.Conn, err error) error {
	if err != nil {
		return err
	}
	defer conn.Close()
	// The read reports why a write failed.
	_, _ = conn.Write([]byte("text"))
	_, err = io.ReadFull(conn, make([]byte, 4))
	return err
}

func TestListenerAcceptsOnlyItsIdentities(t *testing.T) {
	root := t.TempDir()
	address := startEchoServer(t, securitytest.Issue(t, root, nodeIdentity))
	for _, identity := range []string{"client/west/app", "bridge/east/app", nodeIdentity, "operator/east"} {
		dial := securitytest.Issue(t, root, identity).WrapDialer(network.DialTCP, eastNodes)
		requireError(t, exchangeText(dial(t.Context(), address)), nodeIdentity+" refused the certificate of "+identity)
	}
	dial := securitytest.Issue(t, root, clientIdentity).WrapDialer(network.DialTCP, eastNodes)
	testsupport.RequireNoError(t, exchangeText(dial(t.Context(), address)))
}

func TestListenerRefusesUnauthenticatedClients(t *testing.T) {
	root, otherRoot := t.TempDir(), t.TempDir()
	address := startEchoServer(t, securitytest.Issue(t, root, nodeIdentity))
	loadCertificates := func(root string) []tls.Certificate {
		securitytest.Issue(t, root, clientIdentity)
		directory := filepath.Join(root, clientIdentity)
		certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, security.CertificateFile),
			filepath.Join(directory, security.KeyFile))
		testsupport.RequireNoError(t, err)
		return []tls.Certificate{certificate}
	}
	valid, foreign := loadCertificates(root), loadCertificates(otherRoot)
	exchangeWith := func(certificates []tls.Certificate, maxVersion uint16) error {
		return exchangeText(tls.Dial("tcp", address,
			&tls.Config{Certificates: certificates, MaxVersion: maxVersion, InsecureSkipVerify: true}))
	}
	// The first exchange also puts the valid certificate in the server's cache.
	testsupport.RequireNoError(t, exchangeWith(valid, tls.VersionTLS13))
	requireError(t, exchangeWith(valid, tls.VersionTLS12), "protocol version")
	requireError(t, exchangeWith(nil, tls.VersionTLS13), "certificate required")
	requireError(t, exchangeWith(foreign, tls.VersionTLS13), "bad certificate")
	requireError(t,
		exchangeWith([]tls.Certificate{{Certificate: valid[0].Certificate, PrivateKey: foreign[0].PrivateKey}},
			tls.VersionTLS13), "decrypting")

	plaintext, err := network.DialTCP(t.Context(), address)
	testsupport.RequireNoError(t, err)
	_, err = plaintext.Write([]byte("cutover wire protocol 2\n"))
	testsupport.RequireNoError(t, err)
	if exchangeText(plaintext, nil) == nil {
		t.Fatal("a plaintext client was served")
	}
}

func TestDialerVerifiesServer(t *testing.T) {
	root := t.TempDir()
	dial := securitytest.Issue(t, root, clientIdentity).WrapDialer(network.DialTCP, eastNodes)
	for identity, expected := range map[string]string{
		"node/east/new":   "the certificate is for node/east/new; expected one of [node/east/old]",
		"node/west/old":   "the certificate is for node/west/old",
		"bridge/east/old": "the certificate is for bridge/east/old",
		clientIdentity:    "incompatible key usage",
	} {
		requireError(t, exchangeText(dial(t.Context(), startEchoServer(t, securitytest.Issue(t, root, identity)))),
			expected)
	}
	foreign := startEchoServer(t, securitytest.Issue(t, t.TempDir(), nodeIdentity))
	requireError(t, exchangeText(dial(t.Context(), foreign)), "unknown authority")
}

func TestTryWriteKeepsOrderThroughFullSocket(t *testing.T) {
	root := t.TempDir()
	listener := startListener(t, securitytest.Issue(t, root, nodeIdentity))
	expected := make([]byte, 32<<20)
	rand.Read(expected)
	isFull := make(chan struct{})
	var received []byte
	var server errgroup.Group
	server.Go(func() error {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		defer conn.Close()
		if peer, err := security.GetPeer(conn); err != nil || peer.String() != clientIdentity {
			t.Errorf("GetPeer returned %v and %v; expected %s", peer, err, clientIdentity)
		}
		<-isFull
		received, err = io.ReadAll(conn)
		return err
	})
	conn, err := securitytest.Issue(t, root, clientIdentity).WrapDialer(network.DialTCP, eastNodes)(t.Context(),
		listener.Addr().String())
	testsupport.RequireNoError(t, err)
	writer, offset := socket.NewTryWriter(conn), 0
	const batchBytes = 50_000
	for writer.TryWrite(expected[offset:offset+batchBytes]) == batchBytes {
		offset += batchBytes
	}
	if offset == 0 {
		t.Error("TryWrite wrote nothing to an empty socket")
	}
	close(isFull)
	for _, remainder := range [][]byte{expected[offset : offset+batchBytes], expected[offset+batchBytes:]} {
		_, err = conn.Write(remainder)
		testsupport.RequireNoError(t, err)
	}
	conn.Close()
	testsupport.RequireNoError(t, server.Wait())
	if !bytes.Equal(received, expected) {
		t.Fatalf("received %d bytes that differ from the %d sent", len(received), len(expected))
	}
}

// pipeListener accepts in-memory connections, so that a test can use synctest's clock.
type pipeListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l pipeListener) Accept() (net.Conn, error) { return <-l.accepted, nil }

func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// bufferedConnection consumes each write to a pipe whole, as a socket does. Otherwise a server's
// alert and the rest of the client's write would wait for each other.
type bufferedConnection struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// connectPipe returns the client's end of a new connection, and the result of the server's handshake.
func connectPipe(raw pipeListener, listener net.Listener) (net.Conn, <-chan error) {
	clientEnd, serverEnd := net.Pipe()
	raw.accepted <- bufferedConnection{serverEnd, bufio.NewReaderSize(serverEnd, 1<<16)}
	conn, _ := listener.Accept()
	result := make(chan error, 1)
	go func() {
		_, err := security.GetPeer(conn)
		result <- err
	}()
	return clientEnd, result
}

func TestStalledHandshakesDelayNoOtherAndTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, raw := t.TempDir(), pipeListener{accepted: make(chan net.Conn, 1)}
		listener := newPolicy(securitytest.Issue(t, root, nodeIdentity)).WrapListener(raw, security.ProtocolGRPC,
			eastClients)
		started := time.Now()
		var stalled []<-chan error
		for range 300 {
			conn, result := connectPipe(raw, listener)
			_, err := conn.Write([]byte{22, 3}) // The start of a handshake record.
			testsupport.RequireNoError(t, err)
			stalled = append(stalled, result)
		}
		conn, result := connectPipe(raw, listener)
		_, err := securitytest.Issue(t, root, clientIdentity).WrapDialer(returnConnection(conn), eastNodes)(t.Context(),
			"")
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, <-result)
		if waited := time.Since(started); waited != 0 {
			t.Fatalf("a handshake waited %s for stalled ones", waited)
		}
		for _, result := range stalled {
			requireError(t, <-result, "deadline exceeded")
		}
		if waited := time.Since(started); waited != security.HandshakeTimeout {
			t.Fatalf("stalled handshakes ended after %s; expected %s", waited, security.HandshakeTimeout)
		}
	})
}

func returnConnection(conn net.Conn) network.DialFunc {
	return func(context.Context, string) (net.Conn, error) { return conn, nil }
}

func TestCachedCertificateStillExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, raw := t.TempDir(), pipeListener{accepted: make(chan net.Conn, 1)}
		client := securitytest.Issue(t, root, clientIdentity)
		time.Sleep(certs.Lifetime - time.Minute)
		listener := newPolicy(securitytest.Issue(t, root, nodeIdentity)).WrapListener(raw, security.ProtocolGRPC,
			eastClients)
		runHandshake := func() error {
			conn, result := connectPipe(raw, listener)
			defer conn.Close()
			_, _ = client.WrapDialer(returnConnection(conn), eastNodes)(t.Context(), "")
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			return <-result
		}
		testsupport.RequireNoError(t, runHandshake())
		time.Sleep(2 * time.Minute)
		requireError(t, runHandshake(), "expired")
		_, err := security.Load(filepath.Join(root, clientIdentity), eastClients)
		requireError(t, err, "expired")
	})
}

func TestLoadRefusesExposedKeyAndOtherRole(t *testing.T) {
	root := t.TempDir()
	securitytest.Issue(t, root, clientIdentity)
	directory := filepath.Join(root, clientIdentity)
	_, err := security.Load(directory, eastNodes)
	requireError(t, err, "the certificate is for client/east/app; expected one of [node/east/old]")
	// The only permitted bit beyond the owner's is the group's read bit.
	for _, mode := range []os.FileMode{0o620, 0o610, 0o604, 0o602, 0o601} {
		testsupport.RequireNoError(t, os.Chmod(filepath.Join(directory, security.KeyFile), mode))
		_, err = security.Load(directory, eastClients)
		requireError(t, err, "chmod 600")
	}
}

// CheckAddress opens no socket.
func TestPlaintextStaysOnLoopback(t *testing.T) {
	for _, address := range []string{"127.0.0.1:1", "127.8.0.1:1", "[::1]:1"} {
		testsupport.RequireNoError(t, security.Policy{}.CheckAddress(address))
	}
	withTLS := security.Policy{Credentials: securitytest.Issue(t, t.TempDir(), nodeIdentity)}
	for _, address := range []string{":1", "0.0.0.0:1", "[::]:1", "192.0.2.1:1"} {
		requireError(t, security.Policy{}.CheckAddress(address), "--insecure")
		testsupport.RequireNoError(t, security.Policy{Insecure: true}.CheckAddress(address))
		testsupport.RequireNoError(t, withTLS.CheckAddress(address))
	}
}

func FuzzIdentity(f *testing.F) {
	for _, text := range []string{
		"east", "..", ".", "a/../b", "*", "%2F", "<b>\n", "?#", "node/east/old", "client//x",
	} {
		f.Add(text, text)
	}
	f.Fuzz(func(t *testing.T, site, name string) {
		if parsed, err := security.ParseIdentity(name); err == nil && parsed.String() != name {
			t.Fatalf("%q was parsed as %s", name, parsed)
		}
		identity := security.Identity{Role: security.RoleClient, Site: site, Name: name}
		text := identity.String()
		parsed, err := security.ParseIdentity(text)
		if isPattern := site == "" || name == ""; isPattern != (err != nil) || err == nil && parsed != identity {
			t.Fatalf("%q was parsed as %+v with error %v; expected %+v", text, parsed, err, identity)
		}
		if filepath.Clean(text) != text || strings.Count(text, "/") != 2 {
			t.Fatalf("%q is not a path of three elements", text)
		}
	})
}
