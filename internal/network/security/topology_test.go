package security_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/base/quote"
	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const waitTimeout = time.Minute

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

// runCommand returns the standard output of cutover. An error includes its standard error.
func runCommand(ctx context.Context, arguments ...string) (string, error) {
	var diagnostics bytes.Buffer
	command := exec.CommandContext(ctx, os.Args[0], arguments...)
	command.Stderr = &diagnostics
	// The race detector otherwise waits a second at each exit.
	command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("cutover %v: %w: %s", arguments, err, &diagnostics)
	}
	return string(output), err
}

// topology is one site of real processes with TLS.
type topology struct {
	*testbed.Testbed
	planPath string
}

// runUntilSuccess repeats a command, as an operator would when a slow machine fails a gate.
func (p topology) runUntilSuccess(t *testing.T, arguments ...string) (output string) {
	t.Helper()
	testsupport.RequireNoError(t, testbed.WaitUntil(t.Context(), waitTimeout, func(ctx context.Context) (err error) {
		output, err = runCommand(ctx, append(arguments, "--plan", p.planPath)...)
		return err
	}))
	return output
}

func (p topology) getDirectory(identity string) string { return filepath.Join(p.Plan.Certs, identity) }

func TestTopologyWithTLS(t *testing.T) {
	directory := t.TempDir()
	bed := testsite.Start(t, testbed.Config{Directory: directory, Groups: []string{"billing"}, TLS: true})
	testsite.StartMonitor(t, bed, securitytest.Issue(t, bed.Plan.Certs, "monitor/test"))
	p := topology{Testbed: bed, planPath: filepath.Join(directory, testbed.PlanFile)}

	t.Run("each listener admits only its identities", p.testListeners)
	t.Run("stock client on a node", func(t *testing.T) { p.testStockClient(t, bed.Plan.Sites[0].Source.Endpoints[0]) })
	t.Run("migration and audit", p.testMigration)
	t.Run("stock client on the gateway", func(t *testing.T) {
		p.testStockClient(t, bed.Plan.Sites[0].Bridges[0].Gateway)
	})
}

// getPeerAddress returns the Raft address of the first process of role.
func (p topology) getPeerAddress(role testbed.Role) string {
	arguments := p.Select(0, role)[0].Arguments
	first, _, _ := strings.Cut(arguments[slices.Index(arguments, "--peers")+1], ",")
	_, address, _ := strings.Cut(first, "=")
	return address
}

func (p topology) testListeners(t *testing.T) {
	const client, bridge, source, target = "client/site-1/default", "bridge/site-1/bridge-1", "node/site-1/source",
		"node/site-1/target"
	const orchestrator, operator, monitor = "orchestrator", "operator/default", "monitor/default"
	site := p.Plan.Sites[0]
	admitted := map[string][]string{
		site.Source.Endpoints[0]:                   {client, bridge, orchestrator, operator, monitor},
		site.Target.Endpoints[0]:                   {client, bridge, orchestrator, operator, monitor},
		p.getPeerAddress(testbed.RoleSource):       {source},
		p.getPeerAddress(testbed.RoleTarget):       {target},
		site.Bridges[0].SourceRelay:                {source},
		site.Bridges[0].TargetRelay:                {target},
		site.Bridges[0].Gateway:                    {client, source, target, orchestrator, operator, monitor},
		p.Plan.Orchestrators[0]:                    {operator, monitor, orchestrator},
		p.getPeerAddress(testbed.RoleOrchestrator): {orchestrator},
	}
	for _, identity := range []string{
		client, bridge, source, target, orchestrator, operator, monitor, "client/other/default",
		"bridge/other/bridge-1", "node/other/source",
	} {
		dial := securitytest.Issue(t, p.Plan.Certs, identity).WrapDialer(network.DialTCP,
			security.Identity{Role: security.RoleNode}, security.Identity{Role: security.RoleBridge},
			certs.Orchestrator)
		for address, identities := range admitted {
			expected := slices.Contains(identities, identity)
			// A Raft listener allows a handshake 1 s, which a busy machine may exceed.
			testsupport.RequireNoError(t, testbed.WaitUntil(t.Context(), waitTimeout, func(ctx context.Context) error {
				conn, err := dial(ctx, address)
				if err != nil {
					return err
				}
				defer conn.Close()
				// A server sends nothing first, so the read ends with its refusal or with the deadline.
				timeout := waitTimeout
				if expected {
					timeout = 50 * time.Millisecond
				}
				_ = conn.SetReadDeadline(time.Now().Add(timeout))
				_, err = io.ReadAll(conn)
				if isRefused := err != nil &&
					strings.Contains(err.Error(), "refused the certificate"); isRefused == expected {
					return fmt.Errorf("%s at %s got %w; expected admission to be %t", identity, address, err, expected)
				}
				return nil
			}))
		}
	}
}

func (p topology) testStockClient(t *testing.T, address string) {
	directory := p.getDirectory("client/site-1/default")
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, security.CertificateFile),
		filepath.Join(directory, security.KeyFile))
	testsupport.RequireNoError(t, err)
	authority, err := os.ReadFile(filepath.Join(directory, security.AuthorityFile))
	testsupport.RequireNoError(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority)
	stock, err := clientv3.New(clientv3.Config{Endpoints: []string{"https://" + address}, TLS: config})
	testsupport.RequireNoError(t, err)
	defer stock.Close()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	_, err = stock.Put(ctx, "/stock", address)
	testsupport.RequireNoError(t, err)
	if output := p.runUntilSuccess(t, "kv", "get", "/stock"); !strings.Contains(output, address) {
		t.Errorf("kv get printed %q; expected the value %s", output, address)
	}
	members, err := stock.MemberList(ctx)
	testsupport.RequireNoError(t, err)
	if urls := members.Members[0].ClientURLs; !slices.Equal(urls, []string{"https://" + address}) {
		t.Errorf("the client URLs are %v; expected https://%s", urls, address)
	}
	for _, protocol := range []string{"http/1.1", "h2"} {
		transport := &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: protocol == "h2"}
		transport.TLSClientConfig.NextProtos = []string{protocol}
		defer transport.CloseIdleConnections()
		response, err := (&http.Client{Transport: transport}).Get("https://" + address + "/health")
		testsupport.RequireNoError(t, err)
		response.Body.Close()
		if response.StatusCode != http.StatusOK || (response.ProtoMajor == 2) != (protocol == "h2") {
			t.Errorf("/health over %s gave %s in %s; expected 200", protocol, response.Status, response.Proto)
		}
	}
}

func (p topology) testMigration(t *testing.T) {
	p.runUntilSuccess(t, "certs", "operator/alice")
	alice := p.getDirectory("operator/alice")
	_, err := runCommand(t.Context(), "pause", "--plan", p.planPath, "--identity", p.getDirectory("monitor/default"))
	requireError(t, err, "only an operator may order a step")
	_, err = runCommand(t.Context(), "pause", "--plan", p.planPath, "--identity",
		p.getDirectory("client/site-1/default"))
	requireError(t, err, "the certificate is for client/site-1/default")
	const forgedRow = "x\n2001-01-01T00:00:00Z\toperator/bob\x1b[2J"
	_, err = runCommand(t.Context(), "move", forgedRow, "--plan", p.planPath, "--identity", alice)
	requireError(t, err, "refused")
	for _, step := range []string{"seed", "verify", "move all", "promote"} {
		p.runUntilSuccess(t, append(strings.Fields(step), "--identity", alice)...)
	}
	p.runUntilSuccess(t, "rollback", "all")

	restart := p.Select(0, testbed.RoleOrchestrator).Kill()
	restart()
	var records []core.AuditRecord
	testsupport.RequireNoError(t, json.Unmarshal([]byte(p.runUntilSuccess(t, "audit", "--json")), &records))
	var lines []string
	for _, record := range records {
		if record.Site != "site-1" || record.Time.IsZero() || record.Identity != "orchestrator" &&
			!strings.HasPrefix(record.Address, "127.") {
			t.Errorf("audit record %+v is incomplete", record)
		}
		lines = append(lines, fmt.Sprintf("%s %s: %s", record.Identity, record.Outcome, record.Step))
	}
	for _, expected := range []string{
		"operator/alice refused: move " + quote.FormatShellWord(forgedRow), "operator/alice done: promote",
		"orchestrator decided: promote: epoch 3, primary target, sync", "operator/default done: rollback all",
	} {
		if !slices.Contains(lines, expected) {
			t.Errorf("the audit log %q lacks %q", lines, expected)
		}
	}
	text := p.runUntilSuccess(t, "audit", "--identity", p.getDirectory("monitor/default"))
	if strings.Contains(text, "\n2001") || strings.Contains(text, "\x1b") || !strings.Contains(text, "operator/bob") {
		t.Errorf("a group name did not stay text in:\n%s", text)
	}
}

// Each command must fail without opening a socket beyond loopback.
func TestCommandsRefusePlaintextBeyondLoopback(t *testing.T) {
	directory := t.TempDir()
	planPath := filepath.Join(directory, "plan.yaml")
	testsupport.RequireNoError(t, os.WriteFile(planPath, []byte(`
orchestrators: [127.0.0.1:1]
sites:
  - name: east
    source: {name: old, version: v1, endpoints: [127.0.0.1:2]}
    target: {name: new, version: v2, endpoints: [127.0.0.1:3]}
    bridges: [{name: b1, source_relay: 0.0.0.0:4, target_relay: 127.0.0.1:5}]
`), 0o600))
	node := "serve node --version v1 --cluster old --name n1 --data-dir " + directory + "/data "
	orchestrator := "serve orchestrator --name o1 --data-dir " + directory + "/data "
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	for _, line := range []string{
		node + "--listen 0.0.0.0:0 --peers n1=127.0.0.1:0",
		node + "--listen 127.0.0.1:0 --peers n1=:0",
		node + "--listen 127.0.0.1:0 --peers n1=127.0.0.1:0 --debug-listen :0",
		orchestrator + "--listen [::]:0 --peers o1=127.0.0.1:0",
		orchestrator + "--listen 127.0.0.1:0 --peers o1=0.0.0.0:0",
		"serve bridge --name b1 --plan " + planPath,
		"bench --scenario ../../../scenarios/zorvanne-short.yaml --generators 1 --clock-error 1ms --listen 0.0.0.0:0",
	} {
		_, err := runCommand(ctx, strings.Fields(line)...)
		requireError(t, err, "without TLS")
	}

	root := filepath.Join(directory, "certs")
	_, err := runCommand(ctx, "certs", "--plan", planPath, "--dir", root)
	testsupport.RequireNoError(t, err)
	_, err = runCommand(ctx,
		strings.Fields(node+"--listen 127.0.0.1:0 --peers n1=127.0.0.1:0 --identity "+root+"/node/east/new")...)
	requireError(t, err, "the certificate is for node/east/new; expected one of [node/*/old]")
	for identity, expected := range map[string]string{
		"node/east/old": "a server's identity", "client/west/app": "no site", "operator": "not an identity",
	} {
		_, err = runCommand(ctx, "certs", "--plan", planPath, "--dir", root, identity)
		requireError(t, err, expected)
	}
}
