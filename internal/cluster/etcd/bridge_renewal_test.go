package etcd

import (
	"context"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
)

// timedStandby is a restored target and its bridge's Clock. It renews 10,000 leases a second, and lists 200,000.
type timedStandby struct {
	Cluster
	t        *testing.T
	now, end time.Duration
	// leases is indexed by id.
	leases  []timedLease
	anchors []*mvccpb.KeyValue
}

type timedLease struct {
	ttl                 int64
	grantTime, deadline time.Duration
}

func (s *timedStandby) addLeases(count int, ttl int64, grantTime time.Duration) {
	for range count {
		s.anchors = append(s.anchors, &mvccpb.KeyValue{Value: binary.BigEndian.AppendUint64(nil, uint64(ttl)),
			Key: fmt.Appendf(nil, "%slease/%016x", protocol.ReservedStart, len(s.leases))})
		s.leases = append(s.leases, timedLease{ttl, grantTime, grantTime + time.Duration(ttl)*time.Second})
	}
}

func (s *timedStandby) GetTime() time.Duration { return s.now }

func (s *timedStandby) Sleep(_ context.Context, duration time.Duration) error {
	if s.now += duration; s.now >= s.end {
		return context.Canceled
	}
	return nil
}

func (s *timedStandby) Txn(_ context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if s.now >= s.end {
		return nil, ErrNotSent
	}
	read := &pb.RangeResponse{}
	if request == protocol.NewStateRequest(0) {
		read.Kvs = append(read.Kvs, (&scriptedSource{syncRevision: 1}).getEpochPair())
	} else {
		for index, lease := range s.leases {
			if lease.grantTime <= s.now {
				read.Kvs = append(read.Kvs, s.anchors[index])
			}
		}
	}
	s.now += time.Duration(len(read.Kvs)) * 5 * time.Microsecond
	return &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: 2},
		Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: read}}}}, nil
}

func (s *timedStandby) Renew(_ context.Context, leaseIDs []int64) (ttls []int64, _ error) {
	for _, leaseID := range leaseIDs {
		lease := &s.leases[leaseID]
		if s.now += 100 * time.Microsecond; s.now > lease.deadline {
			s.t.Fatalf("lease %d of %d s expired at %v, before %v", leaseID, lease.ttl, lease.deadline, s.now)
		}
		lease.deadline, ttls = s.now+time.Duration(lease.ttl)*time.Second, append(ttls, lease.ttl)
	}
	return ttls, nil
}

func TestShortLeasesOutlastTheRenewalOfManyLongerOnes(t *testing.T) {
	for _, longTTL := range []int64{10, 3600} {
		standby := &timedStandby{t: t, end: 20 * time.Second}
		standby.addLeases(60000, longTTL, 0)
		standby.addLeases(20, 5, 0)
		standby.addLeases(20, 2, time.Second)
		bridge := &Bridge{Site: Site{Clusters: [2]Cluster{nil, standby}, Clock: standby},
			ReportError: func(_ protocol.Side, err error) { t.Fatal(err) }}
		bridge.MaintainLeases(t.Context(), protocol.Target)
		for leaseID, lease := range standby.leases {
			if lease.deadline < standby.end || lease.deadline == lease.grantTime+time.Duration(lease.ttl)*time.Second {
				t.Fatalf("lease %d of %d s ends at %v, expected a renewal beyond %v", leaseID, lease.ttl,
					lease.deadline, standby.end)
			}
		}
	}
}
