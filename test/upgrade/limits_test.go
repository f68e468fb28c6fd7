//go:build faults

package upgrade_test

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsupport"
)

// requireLimitedClientIsRefused expects a binary of v0.2.0, which would not enforce the limits.
func requireLimitedClientIsRefused(t *testing.T, previousBinary string) {
	root, n := t.TempDir(), node{codec.V1, "source", t.TempDir(), "127.77.9.1", 7100}
	reserveHost(t, n.host)
	own := securitytest.Issue(t, root, "node/site-1/source").GetIdentity()
	startBinary(t, previousBinary, append(n.listArguments(), "--identity", certs.GetDirectory(root, own))...)
	openSession := func(credentials *security.Credentials) error {
		connection, err := wire.DialSession(t.Context(), n.format, n.getAddress(), kv.Hello{Client: 1},
			credentials.WrapDialer(network.DialTCP, own))
		if err == nil {
			defer connection.Close()
			_, err = connection.Receive(t.Context())
		}
		return err
	}
	unlimited, limited := securitytest.Issue(t, root, "client/site-1/a"),
		securitytest.Issue(t, root, "client/site-1/b/read-all")
	testsupport.WaitUntil(t, waitTimeout, "a client without limits has a session", func() bool {
		return openSession(unlimited) == nil
	})
	if err := openSession(limited); err == nil || !strings.Contains(err.Error(), "refused the certificate") {
		t.Errorf("the session of a limited client returned %v; expected a refusal of its certificate", err)
	}
}
