//go:build faults

package upgrade_test

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

// The client ports of the fixture's migration from etcd. A peer port follows each of the first three.
const (
	etcdOrchestratorPort = 7300
	etcdSourcePort       = 7310
	etcdTargetPort       = 7320
	etcdGatewayPort      = 7330
)

// etcdSite is the migration from etcd that v0.3.0 left in sync mode.
type etcdSite struct {
	site
	fixture string
	// arguments has those of "cutover serve" for each of servers.
	arguments [][]string
	servers   []server
}

func startEtcdSite(t *testing.T, binary string) *etcdSite {
	reserveHost(t, fixtureHost)
	fixture := extractFixture(t, fourthRelease, "etcd-migration")
	s := &etcdSite{site: site{planPath: filepath.Join(fixture, "plan.yaml")}, fixture: fixture}
	for name, port := range map[string]int{"source-1": etcdSourcePort, "target-1": etcdTargetPort} {
		clientURL := "http://" + formatAddress(fixtureHost, port)
		member, err := testbed.StartChild(testsite.FindTool(t, "etcd"), []string{
			"--name", name, "--data-dir", filepath.Join(fixture, name+".etcd"), "--listen-client-urls", clientURL,
			"--advertise-client-urls", clientURL, "--listen-peer-urls", "http://" + formatAddress(fixtureHost, port+1),
		}, filepath.Join(fixture, name+".log"), func(output io.Reader) { _, _ = io.Copy(io.Discard, output) })
		testsupport.RequireNoError(t, err)
		t.Cleanup(member.Kill)
		_, err = connectEtcd(t, port).Get(t.Context(), "key")
		testsupport.RequireNoError(t, err)
	}
	for index := range 2 {
		for _, role := range []string{"gateway", "bridge"} {
			s.arguments = append(s.arguments,
				[]string{role, "--plan", s.planPath, "--name", fmt.Sprintf("%s-%d", role, index+1)})
		}
	}
	s.arguments = append(s.arguments, []string{
		"orchestrator", "--name", "o1", "--data-dir", filepath.Join(fixture, "orchestrator"),
		"--listen", formatAddress(fixtureHost, etcdOrchestratorPort),
		"--peers", "o1=" + formatAddress(fixtureHost, etcdOrchestratorPort+1),
	})
	for _, arguments := range s.arguments {
		s.servers = append(s.servers, startBinary(t, binary, arguments...))
	}
	return s
}

func connectEtcd(t *testing.T, ports ...int) *clientv3.Client {
	config := clientv3.Config{Logger: zap.NewNop()}
	for _, port := range ports {
		config.Endpoints = append(config.Endpoints, formatAddress(fixtureHost, port))
	}
	etcd, err := clientv3.New(config)
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { etcd.Close() })
	return etcd
}

// listPairs describes the keys with prefix, and requires that each one's lease is alive.
func listPairs(t *testing.T, etcd *clientv3.Client, prefix string) []string {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	response, err := etcd.Get(ctx, prefix, clientv3.WithPrefix())
	testsupport.RequireNoError(t, err)
	for _, pair := range response.Kvs {
		if pair.Lease != 0 {
			_, err := etcd.KeepAliveOnce(ctx, clientv3.LeaseID(pair.Lease))
			testsupport.RequireNoError(t, err)
		}
	}
	return formatPairs(response.Kvs)
}

func formatPairs(pairs []*mvccpb.KeyValue) (texts []string) {
	for _, pair := range pairs {
		texts = append(texts, fmt.Sprintf("%s=%s at %d, lease %d", pair.Key, pair.Value, pair.ModRevision, pair.Lease))
	}
	return texts
}

// finish rolls back, promotes and retires, and then requires the fixture's keys and leases on the target.
func (s *etcdSite) finish(t *testing.T) {
	expected := formatPairs(readJSON[struct{ Kvs []*mvccpb.KeyValue }](t, filepath.Join(s.fixture, "keys.json")).Kvs)
	requireEqual(t, "the fixture's key count", 2, len(expected))
	for _, step := range [][]string{{"rollback", "all"}, {"promote"}, {"retire", "--yes"}} {
		requireEqual(t, "the gateway's keys", expected, listPairs(t, connectEtcd(t, etcdGatewayPort), "/"))
		s.runStep(t, step...)
	}
	requireEqual(t, "the target's keys", expected, listPairs(t, connectEtcd(t, etcdTargetPort), "/"))
}

func (s *etcdSite) upgradeServer(t *testing.T, index int) {
	s.servers[index].SendSignal(syscall.SIGTERM)
	<-s.servers[index].Exited()
	s.servers[index] = startBinary(t, getOwnBinary(t), s.arguments[index]...)
	for _, port := range []int{etcdGatewayPort, etcdGatewayPort + 1} {
		listPairs(t, connectEtcd(t, port), "/")
	}
}

func TestRetireAfterAnUpgradeFromEtcdRevivesNoLease(t *testing.T) {
	s := startEtcdSite(t, buildPreviousRelease(t, releaseV030))
	etcd := connectEtcd(t, etcdGatewayPort)
	ctx, cancel := context.WithTimeout(t.Context(), 5*waitTimeout)
	defer cancel()
	lease, err := etcd.Grant(ctx, 3600)
	testsupport.RequireNoError(t, err)
	for index := range s.servers {
		s.upgradeServer(t, index)
	}
	s.runStep(t, "rollback", "all")
	// The standby keeps its copy for the rest of the TTL.
	_, err = etcd.Revoke(ctx, lease.ID)
	testsupport.RequireNoError(t, err)
	s.runStep(t, "promote")
	s.runStep(t, "retire", "--yes")
	response, err := connectEtcd(t, etcdTargetPort).TimeToLive(ctx, lease.ID)
	testsupport.RequireNoError(t, err)
	requireEqual(t, "the TTL of the revoked lease", int64(-1), response.TTL)
}

func TestReleasedMigrationFromEtcdFinishes(t *testing.T) { startEtcdSite(t, getOwnBinary(t)).finish(t) }

func TestRollingUpgradeDuringAMigrationFromEtcd(t *testing.T) {
	s := startEtcdSite(t, buildPreviousRelease(t, releaseV030))
	etcd := connectEtcd(t, etcdGatewayPort, etcdGatewayPort+1)
	ctx, cancel := context.WithTimeout(t.Context(), 5*waitTimeout)
	defer cancel()
	lease, err := etcd.Grant(ctx, 20)
	testsupport.RequireNoError(t, err)
	_, err = etcd.KeepAlive(ctx, lease.ID)
	testsupport.RequireNoError(t, err)
	// written belongs to the writer until it has ended.
	var written []*mvccpb.KeyValue
	var writer sync.WaitGroup
	stop, writeSignal := make(chan struct{}), make(chan struct{})
	stopWriter := sync.OnceFunc(func() { close(stop); writer.Wait() })
	defer stopWriter()
	writer.Go(func() {
		defer close(writeSignal)
		for index := 0; ; index++ {
			key := fmt.Sprintf("load/%06d", index)
			response, err := etcd.Put(ctx, key, key, clientv3.WithLease(lease.ID))
			if err != nil {
				t.Errorf("put %s: %v", key, err)
				return
			}
			written = append(written, &mvccpb.KeyValue{
				Key: []byte(key), Value: []byte(key), ModRevision: response.Header.Revision, Lease: int64(lease.ID),
			})
			select {
			case <-stop:
				return
			case writeSignal <- struct{}{}:
			case <-time.After(50 * time.Millisecond):
			}
		}
	})
	for index := range s.servers {
		for range 10 {
			<-writeSignal
		}
		s.upgradeServer(t, index)
	}
	s.finish(t)
	stopWriter()
	requireEqual(t, "the written keys", formatPairs(written), listPairs(t, connectEtcd(t, etcdTargetPort), "load/"))
}
