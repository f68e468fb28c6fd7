package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/network/socket"
)

// The files of an identity directory.
const (
	AuthorityFile   = "ca.crt"
	CertificateFile = "tls.crt"
	KeyFile         = "tls.key"
)

// maxCachedCount bounds the verified certificates that a process remembers.
const maxCachedCount = 4096

// Credentials holds a process's certificate and the authority that it trusts.
// A nil *Credentials means plaintext. It is safe for concurrent use.
type Credentials struct {
	identity    Identity
	certificate tls.Certificate
	authority   *x509.CertPool
	dialLimiter *handshakeLimiter

	mutex sync.Mutex
	// verifiedUntil saves a signature check in each handshake with a known certificate.
	verifiedUntil map[verification]time.Time
}

type verification struct {
	certificate string
	usage       x509.ExtKeyUsage
}

// ReadKeyFile returns the contents of a private key file, unless other users can access it.
func ReadKeyFile(path string) ([]byte, error) {
	status, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := status.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("key %s has mode %04o, so other users can access it; run: chmod 600 %s", path, mode, path)
	}
	return os.ReadFile(path)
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
	certificate, err := os.ReadFile(filepath.Join(directory, CertificateFile))
	if err != nil {
		return nil, fmt.Errorf("%w; cutover certs issues it", err)
	}
	key, err := ReadKeyFile(filepath.Join(directory, KeyFile))
	if err != nil {
		return nil, err
	}
	authority, err := os.ReadFile(filepath.Join(directory, AuthorityFile))
	if err != nil {
		return nil, err
	}
	c := &Credentials{authority: x509.NewCertPool(), dialLimiter: newHandshakeLimiter(), verifiedUntil: map[verification]time.Time{}}
	if !c.authority.AppendCertsFromPEM(authority) {
		return nil, errors.New(AuthorityFile + " holds no PEM certificate")
	}
	if c.certificate, err = tls.X509KeyPair(certificate, key); err != nil {
		return nil, err
	}
	c.identity, err = c.verifyCertificate(c.certificate.Leaf, x509.ExtKeyUsageClientAuth)
	return c, err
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
	return c != nil && c.certificate.Leaf.VerifyHostname(host) == nil
}

// verifyCertificate returns the identity in a current certificate that the authority has signed itself.
func (c *Credentials) verifyCertificate(certificate *x509.Certificate, usage x509.ExtKeyUsage) (Identity, error) {
	key := verification{string(certificate.Raw), usage}
	c.mutex.Lock()
	expiry := c.verifiedUntil[key]
	c.mutex.Unlock()
	if !time.Now().Before(expiry) {
		chains, err := certificate.Verify(x509.VerifyOptions{Roots: c.authority, KeyUsages: []x509.ExtKeyUsage{usage}})
		if err != nil {
			return Identity{}, err
		}
		if expiry = chains[0][len(chains[0])-1].NotAfter; certificate.NotAfter.Before(expiry) {
			expiry = certificate.NotAfter
		}
		c.mutex.Lock()
		if len(c.verifiedUntil) >= maxCachedCount {
			clear(c.verifiedUntil)
		}
		c.verifiedUntil[key] = expiry
		c.mutex.Unlock()
	}
	return ReadIdentity(certificate)
}

// newConfig returns the configuration of either end. The peer's certificate must have usage and match one of accepted.
func (c *Credentials) newConfig(usage x509.ExtKeyUsage, accepted []Identity) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.certificate},
		// journal/tls.md has the measurements behind these three.
		CurvePreferences:            []tls.CurveID{tls.X25519, tls.CurveP256},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// VerifyConnection replaces the standard checks: it compares identities instead of host names.
		// crypto/tls still requires a certificate and proof of its key.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := c.verifyCertificate(state.PeerCertificates[0], usage)
			if err != nil {
				return err
			}
			return peer.Check(accepted...)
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
		conn := newConnection(raw, c.identity, c.dialLimiter)
		conn.tls = tls.Client(&conn.records, config)
		if err := conn.completeHandshake(ctx); err != nil {
			return nil, err
		}
		return conn, nil
	}
}
