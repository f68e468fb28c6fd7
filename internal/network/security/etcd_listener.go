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
// RevocationFile beside their authority, and the role, site and limits of a client that has an identity.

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
func readEtcdKeySet(authorityPath, certificatePath, keyPath string, previous *keySet) (*keySet, error) {
	paths := []string{certificatePath, keyPath}
	if authorityPath != "" {
		paths = append(paths, authorityPath)
	}
	contents := make([][]byte, len(paths))
	for index, path := range paths {
		var err error
		if contents[index], err = os.ReadFile(path); err != nil {
			return nil, err
		}
	}
	if previous != nil && slices.EqualFunc(contents, previous.contents, bytes.Equal) {
		return previous, nil
	}
	s, err := parseKeySet(certificatePath, authorityPath, contents)
	if err != nil {
		return nil, fmt.Errorf("load %q: %w", paths, err)
	}
	return s, nil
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
				err := hello.Conn.(*etcdConnection).admitPeer(state, site, keys.chain)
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

// etcdConnection is the connection under TLS. It closes once its peer is no longer trusted.
type etcdConnection struct {
	net.Conn
	own *Credentials
	// peer is nil until the handshake has verified a certificate.
	peer atomic.Pointer[verifiedPeer]
}

// NetConn returns the socket.
func (c *etcdConnection) NetConn() net.Conn { return c.Conn }

// etcdPeerAddress carries the connection to DrainBeforeExpiry, through any wrapper of net.Conn.
type etcdPeerAddress struct {
	net.Addr
	conn *etcdConnection
}

func (c *etcdConnection) RemoteAddr() net.Addr { return etcdPeerAddress{c.Conn.RemoteAddr(), c} }

func (c *etcdConnection) admitPeer(state tls.ConnectionState, site string, shown chain) error {
	peer := &verifiedPeer{
		presented: state.PeerCertificates, usage: x509.ExtKeyUsageClientAuth, shown: shown.findFirstToExpire(),
	}
	identity, err := readEtcdPeerIdentity(state)
	if err == nil && identity.Site != "" {
		err = identity.Check(Identity{Role: identity.Role, Site: site})
	}
	if err = cmp.Or(err, peer.checkTrust(c.own)); err == nil {
		c.peer.Store(peer)
	}
	return err
}

func (c *etcdConnection) checkTrust() (err error) {
	if peer := c.peer.Load(); peer != nil {
		if err = peer.checkTrust(c.own); err != nil {
			_ = c.Close()
		}
	}
	return err
}

func (c *etcdConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if refusal := c.checkTrust(); refusal != nil {
		return 0, refusal
	}
	return count, err
}

func (c *etcdConnection) Write(data []byte) (int, error) {
	if err := c.checkTrust(); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

// readEtcdPeerIdentity returns the zero Identity if the peer has no certificate, or one without an identity.
func readEtcdPeerIdentity(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, nil
	}
	identity, err := ReadIdentity(state.PeerCertificates[0])
	if errors.Is(err, errNoIdentity) {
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
	return readEtcdPeerIdentity(conn.ConnectionState())
}
