package security

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A gateway in front of etcd uses etcd's own certificates, which need no identity. It follows their files, the
// RevocationFile beside their authority, and the limits of a client that has an identity.

// LoadEtcdCredentials returns credentials for WrapEtcdListener, or nil if all paths are empty.
// With an empty authorityPath, clients need no certificate.
func LoadEtcdCredentials(authorityPath, certificatePath, keyPath string) (*Credentials, error) {
	if authorityPath+certificatePath+keyPath == "" {
		return nil, nil
	}
	c := &Credentials{directory: filepath.Dir(cmp.Or(authorityPath, certificatePath))}
	c.readKeys = func(previous *keySet) (*keySet, error) {
		return readEtcdKeySet(authorityPath, certificatePath, keyPath, previous)
	}
	return c, c.readFiles()
}

// readEtcdKeySet is readKeySet for a certificate that the clients' authority need not have signed.
func readEtcdKeySet(authorityPath, certificatePath, keyPath string, previous *keySet) (_ *keySet, err error) {
	s := &keySet{}
	paths := []string{certificatePath, keyPath}
	if authorityPath != "" {
		paths, s.authority = append(paths, authorityPath), x509.NewCertPool()
	}
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		s.contents = append(s.contents, contents)
	}
	if previous != nil && slices.EqualFunc(s.contents, previous.contents, bytes.Equal) {
		return previous, nil
	}
	if s.authority != nil && !s.authority.AppendCertsFromPEM(s.contents[2]) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityPath)
	}
	if s.certificate, err = tls.X509KeyPair(s.contents[0], s.contents[1]); err != nil {
		return nil, fmt.Errorf("load cert %s and key %s: %w", certificatePath, keyPath, err)
	}
	s.chain, err = x509.ParseCertificates(slices.Concat(s.certificate.Certificate...))
	return s, err
}

// WrapEtcdListener returns the two arguments of tls.NewListener, whose connections work with GetPeer.
// For nil it returns raw and nil. logger gets the refusals of revoked certificates and of unusable identities.
func (c *Credentials) WrapEtcdListener(raw net.Listener, site string, logger *slog.Logger) (net.Listener, *tls.Config) {
	if c == nil {
		return raw, nil
	}
	refusals := &listener{
		Listener: raw, policy: Policy{Logger: logger}, refusalLog: rate.Sometimes{Interval: time.Second},
	}
	getConfig := func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		keys := c.keys.Load()
		config := &tls.Config{
			MinVersion: tls.VersionTLS12, NextProtos: []string{string(ProtocolGRPC), string(ProtocolHTTP)},
			Certificates: []tls.Certificate{keys.certificate}, ClientCAs: keys.authority, SessionTicketsDisabled: true,
		}
		if keys.authority != nil {
			config.ClientAuth = tls.RequireAndVerifyClientCert
			config.VerifyConnection = func(state tls.ConnectionState) error {
				err := hello.Conn.(*etcdConnection).admitPeer(state, site)
				if err != nil {
					refusals.logRefusal(err)
				}
				return err
			}
		}
		return config, nil
	}
	return etcdListener{raw, c}, &tls.Config{MinVersion: tls.VersionTLS12, GetConfigForClient: getConfig}
}

type etcdListener struct {
	net.Listener
	own *Credentials
}

func (l etcdListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &etcdConnection{Conn: raw, own: l.own}, nil
}

// etcdConnection is the connection under TLS. It closes once its peer is revoked.
type etcdConnection struct {
	net.Conn
	own *Credentials
	// peer is nil until the handshake has verified a certificate.
	peer atomic.Pointer[verifiedPeer]
}

// NetConn returns the socket.
func (c *etcdConnection) NetConn() net.Conn { return c.Conn }

func (c *etcdConnection) admitPeer(state tls.ConnectionState, site string) error {
	peer := &verifiedPeer{chain: slices.Concat(state.VerifiedChains...)}
	identity, err := readClientIdentity(state)
	if err == nil && identity.Role != "" {
		err = identity.Check(Identity{Role: RoleClient, Site: site})
	}
	if err = cmp.Or(err, peer.checkRevocation(c.own)); err == nil {
		c.peer.Store(peer)
	}
	return err
}

func (c *etcdConnection) checkRevocation() (err error) {
	if peer := c.peer.Load(); peer != nil {
		if err = peer.checkRevocation(c.own); err != nil {
			_ = c.Close()
		}
	}
	return err
}

func (c *etcdConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if revocation := c.checkRevocation(); revocation != nil {
		return 0, revocation
	}
	return count, err
}

func (c *etcdConnection) Write(data []byte) (int, error) {
	if err := c.checkRevocation(); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

// readClientIdentity returns the zero Identity unless the peer's certificate has a client's identity, or an invalid
// one.
func readClientIdentity(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, nil
	}
	identity, err := ReadIdentity(state.PeerCertificates[0])
	if errors.Is(err, errNoIdentity) || err == nil && identity.Role != RoleClient {
		return Identity{}, nil
	}
	return identity, err
}

func getEtcdPeer(conn *tls.Conn) (Identity, error) {
	ctx, cancel := context.WithTimeout(context.Background(), HandshakeTimeout)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		return Identity{}, err
	}
	return readClientIdentity(conn.ConnectionState())
}
