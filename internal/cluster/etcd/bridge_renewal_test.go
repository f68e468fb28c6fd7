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
	// bridge replays the grants after the start, unless another one does. That one also renews, until otherEnd.
	bridge        *Bridge
	otherEnd      time.Duration
	replayedCount int
	// listingCount and renewalCount are those after the first second. maxBatchCount is that of one Renew.
	listingCount, renewalCount, maxBatchCount int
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
	read, cursor := &pb.RangeResponse{}, &pb.RangeResponse{}
	if request == protocol.NewStateRequest(0) {
		s.replayGrants()
		read.Kvs = append(read.Kvs, (&scriptedSource{syncRevision: 1}).getEpochPair())
		cursor.Kvs = append(cursor.Kvs, &mvccpb.KeyValue{Key: []byte(protocol.ReservedStart + "cursor"),
			Value: make([]byte, binary.Size(protocol.Cursor{})), ModRevision: int64(min(s.now, s.otherEnd))})
	} else {
		if s.now > time.Second {
			s.listingCount++
		}
		for index, lease := range s.leases {
			if lease.grantTime <= s.now {
				read.Kvs = append(read.Kvs, s.anchors[index])
			}
		}
	}
	s.now += time.Duration(len(read.Kvs)) * 5 * time.Microsecond
	return &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: 2}, Responses: []*pb.ResponseOp{
		{Response: &pb.ResponseOp_ResponseRange{ResponseRange: read}},
		{Response: &pb.ResponseOp_ResponseRange{ResponseRange: cursor}},
	}}, nil
}

func (s *timedStandby) replayGrants() {
	for ; s.replayedCount < len(s.leases) && s.leases[s.replayedCount].grantTime <= s.now; s.replayedCount++ {
		if lease := s.leases[s.replayedCount]; lease.grantTime > s.otherEnd {
			granted := protocol.Lease{ID: int64(s.replayedCount), TTL: lease.ttl}
			s.bridge.newLeases[protocol.Target].addLeases([]protocol.Lease{granted})
		}
	}
}

// getDeadline assumes that the other bridge has failed just before its next renewal of lease.
func (s *timedStandby) getDeadline(lease timedLease) time.Duration {
	return max(lease.deadline, min(s.now, s.otherEnd)+time.Duration(lease.ttl)*time.Second*3/4)
}

// maintainLeases runs a bridge until s.end, and requires that it has kept every lease.
func (s *timedStandby) maintainLeases(rank int) {
	s.bridge = &Bridge{Site: Site{Clusters: [2]Cluster{nil, s}, Clock: s}, Rank: rank,
		ReportError: func(_ protocol.Side, err error) { s.t.Fatal(err) }}
	s.bridge.MaintainLeases(s.t.Context(), protocol.Target)
	for leaseID, lease := range s.leases {
		isRenewed := lease.deadline != lease.grantTime+time.Duration(lease.ttl)*time.Second
		if deadline := s.getDeadline(lease); deadline < s.end || !isRenewed && s.otherEnd < s.end {
			s.t.Fatalf("lease %d of %d s ends at %v, expected a renewal beyond %v", leaseID, lease.ttl, deadline, s.end)
		}
	}
}

func (s *timedStandby) Renew(_ context.Context, leaseIDs []int64) (ttls []int64, _ error) {
	if s.maxBatchCount = max(s.maxBatchCount, len(leaseIDs)); s.now > time.Second {
		s.renewalCount += len(leaseIDs)
	}
	for _, leaseID := range leaseIDs {
		lease := &s.leases[leaseID]
		if s.now += 100 * time.Microsecond; s.now > s.getDeadline(*lease) {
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
		standby.maintainLeases(0)
	}
}

func TestManyAnchorsAreListedRarely(t *testing.T) {
	standby := &timedStandby{t: t, end: 20 * time.Second}
	standby.addLeases(60000, 3600, 0)
	standby.addLeases(20, 2, 10*time.Second)
	if standby.maintainLeases(0); standby.listingCount > 6 {
		t.Errorf("the bridge has listed the anchors %d times in 19 s, expected every 3 s", standby.listingCount)
	}
}

func TestSpareBridgeRenewsNoLongLeaseBesideTheSender(t *testing.T) {
	standby := &timedStandby{t: t, end: 20 * time.Second, otherEnd: 20 * time.Second}
	standby.addLeases(2000, 10, 0)
	if standby.maintainLeases(1); standby.renewalCount != 0 {
		t.Errorf("the spare bridge has made %d renewals, expected 0", standby.renewalCount)
	}
}

func TestSpareBridgeKeepsTheLeasesOfAFailedSender(t *testing.T) {
	for otherEnd := 4 * time.Second; otherEnd < 7*time.Second; otherEnd += 700 * time.Millisecond {
		standby := &timedStandby{t: t, end: 15 * time.Second, otherEnd: otherEnd}
		standby.addLeases(2000, 8, 0)
		standby.maintainLeases(1)
	}
}

func TestSpareBridgeFindsTheLastGrantOfAFailedSender(t *testing.T) {
	standby := &timedStandby{t: t, end: 12 * time.Second, otherEnd: 4 * time.Second}
	standby.addLeases(60000, 20, 0)
	standby.addLeases(1, 2, standby.otherEnd)
	standby.maintainLeases(1)
}

func TestPassOverAllLeasesRenewsInChunks(t *testing.T) {
	standby := &timedStandby{t: t, end: time.Minute}
	standby.addLeases(5000, 10, 0)
	standby.addLeases(1, 5, 0)
	standby.leases[4000].ttl, standby.leases[5000].ttl = 3, 2
	director := &Director{Site: Site{Clusters: [2]Cluster{nil, standby}, Clock: standby}}
	uncovered, err := director.renewAllLeases(t.Context(), protocol.Target)
	if expected := (protocol.Lease{ID: 4000, TTL: 10}); err != nil || uncovered != expected {
		t.Errorf("the pass returned %+v and %v, expected %+v", uncovered, err, expected)
	}
	if standby.maxBatchCount > passChunkCount {
		t.Errorf("one call has renewed %d leases, expected at most %d", standby.maxBatchCount, passChunkCount)
	}
	for leaseID, lease := range standby.leases {
		if lease.deadline == time.Duration(lease.ttl)*time.Second {
			t.Fatalf("lease %d was not renewed", leaseID)
		}
	}
}
