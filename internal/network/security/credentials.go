package security

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/network/socket"
)

// Credentials holds a process's certificate and the authorities that it trusts, and follows changes to their files.
// A nil *Credentials means plaintext. It is safe for concurrent use.
type Credentials struct {
	directory   string
	identity    Identity
	dialLimiter *handshakeLimiter
	// readKeys returns previous, which may be nil, if the files have not changed.
	readKeys func(previous *keySet) (*keySet, error)

	keys      atomic.Pointer[keySet]
	revoked   atomic.Pointer[revocationList]
	reloadErr atomic.Pointer[error]
	// inherited is nil without a call of Inherit. Only the reloads of c reload it.
	inherited atomic.Pointer[Credentials]
	// reloadMutex serializes the changes to those four, and guards the fields below.
	reloadMutex    sync.Mutex
	revocationFile revocationFile
	reloadedAt     time.Time

	// drainables has a *drainable as the key for each connection of DrainBeforeExpiry.
	drainables sync.Map
}

// Load reads an identity directory, whose identity must match one of expected.
// An empty directory name gives nil, which means plaintext.
func Load(directory string, expected ...Identity) (*Credentials, error) {
	if directory == "" {
		return nil, nil
	}
	c, err := readCredentials(directory)
	if err == nil {
		err = c.identity.Check(expected...)
	}
	if err != nil {
		return nil, fmt.Errorf("identity directory %s: %w", directory, err)
	}
	return c, nil
}

func readCredentials(directory string) (*Credentials, error) {
	// The process may change its working directory.
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	c := &Credentials{directory: directory, dialLimiter: newDialLimiter()}
	c.readKeys = func(previous *keySet) (*keySet, error) {
		keys, err := readKeySet(directory, previous)
		if err == nil && previous != nil {
			err = c.checkOwnChain(keys.chain)
		}
		return keys, err
	}
	if err := c.readFiles(); err != nil {
		return nil, err
	}
	own := c.keys.Load().chain
	if c.identity, err = ReadIdentity(own[0]); err != nil {
		return nil, err
	}
	return c, c.checkOwnChain(own)
}

// readFiles is the first read, which unlike a reload has no earlier version to keep.
func (c *Credentials) readFiles() error {
	keys, err := c.readKeys(nil)
	if err != nil {
		return err
	}
	c.revocationFile.directory = c.directory
	err = c.revocationFile.reload()
	c.keys.Store(keys)
	c.revoked.Store(c.revocationFile.listed)
	c.reloadErr.Store(new(error))
	c.reloadedAt = time.Now()
	return err
}

// GetIdentity returns the process's own identity, or the zero value for nil.
func (c *Credentials) GetIdentity() Identity {
	if c == nil {
		return Identity{}
	}
	return c.identity
}

// HasHost reports whether the process's own certificate is valid for host. It is false for nil.
func (c *Credentials) HasHost(host string) bool {
	return c != nil && c.keys.Load().chain[0].VerifyHostname(host) == nil
}

// newConfig returns the configuration of either end. The peer's certificate must have usage and match one of accepted.
func (c *Credentials) newConfig(usage x509.ExtKeyUsage, accepted []Identity) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &c.getServerKeys().certificate, nil
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.keys.Load().certificate, nil
		},
		// journal/tls.md has the measurements behind these three.
		CurvePreferences:            []tls.CurveID{tls.X25519, tls.CurveP256},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// VerifyConnection replaces the standard checks: it compares identities instead of host names.
		// crypto/tls still requires a certificate and proof of its key.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			verified, err := c.keys.Load().verifyChain(state.PeerCertificates, usage)
			if err != nil {
				return err
			}
			peer, err := ReadIdentity(verified[0])
			return cmp.Or(err, c.revoked.Load().checkChain(verified), peer.Check(accepted...))
		},
	}
}

// WrapDialer returns a dialer that speaks TLS over dial, to servers that match one of expected.
func (c *Credentials) WrapDialer(dial socket.DialFunc, expected ...Identity) socket.DialFunc {
	if c == nil {
		return dial
	}
	config := c.newConfig(x509.ExtKeyUsageServerAuth, expected)
	// P-256 is the cheaper of the two, and crypto/tls ignores the order of the list.
	config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	return func(ctx context.Context, address string) (net.Conn, error) {
		raw, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		conn := newConnection(raw, c, c.dialLimiter)
		conn.tls = tls.Client(&conn.records, config)
		if err := conn.completeHandshake(ctx); err != nil {
			return nil, err
		}
		return conn, nil
	}
}
