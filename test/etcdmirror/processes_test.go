//go:build external

package etcdmirror

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// The defaults are what .ci/install-tools builds.
var (
	sourceBinary  = flag.String("source-etcd", "../../bin/etcd", "the source's etcd")
	targetBinary  = flag.String("target-etcd", "../../bin/etcd", "the target's etcd")
	etcdutlBinary = flag.String("etcdutl", "../../bin/etcdutl", "the etcdutl of the target's version")
)

const waitTimeout = 30 * time.Second

// realCluster is a cluster of etcd processes. Each has a loopback address of its own, so the ports are fixed.
type realCluster struct {
	tb                testing.TB
	binary, directory string
	hosts, addresses  []string
	children          []*testbed.Child
	// nodeFlags are for the nodes of a v2 cluster.
	nodeFlags []string
	// direct bypasses the code under test.
	direct *clientv3.Client
}

func newRealCluster(tb testing.TB, binary string, memberCount int) *realCluster {
	c := &realCluster{tb: tb, binary: binary, directory: tb.TempDir()}
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	for index := range memberCount {
		c.hosts = append(c.hosts, fmt.Sprint(subnet, index+1))
		c.addresses = append(c.addresses, c.hosts[index]+":2479")
	}
	return c
}

// listMemberFlags returns the flags that etcd and etcdutl share.
func (c *realCluster) listMemberFlags(host string) []string {
	var peers []string
	for _, peer := range c.hosts {
		peers = append(peers, peer+"=http://"+peer+":2480")
	}
	return []string{"--name", host, "--data-dir", filepath.Join(c.directory, host),
		"--initial-cluster", strings.Join(peers, ","), "--initial-advertise-peer-urls", "http://" + host + ":2480"}
}

func (c *realCluster) startMember(index int, flags ...string) *testbed.Child {
	host := c.hosts[index]
	arguments := append(c.listMemberFlags(host), "--listen-peer-urls", "http://"+host+":2480",
		"--listen-client-urls", "http://"+c.addresses[index], "--advertise-client-urls", "http://"+c.addresses[index])
	child, err := testbed.StartChild(c.binary, append(arguments, flags...), filepath.Join(c.directory, host+".log"),
		func(output io.Reader) { _, _ = io.Copy(io.Discard, output) })
	testsupport.RequireNoError(c.tb, err)
	c.tb.Cleanup(child.Kill)
	return child
}

func (c *realCluster) start(flags ...string) {
	for index := range c.hosts {
		c.children = append(c.children, c.startMember(index, flags...))
	}
	client := c.newClient()
	testsupport.WaitUntil(c.tb, waitTimeout, "etcd answers", func() bool {
		_, err := client.Txn(c.tb.Context(), protocol.NewStateRequest(0))
		return err == nil
	})
	var err error
	c.direct, err = clientv3.New(clientv3.Config{Endpoints: c.addresses, Logger: zap.NewNop()})
	testsupport.RequireNoError(c.tb, err)
	c.tb.Cleanup(func() { c.direct.Close() })
}

func (c *realCluster) newClient() *etcd.Client {
	client, err := etcd.NewClient(c.addresses, insecure.NewCredentials())
	testsupport.RequireNoError(c.tb, err)
	c.tb.Cleanup(client.Close)
	return client
}

func (c *realCluster) findLeader() int {
	for index, address := range c.addresses {
		status, err := c.direct.Status(c.tb.Context(), address)
		testsupport.RequireNoError(c.tb, err)
		if status.Leader == status.Header.MemberId {
			return index
		}
	}
	c.tb.Fatal("the cluster has no leader")
	return 0
}

func (c *realCluster) killLeader() { c.children[c.findLeader()].Kill() }

// restoreSnapshots starts the members from the snapshots at paths, which it takes in turn.
func (c *realCluster) restoreSnapshots(paths ...string) {
	if c.binary == v2Binary {
		c.importSnapshot(paths[0])
		return
	}
	for index, host := range c.hosts {
		arguments := append([]string{"snapshot", "restore", paths[index%len(paths)]}, c.listMemberFlags(host)...)
		if output, err := exec.CommandContext(c.tb.Context(), *etcdutlBinary,
			arguments...).CombinedOutput(); err != nil {
			c.tb.Fatalf("etcdutl %q: %v\n%s", arguments, err, output)
		}
	}
	c.start()
}

// realSite is two real clusters, with a gateway and an orchestrator in the test's process.
type realSite struct {
	tb       testing.TB
	clusters [2]*realCluster
	gateway  *etcd.Gateway
	director *etcd.Director
	// configuration is the latest that was decided.
	configuration replication.Configuration
	// bridgeErrors receives the bridges' errors, unless it is full.
	bridgeErrors chan error
}

func (s *realSite) getPrimary() protocol.Side {
	return protocol.Side(slices.Index(clusterNames[:], s.configuration.Primary))
}

// runTransition decides and executes a transition to the given primary and mode.
func (s *realSite) runTransition(kind replication.TransitionKind, primary protocol.Side, mode replication.Mode) {
	s.tb.Helper()
	executor, from := s.getPrimary(), s.configuration.Epoch
	if kind == replication.ForcedRollback {
		executor = primary
	}
	s.configuration = replication.Configuration{Epoch: from + 1, Primary: clusterNames[primary], Mode: mode}
	s.runCommand(executor,
		replication.Command{Transition: &replication.Transition{Kind: kind, From: from, To: s.configuration}})
	testsupport.WaitUntil(s.tb, waitTimeout, "the primary applies the "+kind.String(),
		func() bool { return s.readState(primary).IsPrimary() })
	s.runCommand(primary, replication.Command{Prepare: &replication.PrepareCommand{Epoch: s.configuration.Epoch}})
}

func (s *realSite) handOver() {
	s.tb.Helper()
	if s.getPrimary() == protocol.Source {
		s.runTransition(replication.Promote, protocol.Target, replication.ModeSync)
	} else {
		s.runTransition(replication.Rollback, protocol.Source, replication.ModeAsync)
	}
}

func (s *realSite) runCommand(side protocol.Side, command replication.Command) {
	s.tb.Helper()
	s.runStep("execute a command", func(ctx context.Context) error { return s.director.Execute(ctx, side, &command) })
}

// startRealSite starts the source only.
func startRealSite(tb testing.TB, memberCount int) *realSite {
	return startSource(newRealCluster(tb, *sourceBinary, memberCount), newRealCluster(tb, *targetBinary, memberCount))
}

func startSource(source, target *realCluster) *realSite {
	tb := source.tb
	s := &realSite{tb: tb, configuration: replication.Configuration{Epoch: 1, Primary: clusterNames[protocol.Source]},
		bridgeErrors: make(chan error, 100)}
	s.clusters = [2]*realCluster{source, target}
	s.clusters[protocol.Source].start()
	s.director, s.gateway = &etcd.Director{Site: s.connect().Site}, &etcd.Gateway{Site: s.connect().Site}
	s.createIdentity()
	s.runTransition(replication.Attach, protocol.Source, replication.ModeAsync)
	// A seed anchors the leases.
	s.runCommand(protocol.Source, replication.Command{CloseLink: s.openSeed().Link.SeedID})
	s.startTasks(len(sides), func(ctx context.Context, index int) { s.gateway.PollEpoch(ctx, sides[index]) })
	return s
}

func (s *realSite) createIdentity() {
	testsupport.RequireNoError(s.tb, testbed.InitializeEtcdSource(s.tb.Context(), s.describe()))
}

func (c *realCluster) describe(name kv.ClusterName) plan.Cluster {
	planned := plan.Cluster{Name: name, Version: codec.Etcd, Endpoints: c.addresses}
	for _, host := range c.hosts {
		planned.Peers = append(planned.Peers, host+":2480")
	}
	return planned
}

func (s *realSite) describe() plan.Site {
	site := plan.Site{Migration: migrationID,
		Source: s.clusters[0].describe(clusterNames[0]), Target: s.clusters[1].describe(clusterNames[1])}
	if s.clusters[protocol.Target].binary == v2Binary {
		site.Target.Version, site.Target.Peers = codec.V2, nil
	}
	return site
}

func (s *realSite) connect() *etcd.Connections {
	connections, err := etcd.OpenSite(s.describe(), network.DialTCP)
	testsupport.RequireNoError(s.tb, err)
	s.tb.Cleanup(connections.Close)
	return connections
}

// startTasks runs count goroutines until stop is called or the test ends.
func (s *realSite) startTasks(count int, task func(ctx context.Context, index int)) (stop func()) {
	ctx, cancel := context.WithCancel(s.tb.Context())
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { task(ctx, index) })
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	s.tb.Cleanup(stop)
	return stop
}

func (s *realSite) startBridge() (stop func()) {
	connections := s.connect()
	bridge := &etcd.Bridge{Site: connections.Site, ReportError: func(_ protocol.Side, err error) {
		select {
		case s.bridgeErrors <- err:
		default:
		}
	}}
	for _, side := range sides {
		transport, err := connections.NewTransport(side)
		testsupport.RequireNoError(s.tb, err)
		bridge.Transports[side] = transport
	}
	tasks := []func(context.Context, protocol.Side){bridge.Mirror, bridge.MaintainLeases}
	return s.startTasks(4, func(ctx context.Context, index int) { tasks[index/2](ctx, sides[index%2]) })
}

// runStep repeats step until it succeeds, as the orchestrator would. A call to a killed member fails once.
func (s *realSite) runStep(name string, step func(context.Context) error) {
	s.tb.Helper()
	ctx, cancel := context.WithTimeout(s.tb.Context(), waitTimeout)
	defer cancel()
	for attemptCount := 1; ; attemptCount++ {
		err := step(ctx)
		if err == nil {
			return
		}
		if attemptCount == 3 {
			s.tb.Fatalf("%s: %v", name, err)
		}
		s.tb.Logf("%s: %v", name, err)
	}
}

func (s *realSite) openSeed() *replication.SeedCommand {
	link := replication.Link{SeedID: s.readState(protocol.Source).Epoch.Seed + 1, Keyspace: 1}
	seed := &replication.SeedCommand{Configuration: s.configuration, Link: link}
	s.runCommand(protocol.Source, replication.Command{OpenLink: seed})
	return seed
}

func (s *realSite) saveSnapshot() (path string, revision int64) {
	path = filepath.Join(s.tb.TempDir(), "snapshot.db")
	saved, err := s.connect().SaveSnapshot(s.tb.Context(), path,
		etcd.SnapshotOptions{Destroyed: clusterNames[protocol.Target], AcceptsOlderStandby: true})
	testsupport.RequireNoError(s.tb, err)
	return path, int64(saved.Revision)
}

// seedTarget returns the snapshot's revision.
func (s *realSite) seedTarget() int64 {
	seed := s.openSeed()
	path, revision := s.saveSnapshot()
	s.clusters[protocol.Target].restoreSnapshots(path)
	s.runCommand(protocol.Source, replication.Command{CompleteSeed: seed})
	return revision
}

func (s *realSite) readState(side protocol.Side) (state protocol.State) {
	s.runStep("read the state", func(ctx context.Context) (err error) {
		state, err = s.director.ReadState(ctx, side, 0)
		return err
	})
	return state
}

// waitForMirror returns the primary's current revision once the standby holds it.
func (s *realSite) waitForMirror() int64 {
	s.tb.Helper()
	primary := s.getPrimary()
	state := s.readState(primary)
	head := state.Revision
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(10 * time.Millisecond) {
		position, err := s.readState(primary.GetOther()).CheckStandby(state.Epoch)
		testsupport.RequireNoError(s.tb, err)
		if position >= head {
			return head
		}
		if time.Now().After(deadline) {
			s.tb.Fatalf("the standby is at revision %d of %d; the bridges reported %v", position, head,
				s.takeBridgeErrors())
		}
	}
}

func (s *realSite) takeBridgeErrors() (errs []error) {
	for range len(s.bridgeErrors) {
		errs = append(errs, <-s.bridgeErrors)
	}
	return errs
}
