package orchestrator_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/metrics"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/testsupport"
)

func issueCredentials(t *testing.T, root string, identity security.Identity) *security.Credentials {
	authority, err := certs.OpenAuthority(root)
	testsupport.RequireNoError(t, err)
	_, err = authority.Issue(certs.Request{Identity: identity, Hosts: []string{"certified.test"}})
	testsupport.RequireNoError(t, err)
	credentials, err := certs.Load(root, identity)
	testsupport.RequireNoError(t, err)
	return credentials
}

// startSoleReplica returns a dialer that reaches the replica on loopback, whatever address it is given.
func startSoleReplica(t *testing.T, usesTLS bool) network.DialFunc {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	policy := security.Policy{Logger: logger}
	var operator *security.Credentials
	if root := filepath.Join(directory, "certs"); usesTLS {
		policy.Credentials, operator = issueCredentials(t, root, certs.Orchestrator),
			issueCredentials(t, root, certs.DefaultOperator)
	}
	listener, err := policy.Listen(network.ClassClient, "127.0.0.1:0", security.ProtocolHTTP, certs.AnyOperator)
	testsupport.RequireNoError(t, err)
	peerListener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		err := orchestrator.Run(t.Context(), orchestrator.Config{
			Name: "o1", Peers: []consensus.Peer{{Name: "o1", Address: peerListener.Addr().String()}},
			DataDirectory: filepath.Join(directory, "data"),
			Listener:      listener, PeerListener: peerListener, PeerDial: network.DialTCP,
			ControlDial: network.DialTCP,
			Credentials: policy.Credentials, HostNames: []string{"listed.test"}, Logger: logger,
			Exporter: &metrics.Exporter{},
		})
		if err != nil {
			t.Errorf("the replica failed: %v", err)
		}
	})
	dial := operator.WrapDialer(network.DialTCP, certs.Orchestrator)
	return func(ctx context.Context, _ string) (net.Conn, error) { return dial(ctx, listener.Addr().String()) }
}

func TestAPIRefusesForeignPages(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		dial := startSoleReplica(t, usesTLS)
		// The commands work under any name.
		api := orchestrator.NewClient(&plan.Plan{Orchestrators: []string{"unlisted.test:7000"}}, dial)
		defer api.Close()
		testsupport.RequireNoError(t, testbed.WaitUntil(t.Context(), waitTimeout, func(ctx context.Context) error {
			_, _, err := api.FindLeader(ctx)
			return err
		}))
		browser := http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _,
			address string) (net.Conn, error) {
			return dial(ctx, address)
		}}}
		defer browser.CloseIdleConnections()
		for _, test := range []struct {
			method, url, header string
			isRefused           bool
		}{
			{http.MethodPost, "127.0.0.1:7000/v1/operations", "", false},
			{http.MethodPost, "127.0.0.1:7000/v1/operations", "Origin: http://foreign.test", true},
			{http.MethodPost, "127.0.0.1:7000/v1/operations", "Sec-Fetch-Site: same-site", true},
			{http.MethodPost, "foreign.test:7000/v1/operations", "Origin: http://foreign.test:7000", true},
			{http.MethodGet, "foreign.test:7000/v1/status", "Sec-Fetch-Site: same-origin", true},
			{http.MethodGet, "localhost.foreign.test/", "", true},
			{http.MethodGet, "localhost:7000/", "Sec-Fetch-Site: cross-site", false},
			{http.MethodGet, "[::1]:7000/", "", false},
			{http.MethodGet, "Listed.test.:7000/", "", false},
			{http.MethodGet, "certified.test/", "", !usesTLS},
		} {
			request, err := http.NewRequestWithContext(t.Context(), test.method, "http://"+test.url,
				strings.NewReader("{}"))
			testsupport.RequireNoError(t, err)
			request.Header.Set("Content-Type", "application/json")
			if name, value, found := strings.Cut(test.header, ": "); found {
				request.Header.Set(name, value)
			}
			response, err := browser.Do(request)
			testsupport.RequireNoError(t, err)
			response.Body.Close()
			if (response.StatusCode == http.StatusForbidden) != test.isRefused {
				t.Errorf("TLS %v, %+v: got status %d", usesTLS, test, response.StatusCode)
			}
		}
	}
}
