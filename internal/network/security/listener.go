package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/zorvanne/cutover/internal/network/socket"
)

// Protocol is the application protocol that a listener negotiates with standard clients.
type Protocol string

// The protocols. A dialer that offers none, as ours do, is accepted by either.
const (
	ProtocolGRPC Protocol = "h2"
	ProtocolHTTP Protocol = "http/1.1"
)

// Policy says how a process protects its listeners.
type Policy struct {
	// Credentials is nil for plaintext.
	Credentials *Credentials
	// Insecure allows plaintext beyond loopback.
	Insecure bool
	// BindHost, unless empty, replaces the host of every address that Listen gets.
	BindHost string
	// Logger receives refused handshakes. Nil means slog.Default.
	Logger *slog.Logger
}

// IsLoopback reports whether only this machine can reach a listener at address.
func IsLoopback(address string) bool {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	return err == nil && resolved.IP.IsLoopback()
}

// GetBindAddress returns the address on which to listen for the clients of address.
func (p Policy) GetBindAddress(address string) string {
	if _, port, err := net.SplitHostPort(address); err == nil && p.BindHost != "" {
		return net.JoinHostPort(p.BindHost, port)
	}
	return address
}

// CheckAddress returns an error if the policy forbids listening at address.
func (p Policy) CheckAddress(address string) error {
	address = p.GetBindAddress(address)
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return fmt.Errorf("listen address %q: %w", address, err)
	}
	if p.Credentials == nil && !p.Insecure && !resolved.IP.IsLoopback() {
		return fmt.Errorf("refusing to listen on %s without TLS, because it is not a loopback address; "+
			"issue certificates with cutover certs and pass --identity, or pass --insecure to accept anyone who can "+
			"reach it", address)
	}
	return nil
}

// GetURL returns the URL of address, whose listener came from a Policy.
func GetURL(served net.Listener, address string) string {
	if _, isTLS := served.(*listener); isTLS {
		return "https://" + address
	}
	return "http://" + address
}

// ListURLs is GetURL for the addresses of servers that are configured like served.
func ListURLs(served net.Listener, addresses ...string) []string {
	urls := make([]string, len(addresses))
	for index, address := range addresses {
		urls[index] = GetURL(served, address)
	}
	return urls
}

// TrafficClass opens TCP listeners, as network.Class does. The client library links this package, and must not link
// that one.
type TrafficClass interface {
	Listen(address string) (net.Listener, error)
}

// Listen is class.Listen for peers that match one of accepted.
func (p Policy) Listen(
	class TrafficClass, address string, protocol Protocol, accepted ...Identity,
) (net.Listener, error) {
	if err := p.CheckAddress(address); err != nil {
		return nil, err
	}
	raw, err := class.Listen(p.GetBindAddress(address))
	if err != nil {
		return nil, err
	}
	return p.WrapListener(raw, protocol, accepted...), nil
}

// WrapListener adds TLS to raw if the policy has credentials. Accept does not wait for a handshake:
// that runs in a connection's first Read, Write or GetPeer.
func (p Policy) WrapListener(raw net.Listener, protocol Protocol, accepted ...Identity) net.Listener {
	if p.Credentials == nil {
		return raw
	}
	config := p.Credentials.newConfig(x509.ExtKeyUsageClientAuth, accepted)
	config.NextProtos = []string{string(protocol)}
	if p.Logger == nil {
		p.Logger = slog.Default()
	}
	limiter := newListenerLimiter(runtime.GOMAXPROCS(0), socket.GetInputLag)
	return &listener{
		Listener: raw, policy: p, config: config, limiter: limiter, refusalLog: rate.Sometimes{Interval: time.Second},
	}
}

type listener struct {
	net.Listener
	policy Policy
	config *tls.Config
	// limiter is the listener's own, so that a herd of clients does not delay the Raft peers' handshakes.
	limiter    *handshakeLimiter
	refusalLog rate.Sometimes
}

func (l *listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := newConnection(raw, l.policy.Credentials, l.limiter)
	conn.tls, conn.listener = tls.Server(&conn.records, l.config), l
	return conn, nil
}

// logRefusal omits connections that merely closed, such as TCP health checks.
func (l *listener) logRefusal(err error) {
	if !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, net.ErrClosed) {
		l.refusalLog.Do(func() {
			l.policy.Logger.Warn("refused a connection", "listener", l.Addr().String(), "error", err)
		})
	}
}
