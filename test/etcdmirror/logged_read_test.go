//go:build external

package etcdmirror

import (
	"reflect"
	"testing"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestLoggedReadGivesTheSameStateOnEtcdAndV2(t *testing.T) {
	s := startV2Site(t, 1)
	s.seedV2Target(t)
	s.startBridge()
	s.waitForMirror()
	for _, side := range []protocol.Side{protocol.Source, protocol.Target} {
		expected := s.readState(side)
		response, err := s.director.Clusters[side].Txn(t.Context(), protocol.NewLoggedRead(protocol.NewStateRequest(0)))
		testsupport.RequireNoError(t, err)
		actual, err := protocol.ParseOwnState(side, s.director.Migration, response)
		testsupport.RequireNoError(t, err)
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("the logged read of the %s gives %+v, expected %+v", side, actual, expected)
		}
	}
}
