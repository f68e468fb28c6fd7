package security_test

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"testing"

	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestEtcdListenerReloadsAndRefusesAnotherSite(t *testing.T) {
	t.Parallel()
	root, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	own := securitytest.Issue(t, root, nodeIdentity).GetIdentity()
	getPath := func(name string) string { return filepath.Join(root, nodeIdentity, name) }
	server, err := security.LoadEtcdCredentials(getPath(security.AuthorityFile), getPath(security.CertificateFile),
		getPath(security.KeyFile))
	testsupport.RequireNoError(t, err)
	go server.FollowFiles(t.Context(), logger)
	raw, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	defer raw.Close()
	go func() {
		listener := tls.NewListener(server.WrapEtcdListener(raw, own.Site, logger))
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = io.CopyN(conn, conn, 4)
			conn.Close()
		}
	}()
	callServer := func(credentials *security.Credentials) error {
		conn, err := credentials.WrapDialer(network.DialTCP, own)(t.Context(), raw.Addr().String())
		testsupport.RequireNoError(t, err)
		defer conn.Close()
		return echoText(conn)
	}
	if callServer(securitytest.Issue(t, root, "client/elsewhere/app/read-all")) == nil {
		t.Error("a client of another site was accepted")
	}

	authority, err := certs.OpenAuthority(root)
	testsupport.RequireNoError(t, err)
	_, err = authority.Issue(certs.Request{Identity: own, Lifetime: 2 * certs.Lifetime, ForcesRenewal: true})
	testsupport.RequireNoError(t, err)
	renewedEnd, dialer := securitytest.Issue(t, root, nodeIdentity).GetValidity().End,
		securitytest.Issue(t, root, clientIdentity)
	testsupport.WaitUntil(t, reloadTimeout, "a client sees the renewed certificate", func() bool {
		testsupport.RequireNoError(t, callServer(dialer))
		seen := dialer.ListValidities()
		return seen[len(seen)-1].End.Equal(renewedEnd)
	})
}

func TestEtcdListenerLimitsEachRole(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	own := securitytest.Issue(t, root, nodeIdentity).GetIdentity()
	getPath := func(name string) string { return filepath.Join(root, nodeIdentity, name) }
	server, err := security.LoadEtcdCredentials(getPath(security.AuthorityFile), getPath(security.CertificateFile),
		getPath(security.KeyFile))
	testsupport.RequireNoError(t, err)
	raw, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	defer raw.Close()
	listener := tls.NewListener(server.WrapEtcdListener(raw, own.Site, slog.New(slog.DiscardHandler)))
	get := &kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey("key")}}}
	for name, mayRead := range map[string]bool{
		clientIdentity: true, "monitor/first": false, "operator/first": false,
		"orchestrator": false, "gateway/other/first": false, "bridge/other/first": false, "node/other/old": false,
	} {
		dial, dialed := securitytest.Issue(t, root, name).WrapDialer(network.DialTCP, own), make(chan net.Conn)
		go func() {
			conn, _ := dial(t.Context(), raw.Addr().String()) // Only the server's verdict counts.
			dialed <- conn
		}()
		conn, err := listener.Accept()
		testsupport.RequireNoError(t, err)
		peer, err := security.GetPeer(conn)
		if err == nil {
			err = peer.NewPolicy().Check(get)
		}
		if (err == nil) != mayRead {
			t.Errorf("a read of %s gives %v, expected permission: %t", name, err, mayRead)
		}
		conn.Close()
		if other := <-dialed; other != nil {
			other.Close()
		}
	}
}
