//go:build external

package etcdmirror

import (
	"context"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

// After a handover, a retire revokes an unanchored lease with a TTL over 60 s, and waits for the expiry of any other.
// Neither may apply to a lease with keys, which belongs to a client that bypasses the gateways.
func TestRetireKeepsKeysOfUnanchoredLeases(t *testing.T) {
	for _, ttl := range []int64{60, 3600} {
		t.Run(fmt.Sprint("TTL ", ttl), func(t *testing.T) {
			t.Parallel()
			s := startRealSite(t, 1)
			s.seedTarget()
			s.startBridge()
			s.waitForMirror()
			s.handOver()
			direct := s.clusters[protocol.Target].direct
			lease, err := direct.Grant(t.Context(), ttl)
			testsupport.RequireNoError(t, err)
			_, err = direct.Put(t.Context(), "key", "value", clientv3.WithLease(lease.ID))
			testsupport.RequireNoError(t, err)
			// An interrupted retire has left a tombstone on this lease, which has no client key.
			endedLease, err := direct.Grant(t.Context(), 3600)
			testsupport.RequireNoError(t, err)
			s.runStep("put a tombstone", func(ctx context.Context) error {
				request := protocol.NewTombstoneRequest(s.readState(protocol.Target).Epoch, []int64{int64(endedLease.ID)})
				_, err := s.director.Clusters[protocol.Target].Txn(ctx, request)
				return err
			})

			s.runTransition(replication.Retire, protocol.Target, replication.ModeStandalone)

			response, err := direct.Get(t.Context(), "key")
			testsupport.RequireNoError(t, err)
			if response.Count != 1 {
				t.Errorf("the retire deleted the key of lease %x", lease.ID)
			}
			leases, err := direct.Leases(t.Context())
			testsupport.RequireNoError(t, err)
			if len(leases.Leases) != 1 || leases.Leases[0].ID != lease.ID {
				t.Errorf("the leases after the retire are %x, expected only %x", leases.Leases, lease.ID)
			}
		})
	}
}
