//go:build external

package authorization

import (
	"testing"

	"github.com/zorvanne/cutover/internal/harness/testbed"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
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
			s.runStep(t, core.ActionRun)
			s.checkEtcdPath(t, address)
			s.checkNarrowing(t, address)
		})
	}
}
