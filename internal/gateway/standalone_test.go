package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/snapshot"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/test/securitytest"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

func startGateway(tb testing.TB, arguments ...string) {
	tb.Helper()
	child, err := testbed.StartChild(os.Args[0], append([]string{"serve", "gateway"}, arguments...),
		filepath.Join(tb.TempDir(), "log"), func(io.Reader) {})
	testsupport.RequireNoError(tb, err)
	tb.Cleanup(func() {
		select {
		case <-child.Exited():
			tb.Error(child.DescribeExit("the gateway"))
		default:
			child.Kill()
		}
	})
}

func TestGatewayInheritsARetiredAddress(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	planPath := filepath.Join(t.TempDir(), "plan.yaml")
	testsupport.RequireNoError(t, s.testbed.Plan.Save(planPath))
	s.runSteps("seed", "move all", "promote", "retire")
	s.testbed.Select(0, testbed.RoleSource, testbed.RoleBridge).Terminate()

	addresses := s.Source.Endpoints[:2]
	startGateway(t, "--plan", planPath, "--name", "heir-1", "--listen", addresses[0])
	startGateway(t, "--name", "heir-2", "--listen", addresses[1], "--cluster", "target", "--version", "v2",
		"--endpoints", strings.Join(s.Target.Endpoints, ","))
	startGateway(t, "--plan", planPath, "--name", s.Bridges[0].Name)
	for _, address := range append(slices.Clone(addresses), s.Bridges[0].Gateway) {
		s.requireServed(address)
	}
	s.connectFromHost("127.0.0.2", addresses[:1])
	s.waitUntil(func() error {
		status, err := s.orchestrator.GetStatus(s.ctx)
		if err == nil && fmt.Sprint(status.Sites[0].EtcdHosts) != "[{127.0.0.2 clientv3 1 0 false }]" {
			err = fmt.Errorf("the hosts are %v, expected the client of the inherited address",
				status.Sites[0].EtcdHosts)
		}
		return err
	})
}

// publishNewGateway starts a gateway, and runs a plan that has no other.
func (s *site) publishNewGateway(t *testing.T) string {
	address, err := s.testbed.AddDebugAddress("new gateway")
	testsupport.RequireNoError(t, err)
	next, planPath := *s.testbed.Plan, filepath.Join(t.TempDir(), "plan.yaml")
	next.Sites = slices.Clone(next.Sites)
	next.Sites[0].Bridges = slices.Clone(s.Bridges[:1])
	next.Sites[0].Bridges[0].Gateway = address
	testsupport.RequireNoError(t, next.Save(planPath))
	startGateway(t, "--plan", planPath, "--name", s.Bridges[0].Name)
	operator := orchestrator.NewClient(&next, network.DialTCP)
	defer operator.Close()
	operator.ReplacePlan = true
	_, err = operator.RunStep(s.ctx, s.Name, core.Step{Action: core.ActionResume}, nil)
	testsupport.RequireNoError(t, err)
	return address
}

func TestRetiredNodeLearnsOfNewGatewaysAfterTheOldOnesHaveStopped(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runSteps("seed", "move all", "promote", "retire")
	s.testbed.Select(0, testbed.RoleSource)[1:].Terminate()
	s.testbed.Select(0, testbed.RoleBridge).Terminate()
	s.publishNewGateway(t)
	s.requireServed(s.Source.Endpoints[0])
}

func TestRetiredNodeWithoutQuorumFollowsNewGateways(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runSteps("seed", "move all", "promote", "retire")
	nodes := s.testbed.Select(0, testbed.RoleSource)
	nodes[1:].Terminate()
	stream := s.openRawWatch(s.Source.Endpoints[0])

	address := s.publishNewGateway(t)
	s.waitUntil(func() error {
		stored, err := os.ReadFile(filepath.Join(nodes[0].DataDirectory, "topology.json"))
		if !strings.Contains(string(stored), address) {
			return errors.Join(err, fmt.Errorf("the node has stored %s, expected gateway %s", stored, address))
		}
		return nil
	})

	s.testbed.Select(0, testbed.RoleBridge).Terminate()
	s.expectRawEvent(stream, s.putKey(s.connectEtcd([]string{address}), "key", ""))
	nodes[:1].Kill()()
	s.requireServed(s.Source.Endpoints[0])
}

func TestOldAddressesServeLibraryClientsWithTLS(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	bed := testsite.Start(t, testbed.Config{Directory: directory, TLS: true})
	monitor := testsite.StartMonitor(t, bed, securitytest.Issue(t, bed.Plan.Certs, "operator/test"))
	site := bed.Plan.Sites[0]
	for _, step := range []core.Step{
		{Action: core.ActionSeed}, {Action: core.ActionPromote}, {Action: core.ActionRetire},
	} {
		testsupport.RequireNoError(t, testbed.WaitUntil(t.Context(), waitTimeout, func(ctx context.Context) error {
			return getError(monitor.Orchestrator.RunStep(ctx, site.Name, step, nil))
		}))
	}
	bed.Select(0, testbed.RoleSource)[1:].Terminate()
	startGateway(t, "--plan", filepath.Join(directory, testbed.PlanFile), "--name", site.Bridges[0].Name, "--listen",
		site.Source.Endpoints[1],
		"--inherited-identity", certs.GetDirectory(bed.Plan.Certs, certs.GetNode(site.Name, site.Source)))

	credentials, err := client.LoadCredentials(certs.GetDirectory(bed.Plan.Certs, certs.GetDefaultClient(site.Name)))
	testsupport.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
	defer cancel()
	for _, address := range site.Source.Endpoints[:2] {
		source := client.Cluster{Name: site.Source.Name, Protocol: "v1", Endpoints: []string{address}}
		library, err := client.New(ctx, client.Config{Clusters: []client.Cluster{source}, Credentials: credentials})
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, getError(library.Do(ctx, newPut("key"))))
		library.Close()
	}

	gateway := client.Cluster{Protocol: "v1", Endpoints: []string{site.Bridges[0].Gateway}}
	library, err := client.New(ctx, client.Config{Clusters: []client.Cluster{gateway}, Credentials: credentials})
	testsupport.RequireNoError(t, err)
	defer library.Close()
	testsupport.RequireNoError(t, getError(library.Do(ctx, newPut("key"))))
}

func TestRetiredNodeServesACurrentSnapshot(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runSteps("seed", "move all", "promote", "retire")
	s.testbed.Select(0, testbed.RoleBridge)[:1].Terminate()
	etcd := s.connectEtcd(s.Source.Endpoints[:1])
	const value = "written after the retire"
	s.putKey(etcd, "key", value)

	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	stream, err := etcd.SnapshotWithVersion(ctx)
	testsupport.RequireNoError(t, err)
	defer stream.Snapshot.Close()
	contents, err := io.ReadAll(stream.Snapshot)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, getError(snapshot.NewReader(bytes.NewReader(contents), int64(len(contents)))))
	if !bytes.Contains(contents, []byte(value)) {
		t.Errorf("the snapshot of %d bytes lacks the value %q", len(contents), value)
	}
}
