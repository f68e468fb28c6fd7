//go:build external

package etcdmirror

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/harness/scenario"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/fault"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

// wholeSite has a process for each server, and takes the operator's commands.
type wholeSite struct {
	*testbed.Testbed
	t         *testing.T
	directory string
	planned   plan.Site
	monitor   *testbed.Monitor
}

func startWholeSite(t *testing.T, hasTLS, isTargetV2 bool) *wholeSite {
	s := &wholeSite{t: t, directory: t.TempDir()}
	s.Testbed = testsite.Start(t, testbed.Config{
		Directory: s.directory, GatewayCount: 1, TLS: hasTLS, Settings: plan.Settings{BakeTime: new(time.Millisecond)},
		Etcd: &testbed.EtcdPrograms{Source: *sourceBinary, Target: *targetBinary, Etcdutl: *etcdutlBinary,
			IsTargetV2: isTargetV2},
		Log: t.Logf,
	})
	s.planned = s.Plan.Sites[0]
	root := ""
	if hasTLS {
		root = filepath.Join(s.directory, testbed.CertsDirectory)
	}
	credentials, err := certs.Load(root, certs.DefaultOperator)
	testsupport.RequireNoError(t, err)
	s.monitor = testsite.StartMonitor(t, s.Testbed, credentials)
	return s
}

func (s *wholeSite) tryCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*waitTimeout)
	defer cancel()
	arguments = append(arguments, "--plan", filepath.Join(s.directory, testbed.PlanFile))
	output, err := exec.CommandContext(ctx, os.Args[0], arguments...).CombinedOutput()
	return string(output), err
}

func (s *wholeSite) runCommand(arguments ...string) string {
	s.t.Helper()
	output, err := s.tryCommand(arguments...)
	if err != nil {
		s.t.Fatalf("cutover %q: %v\n%s", arguments, err, output)
	}
	return output
}

func (s *wholeSite) passesPreflight() bool {
	_, err := s.tryCommand("preflight")
	return err == nil
}

type statusReport struct {
	Sites                []core.SiteStatus
	ExpiringCertificates []string `json:"expiring_certificates"`
}

func (s *wholeSite) readStatus() (report statusReport) {
	s.t.Helper()
	testsupport.RequireNoError(s.t, json.Unmarshal([]byte(s.runCommand("status", "--json")), &report))
	return report
}

func (s *wholeSite) connectClient(endpoints []string) *clientv3.Client {
	config, err := s.planned.Source.TLS.LoadClientConfig()
	testsupport.RequireNoError(s.t, err)
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: config, Logger: zap.NewNop()})
	testsupport.RequireNoError(s.t, err)
	s.t.Cleanup(func() { client.Close() })
	return client
}

func (s *wholeSite) openSite() etcd.Site {
	connections, err := etcd.OpenSite(s.planned, network.DialTCP)
	testsupport.RequireNoError(s.t, err)
	s.t.Cleanup(connections.Close)
	return connections.Site
}

// newEpochReader returns a function that reads the epoch of side.
func (s *wholeSite) newEpochReader(side protocol.Side) func() protocol.Epoch {
	site := s.openSite()
	return func() protocol.Epoch {
		var state protocol.State
		testsupport.WaitUntil(s.t, waitTimeout, "the cluster answers", func() bool {
			var err error
			state, err = site.ReadState(s.t.Context(), side, 0)
			return err == nil
		})
		return state.Epoch
	}
}

// A deposed leader takes the epoch of the retire for one that its log has lost, and raises the orchestrator generation.
func TestRetireFinishesAfterADeposedLeaderRaisesTheGeneration(t *testing.T) {
	s := startWholeSite(t, false, false)
	readEpoch := s.newEpochReader(protocol.Target)
	s.runCommand("run")
	// The cleanup waits for the end of a lease whose anchor is gone, so it lasts until the test revokes that.
	direct := s.connectClient(s.planned.Target.Endpoints)
	lease, err := s.connectClient(s.planned.ListGateways()).Grant(t.Context(), 60)
	testsupport.RequireNoError(t, err)
	_, err = direct.Delete(t.Context(), protocol.ReservedStart+"lease/", clientv3.WithPrefix())
	testsupport.RequireNoError(t, err)

	deposed := s.ResolveTarget(t.Context(), s.monitor, scenario.TargetOrchestrator, rand.New(rand.NewPCG(1, 0)))
	deposed.Partition(fault.ClassPeer)
	time.Sleep(30 * time.Millisecond) // The process reads that command before its pause.
	resume := deposed.Pause()
	retired := make(chan error, 1)
	go func() {
		output, err := s.tryCommand("retire", "--yes")
		t.Log(output)
		retired <- err
	}()
	testsupport.WaitUntil(t, waitTimeout, "the next leader begins the cleanup", func() bool {
		epoch := readEpoch()
		return epoch.DecidedMode == replication.ModeStandalone && epoch.FencedTerm != 0
	})
	generation := readEpoch().Generation
	resume()
	for deadline := time.Now().Add(3 * time.Second); readEpoch().Generation == generation; time.Sleep(tickInterval) {
		if time.Now().After(deadline) {
			t.Log("the deposed leader has stepped down before its first poll, so the test sends its command")
			director := etcd.Director{Site: s.openSite()}
			testsupport.RequireNoError(t, director.AcceptGeneration(t.Context(), protocol.Target, generation+1))
		}
	}
	_, err = direct.Revoke(t.Context(), lease.ID)
	testsupport.RequireNoError(t, err)

	testsupport.RequireNoError(t, <-retired)
	if epoch := readEpoch(); epoch.MayHaveAnchors {
		t.Errorf("the retire has ended in the epoch %+v, expected no anchors", epoch)
	}
}

func TestRetiredSourceRefusesWritesAndRaisesNoAlert(t *testing.T) {
	s := startWholeSite(t, false, false)
	gateway, source := s.connectClient(s.planned.ListGateways()), s.connectClient(s.planned.Source.Endpoints)
	s.runCommand("run")
	lease, err := gateway.Grant(t.Context(), 5)
	testsupport.RequireNoError(t, err)
	written, err := gateway.Put(t.Context(), "key", "value", clientv3.WithLease(lease.ID))
	testsupport.RequireNoError(t, err)
	s.runCommand("retire", "--yes")
	s.Select(0, testbed.RoleBridge).Kill()

	if _, err := source.Put(t.Context(), "key", "other"); !errors.Is(err, rpctypes.ErrCorrupt) {
		t.Errorf("a write to the retired source returned %v, expected %v", err, rpctypes.ErrCorrupt)
	}
	time.Sleep(7 * time.Second) // The lease is overdue on the source, which then compacts as etcd may by itself.
	response, err := source.Get(t.Context(), "key")
	testsupport.RequireNoError(t, err)
	_, _ = source.Compact(t.Context(), max(response.Header.Revision, written.Header.Revision))
	if alerts := s.readStatus().Sites[0].Alerts; len(alerts) > 0 {
		t.Errorf("the status has the alerts %+v, expected none", alerts)
	}
}

func TestRetireFreezesASourceThatIsElectingALeader(t *testing.T) {
	s := startWholeSite(t, false, false)
	s.runCommand("run")
	s.ResolveTarget(t.Context(), s.monitor, scenario.TargetOldLeader, rand.New(rand.NewPCG(1, 0))).Kill()
	if output := s.runCommand("retire", "--yes"); !strings.Contains(output, "refuses writes") {
		t.Fatalf("the retire printed %q, expected it to say that the source refuses writes", output)
	}
	_, err := s.connectClient(s.planned.Source.Endpoints).Put(t.Context(), "late", "value")
	if !errors.Is(err, rpctypes.ErrCorrupt) {
		t.Errorf("a write to the retired source returned %v, expected %v", err, rpctypes.ErrCorrupt)
	}
}

func TestRepeatedRetireReportsAWriteToASourceThatWasDown(t *testing.T) {
	s := startWholeSite(t, false, false)
	s.runCommand("run")
	restart := s.Select(0, testbed.RoleSource).Kill()
	testsupport.WaitUntil(t, waitTimeout, "the source is detached", func() bool {
		return s.readStatus().Sites[0].Mode == "async"
	})
	output := s.runCommand("retire", "--yes", "--abandon-source")
	if !strings.Contains(output, "could not be checked") {
		t.Errorf("the retire printed %q, expected it to say that the source was not checked", output)
	}
	restart()
	_, err := s.connectClient(s.planned.Source.Endpoints).Put(t.Context(), "late", "value")
	testsupport.RequireNoError(t, err)
	testsupport.WaitUntil(t, waitTimeout, "the retire names the key", func() bool {
		return strings.Contains(s.runCommand("retire", "--yes"), `"late"`)
	})
	_, err = s.connectClient(s.planned.Source.Endpoints).Put(t.Context(), "later", "value")
	if !errors.Is(err, rpctypes.ErrCorrupt) {
		t.Errorf("a write to the retired source returned %v, expected %v", err, rpctypes.ErrCorrupt)
	}
}

func TestSingleStatusShowsAStalledMirror(t *testing.T) {
	const stallDuration = 4 * time.Second
	s := startWholeSite(t, false, false)
	s.runCommand("seed")
	s.Select(0, testbed.RoleBridge).Kill()
	_, err := s.connectClient(s.planned.ListGateways()).Put(t.Context(), "key", "value")
	testsupport.RequireNoError(t, err)
	time.Sleep(stallDuration)
	if status := s.readStatus().Sites[0]; status.MinLag < stallDuration/2 || strings.Contains(status.Next, "promote") {
		t.Errorf("after a stall of %v the status has the lag %v, and advises %q", stallDuration, status.MinLag,
			status.Next)
	}
}

// Only the operator's identity may freeze a v2 cluster.
func TestV2TargetIsSeededAgainWithTLS(t *testing.T) {
	s := startWholeSite(t, true, true)
	s.runCommand("seed")
	s.runCommand("cancel")
	s.runCommand("run")
}

func TestRenewedCertificatesNeedNoRestart(t *testing.T) {
	const lifetime = 20 * time.Second
	s := startWholeSite(t, true, false)
	authority, err := certs.OpenAuthority(filepath.Join(s.directory, testbed.CertsDirectory))
	testsupport.RequireNoError(t, err)
	// These are in the files of tls, peer_tls and gateway_tls.
	identities := []security.Identity{certs.GetDefaultClient(s.planned.Name),
		certs.GetNode(s.planned.Name, s.planned.Target), certs.GetGateway(s.planned.Name, s.planned.Gateways[0].Name)}
	issueAll := func(lifetime time.Duration) {
		for _, identity := range identities {
			_, err := authority.Issue(certs.Request{Identity: identity, Lifetime: lifetime, ForcesRenewal: true})
			testsupport.RequireNoError(t, err)
		}
	}
	issueAll(lifetime)
	expiry := time.Now().Add(lifetime)
	s.Select(0, testbed.RoleBridge, testbed.RoleGateway, testbed.RoleOrchestrator).Kill()()
	testsupport.WaitUntil(t, waitTimeout, "the restarted processes serve", s.passesPreflight)
	s.runCommand("seed")
	warnings, preflight := s.readStatus().ExpiringCertificates, s.runCommand("preflight")
	for _, name := range []string{s.planned.Source.TLS.Cert, s.planned.Target.PeerTLS.Cert, s.planned.GatewayTLS.Cert,
		s.planned.Gateways[0].Address} {
		isNamed := func(text string) bool { return strings.Contains(text, name+" expires") }
		if !slices.ContainsFunc(warnings, isNamed) || !isNamed(preflight) {
			t.Errorf("no warning names %s; status has %q, and preflight:\n%s", name, warnings, preflight)
		}
	}

	issueAll(0)
	time.Sleep(time.Until(expiry))
	s.Select(0, testbed.RoleSource, testbed.RoleTarget).Kill()() // Every connection needs another handshake.
	testsupport.WaitUntil(t, waitTimeout, "the processes reach the members again", s.passesPreflight)
	s.runCommand("promote")
	if warnings := s.readStatus().ExpiringCertificates; len(warnings) > 0 {
		t.Errorf("the status has the warnings %q after the renewal", warnings)
	}
}
