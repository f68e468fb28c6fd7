//go:build external

package authorization

import (
	"testing"

	"github.com/zorvanne/cutover/internal/harness/testbed"
)

func TestLimitsHoldInFrontOfStockEtcd(t *testing.T) {
	// .ci/install-tools builds these.
	programs := &testbed.EtcdPrograms{Source: "../../bin/etcd", Target: "../../bin/etcd", Etcdutl: "../../bin/etcdutl"}
	s := startSite(t, testbed.Config{GatewayCount: 1, Etcd: programs, DefersTarget: true})
	address := s.Plan.Sites[0].Gateways[0].Address
	s.checkEtcdPath(t, address)
	s.checkNarrowing(t, address)
}
