//go:build external

package etcdmirror

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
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
				request := protocol.NewTombstoneRequest(s.readState(protocol.Target).Epoch,
					[]int64{int64(endedLease.ID)})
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

func TestRetireEndsOnlyLeasesThatHaveHadAnAnchor(t *testing.T) {
	for name, binary := range map[string]string{"etcd": *targetBinary, "v2": v2Binary} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSource(newRealCluster(t, *sourceBinary, 1), newRealCluster(t, binary, 1))
			s.seedV2Target(t)
			s.startBridge()
			target, isExpected := s.clusters[protocol.Target], map[int64]bool{}
			for _, requestedID := range []int64{0, 1} {
				ended, err := s.gateway.Grant(t.Context(), protocol.Lease{ID: requestedID, TTL: 3600})
				testsupport.RequireNoError(t, err)
				testsupport.RequireNoError(t, s.gateway.Revoke(t.Context(), ended.ID))
				isExpected[ended.ID] = false
			}
			s.handOver()
			for _, ttl := range []int64{60, 3600} {
				direct, err := target.direct.Grant(t.Context(), ttl)
				testsupport.RequireNoError(t, err)
				isExpected[int64(direct.ID)] = true
			}

			s.runTransition(replication.Retire, protocol.Target, replication.ModeStandalone)

			for leaseID, expected := range isExpected {
				if actual := target.hasLease(leaseID); actual != expected {
					t.Errorf("the existence of lease %x after the retire is %v, expected %v", leaseID, actual, expected)
				}
			}
			reserved, err := target.direct.Get(t.Context(), protocol.ReservedStart, clientv3.WithFromKey())
			if err != nil || reserved.Count != 2 {
				t.Errorf("the reserved keys are %v with error %v, expected the epoch and the identity", reserved, err)
			}
		})
	}
}

func TestReusedLeaseIDHasItsOwnTTLAfterAHandover(t *testing.T) {
	s := startRealSite(t, 1)
	s.seedTarget()
	s.startBridge()
	earlier, later := protocol.Lease{ID: 1, TTL: 5}, protocol.Lease{ID: 1, TTL: 4}
	for range 2 { // With the same TTL the id is free at once.
		_, err := s.gateway.Grant(t.Context(), earlier)
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, s.gateway.Revoke(t.Context(), earlier.ID))
	}
	testsupport.WaitUntil(t, waitTimeout, "the standby's copy has expired", func() bool {
		_, err := s.gateway.Grant(t.Context(), later)
		if !errors.Is(err, rpctypes.ErrGRPCLeaseExist) {
			testsupport.RequireNoError(t, err)
		}
		return err == nil
	})
	s.handOver()
	response, err := s.clusters[protocol.Target].direct.TimeToLive(t.Context(), clientv3.LeaseID(later.ID))
	testsupport.RequireNoError(t, err)
	if response.GrantedTTL != later.TTL {
		t.Errorf("the lease has TTL %d on the new primary, expected %d", response.GrantedTTL, later.TTL)
	}
}

func TestShorterGrantOfAnIDDoesNotWaitForAnAbsentStandby(t *testing.T) {
	s := startRealSite(t, 1)
	s.openSeed()
	live, ended := protocol.Lease{ID: 1, TTL: 600}, protocol.Lease{ID: 2, TTL: 600}
	for _, lease := range []protocol.Lease{live, ended} {
		_, err := s.gateway.Grant(t.Context(), lease)
		testsupport.RequireNoError(t, err)
	}
	testsupport.RequireNoError(t, s.gateway.Revoke(t.Context(), ended.ID))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for _, lease := range []protocol.Lease{live, ended} {
		_, err := s.gateway.Grant(ctx, protocol.Lease{ID: lease.ID, TTL: 5})
		if !errors.Is(err, rpctypes.ErrGRPCLeaseExist) {
			t.Errorf("a shorter grant of lease %x returned %v, expected %v", lease.ID, err, rpctypes.ErrGRPCLeaseExist)
		}
	}
	_, err := s.gateway.Grant(ctx, ended)
	testsupport.RequireNoError(t, err)
}
