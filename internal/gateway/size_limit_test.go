package gateway_test

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/kv"
)

func TestGatewayAcceptsTheSizesThatANodeAccepts(t *testing.T) {
	s := startSite(t)
	emptyPut := kv.Request{Op: kv.Op{Put: &kv.PutRequest{}}}
	key := strings.Repeat("k", 900_000)
	value := strings.Repeat("v", kv.MaxRequestBytes-emptyPut.GetSize()-len(key))
	for _, endpoints := range [][]string{s.Source.Endpoints, s.ListGateways()} {
		etcd := s.connectEtcd(endpoints)
		revision := s.putKey(etcd, key, value)
		s.expectEvent(etcd.Watch(s.ctx, key, clientv3.WithPrefix(), clientv3.WithRev(revision)), revision)
	}
}
