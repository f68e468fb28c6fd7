//go:build external

package authorization

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/network/security"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan/certs"
	"github.com/zorvanne/cutover/internal/wire"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLimitsHoldInFrontOfStockEtcd(t *testing.T) {
	for name, isTargetV2 := range map[string]bool{"to etcd": false, "to v2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// .ci/install-tools builds these.
			programs := &testbed.EtcdPrograms{
				Source: "../../bin/etcd", Target: "../../bin/etcd", Etcdutl: "../../bin/etcdutl",
				IsTargetV2: isTargetV2,
			}
			s := startSite(t, testbed.Config{GatewayCount: 1, Etcd: programs})
			address := s.Plan.Sites[0].Gateways[0].Address
			s.checkEtcdPath(t, address)
			s.checkServerRoles(t, address)
			s.runStep(t, core.ActionRun)
			s.checkEtcdPath(t, address)
			if isTargetV2 {
				s.checkV2Target(t)
			}
			s.checkNarrowing(t, address)
			if isTargetV2 {
				s.checkRevokedTarget(t, address)
			}
		})
	}
}

// checkServerRoles requires that the gateway at address shows the site's own servers only its status.
func (s *site) checkServerRoles(t *testing.T, address string) {
	planned := s.Plan.Sites[0]
	for _, identity := range []security.Identity{
		certs.GetNode(planned.Name, planned.Target), certs.GetGateway(planned.Name, planned.Gateways[0].Name),
		{Role: security.RoleBridge, Site: planned.Name, Name: planned.Bridges[0].Name},
	} {
		// The name is a path from the directory of the site's clients.
		peer, ctx := s.connectEtcd(t, address, "../../"+identity.String()), newContext(t)
		for call, err := range map[string]error{
			"get": getError(peer.Get(ctx, secretKey)), "put": getError(peer.Put(ctx, "key", "value")),
			"grant": getError(peer.Grant(ctx, 60)),
			"watch": new(<-peer.Watch(ctx, secretKey, clientv3.WithRev(1))).Err(),
			"snapshot": receiveError(
				pb.NewMaintenanceClient(peer.ActiveConnection()).Snapshot(ctx, &pb.SnapshotRequest{})),
		} {
			if err == nil || !strings.Contains(err.Error(), "permission denied") {
				t.Errorf("a %s of %s returned %v, expected a denial", call, identity, err)
			}
		}
		_, err := etcd.ReadGatewayStatus(ctx, peer.ActiveConnection())
		testsupport.RequireNoError(t, err)
	}
}

// checkV2Target opens a migration's session with each identity that is no gateway's or bridge's.
func (s *site) checkV2Target(t *testing.T) {
	target := s.Plan.Sites[0].Target
	for _, identity := range []security.Identity{
		certs.Orchestrator, certs.DefaultOperator, {Role: security.RoleMonitor, Name: "default"},
		certs.GetDefaultClient("site-1"),
	} {
		credentials, err := certs.Load(filepath.Join(s.directory, testbed.CertsDirectory), identity)
		testsupport.RequireNoError(t, err)
		session, err := wire.DialSession(newContext(t), codec.V2, target.Endpoints[0], kv.Hello{Unmanaged: true},
			credentials.WrapDialer(network.DialTCP, certs.GetNode("site-1", target)))
		testsupport.RequireNoError(t, err)
		defer session.Close()
		_, err = session.Do(newContext(t), &kv.Request{Op: kv.Op{Put: &kv.PutRequest{Key: []byte(secretKey)}}})
		if err == nil {
			t.Errorf("%s may write %s", identity, secretKey)
		}
		read := &kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.SingleKey(secretKey)}}}
		if response, err := session.Do(newContext(t), read); err == nil &&
			string(response.Result.Range.KVs[0].Value) == secretValue {
			t.Errorf("%s may read %s", identity, secretKey)
		}
		if identity.Role == security.RoleClient {
			continue
		}
		watch := kv.WatchRequest{ID: 1, Keys: kv.SingleKey(secretKey), StartRevision: 1}
		testsupport.RequireNoError(t, session.Send(&kv.SessionMessage{Attach: []kv.WatchRequest{watch}}))
		update := &kv.Update{}
		for len(update.Watches) == 0 {
			update, err = session.Receive(newContext(t))
			testsupport.RequireNoError(t, err)
		}
		if value := update.Watches[0].Events[0].KV.Value; len(value) > 0 {
			t.Errorf("the watch of %s has the value %q", identity, value)
		}
	}
}

// checkRevokedTarget gives only the gateway a list with the nodes' key, so they keep serving.
func (s *site) checkRevokedTarget(t *testing.T, address string) {
	// Before the retire, a forced rollback would let the put succeed on the source.
	s.runStep(t, core.ActionRetire)
	owner := s.connectEtcd(t, address, ownerName)
	_, err := owner.Put(newContext(t), "key", "value")
	testsupport.RequireNoError(t, err)
	planned, root := s.Plan.Sites[0], filepath.Join(s.directory, testbed.CertsDirectory)
	revoked, err := os.ReadFile(
		filepath.Join(certs.GetDirectory(root, certs.GetNode(planned.Name, planned.Target)), security.CertificateFile))
	testsupport.RequireNoError(t, err)
	gatewayDirectory := certs.GetDirectory(root, certs.GetGateway(planned.Name, planned.Gateways[0].Name))
	listPath := filepath.Join(gatewayDirectory, security.RevocationFile)
	testsupport.RequireNoError(t, os.WriteFile(listPath, revoked, 0o600))
	testsupport.WaitUntil(t, waitTimeout, "the gateway stops using the revoked nodes", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := owner.Put(ctx, "key", "value")
		return err != nil
	})
}
