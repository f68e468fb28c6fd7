//go:build external

package discovery

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsite"
	"github.com/zorvanne/cutover/test/testsupport"
)

// runCommand also works in a cleanup.
func runCommand(t *testing.T, arguments ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, os.Args[0], arguments...).CombinedOutput(); err != nil {
		t.Fatalf("cutover %q: %v\n%s", arguments, err, output)
	}
}

func TestBackgroundTopologySeedsV2FromEtcd(t *testing.T) {
	directory := t.TempDir()
	runCommand(t, "dev", "up", "--dir", directory, "--etcd", "--target-v2", "--source-etcd", "../../bin/etcd",
		"--etcdutl", "../../bin/etcdutl")
	t.Cleanup(func() { runCommand(t, "dev", "down", "--dir", directory) })
	runCommand(t, "seed", "--plan", filepath.Join(directory, testbed.PlanFile))
}

func TestSiteFromEtcdIsAnOrdinaryV2Site(t *testing.T) {
	s := &site{t: t, directory: t.TempDir()}
	s.Testbed = testsite.Start(t, testbed.Config{
		Directory: s.directory, GatewayCount: 1, TLS: true,
		Settings: plan.Settings{BakeTime: new(time.Millisecond)},
		// .ci/install-tools builds these.
		Etcd: &testbed.EtcdPrograms{Source: "../../bin/etcd", Etcdutl: "../../bin/etcdutl", IsTargetV2: true},
	})
	planned := &s.Plan.Sites[0]
	tlsConfig, err := planned.Source.TLS.LoadClientConfig()
	testsupport.RequireNoError(t, err)
	stock, err := clientv3.New(clientv3.Config{Endpoints: planned.ListGateways(), TLS: tlsConfig, Logger: zap.NewNop()})
	testsupport.RequireNoError(t, err)
	defer stock.Close()
	granted, err := stock.Grant(t.Context(), 3600)
	testsupport.RequireNoError(t, err)
	written, err := stock.Put(t.Context(), "stock", "value", clientv3.WithLease(granted.ID))
	testsupport.RequireNoError(t, err)

	s.runStep(core.ActionRun)
	s.runStep(core.ActionRetire)
	s.Select(0, testbed.RoleSource, testbed.RoleBridge, testbed.RoleGateway).Kill()
	target := planned.Target
	s.startApplication("library", client.Config{Direct: true,
		Clusters: []client.Cluster{{Protocol: "v2", Endpoints: target.Endpoints, Name: target.Name}}})
	s.requireApplications(target.Name)
	runCommand(t, "backup", filepath.Join(s.directory, "backup.db"),
		"--endpoints", strings.Join(target.Endpoints, ","), "--protocol", "v2",
		"--identity", certs.GetDirectory(s.getCertsRoot(), certs.DefaultOperator))

	planned.Target.Identity, planned.Gateways, planned.GatewayTLS = "", nil, plan.TLSFiles{}
	planned.Migration, planned.Groups = 0, []string{groupName}
	s.startNextTarget()
	nextPlan := filepath.Join(s.directory, "next-plan.yaml")
	testsupport.WaitUntil(t, waitTimeout, "the seed is refused for the reserved keys", func() bool {
		output, err := exec.CommandContext(t.Context(), os.Args[0], "seed", "--plan", nextPlan).CombinedOutput()
		if err == nil {
			t.Fatalf("the seed has succeeded although a gateway of the first migration may run:\n%s", output)
		}
		return strings.Contains(string(output), "reserved keys of a migration from etcd")
	})
	_, _, err = s.applications[0].Delete(t.Context(), kv.Prefix(replication.EtcdReservedStart))
	testsupport.RequireNoError(t, err)
	s.runStep(core.ActionRun)
	s.runStep(core.ActionRetire)
	s.Select(0, testbed.RoleTarget).Kill()
	s.requireApplications("third")
	pair, _, err := s.applications[0].Get(t.Context(), "stock")
	testsupport.RequireNoError(t, err)
	if pair == nil || int64(pair.ModRevision) != written.Header.Revision || int64(pair.Lease) != int64(granted.ID) {
		t.Errorf("got %+v, expected revision %d and lease %d", pair, written.Header.Revision, granted.ID)
	}
}
