package discovery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cli"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/orchestrator"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	waitTimeout = time.Minute
	groupName   = "billing"
	// aliasHost replaces 127.0.0.1 in the addresses of an application whose dialer resolves it.
	aliasHost = "alias.test"
)

func TestMain(m *testing.M) { testsupport.RunTestsOrCommand(m, cli.Main) }

type site struct {
	*testbed.Testbed
	t            *testing.T
	directory    string
	applications []*application
}

// application writes one key in a loop, watches it, and holds a lease.
type application struct {
	*client.Client
	name         string
	usesGateways bool
	lease        *client.Lease
}

func TestApplicationsFollowTwoMigrationsWithoutARestart(t *testing.T) {
	s := &site{t: t, directory: t.TempDir()}
	s.Testbed = testsite.Start(t, testbed.Config{
		Directory: s.directory, GatewayCount: 2, TLS: true, DefersTarget: true,
		Groups: []string{groupName}, Settings: plan.Settings{BakeTime: new(time.Millisecond)},
	})

	planned := s.Plan.Sites[0]
	source := client.Cluster{Protocol: "v1", Endpoints: planned.Source.Endpoints, Name: planned.Source.Name}
	alias := client.Cluster{
		Protocol: "v1", Endpoints: []string{strings.Replace(source.Endpoints[0], "127.0.0.1", aliasHost, 1)},
	}
	s.startApplication("direct", client.Config{Clusters: []client.Cluster{source}, Direct: true})
	s.startApplication("alias", client.Config{Clusters: []client.Cluster{alias}, Direct: true, Dial: dialAlias})
	s.startApplication("source", client.Config{Clusters: []client.Cluster{source}})
	s.startApplication("gateway", client.Config{Gateways: planned.ListDedicatedGateways()[:1]})

	s.StartDeferred()
	s.runStep(core.ActionResume)
	s.requireApplications(planned.Source.Name)
	s.runStep(core.ActionRun)
	s.runStep(core.ActionRetire)
	s.requireApplications(planned.Target.Name)
	// The retired nodes forward it, and give it the topology.
	s.startApplication("late", client.Config{Clusters: []client.Cluster{source}, Direct: true})
	s.requireApplications(planned.Target.Name)
	s.Select(0, testbed.RoleSource, testbed.RoleBridge).Kill()

	s.startNextTarget()
	s.runStep(core.ActionRun)
	s.runStep(core.ActionRetire)
	s.Select(0, testbed.RoleTarget).Kill()
	s.requireApplications("third")
	// Its configuration names only this gateway, whose plan has neither running cluster.
	s.startApplication("last", client.Config{Gateways: planned.ListDedicatedGateways()[1:]})
	s.Select(0, testbed.RoleGateway)[:1].Kill()
	s.requireApplications("third")

	s.Plan.Sites[0].EtcdGroups = []plan.EtcdGroup{{Group: "tools", Networks: []string{"127.2.0.0/24"}}}
	s.runStep(core.ActionResume)
	s.requireGatewayPool(planned.ListDedicatedGateways()[1], "tools")
}

// requireGatewayPool waits until the gateway at address has connected its pool for the stock clients of group.
func (s *site) requireGatewayPool(address, group string) {
	s.t.Helper()
	credentials, err := certs.Load(s.getCertsRoot(), certs.DefaultOperator)
	testsupport.RequireNoError(s.t, err)
	gateway := cluster.New(cluster.Address{Format: codec.V1, Endpoints: []string{address}},
		certs.NewDialer(credentials, network.DialTCP, s.Plan))
	var poller sync.WaitGroup
	s.t.Cleanup(poller.Wait)
	poller.Go(func() { gateway.Run(s.t.Context()) })
	hasGroup := func(pool replication.GroupClients) bool { return pool.Group == group }
	s.waitUntil(func(context.Context) error {
		for _, status := range gateway.GetView().GetRecent() {
			if slices.ContainsFunc(status.Groups, hasGroup) {
				return nil
			}
		}
		return fmt.Errorf("gateway %s has no pool for group %q", address, group)
	})
}

func dialAlias(ctx context.Context, address string) (net.Conn, error) {
	return network.DialTCP(ctx, strings.Replace(address, aliasHost, "127.0.0.1", 1))
}

func (s *site) getCertsRoot() string { return filepath.Join(s.directory, testbed.CertsDirectory) }

func (s *site) startApplication(name string, config client.Config) {
	t := s.t
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	startContext, cancelStart := context.WithTimeout(ctx, waitTimeout)
	defer cancelStart()
	credentials, err := client.LoadCredentials(certs.GetDirectory(s.getCertsRoot(),
		certs.GetDefaultClient(s.Plan.Sites[0].Name)))
	testsupport.RequireNoError(t, err)
	config.Group, config.Credentials = groupName, credentials
	a := &application{name: name, usesGateways: !config.Direct}
	a.Client, err = client.New(startContext, config)
	testsupport.RequireNoError(t, err)
	t.Cleanup(a.Close)
	a.lease, err = a.Grant(startContext, 10*time.Second)
	testsupport.RequireNoError(t, err)
	watch, err := a.Watch(ctx, kv.SingleKey(name), client.WatchOptions{})
	testsupport.RequireNoError(t, err)
	s.applications = append(s.applications, a)
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for version := int64(1); ctx.Err() == nil; version++ {
			if err := a.writeAndWatch(ctx, watch, version); err != nil && ctx.Err() == nil {
				t.Errorf("application %s: %v", name, err)
				return
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
}

func (a *application) writeAndWatch(ctx context.Context, watch *client.Watch, version int64) error {
	revision, err := a.Put(ctx, a.name, nil)
	if err != nil {
		return err
	}
	events, err := watch.Next(ctx)
	if err == nil && (len(events) != 1 || events[0].KV.ModRevision != revision || events[0].KV.Version != version) {
		err = fmt.Errorf("the watch delivered %+v, expected version %d at revision %d", events, version, revision)
	}
	return err
}

// requireApplications waits until each is served by cluster, on its path, and has its lease.
func (s *site) requireApplications(cluster kv.ClusterName) {
	s.t.Helper()
	for _, a := range s.applications {
		s.waitUntil(func(ctx context.Context) error {
			_, err := a.Put(ctx, "probe", nil)
			if status := a.GetStatus(); status.Cluster != cluster || (status.Gateway != "") != a.usesGateways {
				return fmt.Errorf("application %s has status %+v, expected cluster %s", a.name, status, cluster)
			}
			return errors.Join(err, a.lease.Err())
		})
	}
}

func (s *site) waitUntil(check func(context.Context) error) {
	s.t.Helper()
	if err := testbed.WaitUntil(s.t.Context(), waitTimeout, check); err != nil {
		s.t.Fatal(err)
	}
}

// runStep repeats the step, since a slow machine may fail a gate.
func (s *site) runStep(action core.Action) {
	s.t.Helper()
	credentials, err := certs.Load(s.getCertsRoot(), certs.DefaultOperator)
	testsupport.RequireNoError(s.t, err)
	api := orchestrator.NewClient(s.Plan, certs.NewDialer(credentials, network.DialTCP, s.Plan))
	defer api.Close()
	s.waitUntil(func(context.Context) error {
		ctx, cancel := context.WithTimeout(s.t.Context(), waitTimeout)
		defer cancel()
		_, err := api.RunStep(ctx, s.Plan.Sites[0].Name, core.Step{Action: action}, nil)
		s.t.Logf("%s: %v", action, err)
		return err
	})
}

// startNextTarget starts a cluster of three nodes and a bridge, and makes the plan lead from the target to them.
// The gateways keep running with the first plan.
func (s *site) startNextTarget() {
	var addresses []string
	for index := range 8 {
		address, err := s.AddDebugAddress(fmt.Sprint("third-", index))
		testsupport.RequireNoError(s.t, err)
		addresses = append(addresses, address)
	}
	planned, planPath := &s.Plan.Sites[0], filepath.Join(s.directory, "next-plan.yaml")
	planned.Source, planned.Target = planned.Target,
		plan.Cluster{Name: "third", Version: codec.V2, Endpoints: addresses[:3]}
	planned.Bridges = []plan.Bridge{{Name: "next-bridge", SourceRelay: addresses[6], TargetRelay: addresses[7]}}
	testsupport.RequireNoError(s.t, errors.Join(s.Plan.Save(planPath), certs.IssuePlan(s.getCertsRoot(), s.Plan)))
	peers := fmt.Sprintf("n0=%s,n1=%s,n2=%s", addresses[3], addresses[4], addresses[5])
	for index, address := range planned.Target.Endpoints {
		name := fmt.Sprint("n", index)
		s.startServer(name, "node", "--version", "v2", "--cluster", "third", "--listen", address, "--peers", peers,
			"--data-dir", filepath.Join(s.directory, name),
			"--identity", certs.GetDirectory(s.getCertsRoot(), certs.GetNode(planned.Name, planned.Target)))
	}
	s.startServer("next-bridge", "bridge", "--plan", planPath)
}

func (s *site) startServer(name string, arguments ...string) {
	arguments = slices.Concat([]string{"serve"}, arguments, []string{"--name", name})
	child, err := testbed.StartChild(os.Args[0], arguments, filepath.Join(s.directory, name+".log"),
		func(output io.Reader) {
			_, _ = io.Copy(io.Discard, output)
		})
	testsupport.RequireNoError(s.t, err)
	s.t.Cleanup(child.Kill)
}
