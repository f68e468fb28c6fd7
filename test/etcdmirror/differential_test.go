//go:build external

package etcdmirror

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/test/testsupport"
)

// drawTxn returns a transaction that passes etcd's check for repeated keys: its two levels use different prefixes.
func drawTxn(random *rand.Rand, prefix string, head int64) *pb.TxnRequest {
	drawKey := func() string { return fmt.Sprint(prefix, random.IntN(4)) }
	drawEnd := func() string { return []string{"", prefix + "3"}[random.IntN(2)] }
	drawBranch := func() []*pb.RequestOp {
		write := newPut(drawKey(), fmt.Sprint(random.IntN(3)), max(random.Int64N(8)-4, 0))
		if random.IntN(3) == 0 {
			write = newDelete(drawKey(), drawEnd())
		}
		operations := []*pb.RequestOp{write, newRange(drawKey(), []string{"", allKeys}[random.IntN(2)])}
		if prefix == "a" {
			operations = append(operations, newNested(drawTxn(random, "b", head)))
		}
		random.Shuffle(len(operations), func(i, j int) { operations[i], operations[j] = operations[j], operations[i] })
		return operations[:random.IntN(len(operations)+1)]
	}
	compare := &pb.Compare{Key: []byte(drawKey()), RangeEnd: []byte(drawEnd()),
		Result: pb.Compare_CompareResult(random.IntN(4)),
		Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte("1")}}
	if random.IntN(2) == 0 {
		compare.Target = pb.Compare_MOD
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: random.Int64N(2) * (head - random.Int64N(4))}
	}
	return &pb.TxnRequest{Compare: []*pb.Compare{compare}, Success: drawBranch(), Failure: drawBranch()}
}

func TestModelMatchesEtcd(t *testing.T) {
	cluster := newRealCluster(t, *sourceBinary, 1)
	cluster.start()
	compareWithModel(t, cluster.newClient(), minTTL)
}

// compareWithModel needs an empty cluster, which raises a shorter TTL to shortestTTL.
func compareWithModel(t *testing.T, client *etcd.Client, shortestTTL int64) {
	ctx, reference := t.Context(), newModel()
	random := rand.New(rand.NewPCG(1, 0))
	reader, readThrough := client.OpenReader(ctx, 1), int64(1)
	defer reader.Close()
	compareEvents := func() {
		for deadline := time.Now().Add(waitTimeout); readThrough < reference.getRevision(); {
			revisions, err := reader.Read(ctx, time.Until(deadline))
			if err != nil || len(revisions) == 0 {
				t.Fatalf("etcd has no revision after %d: %v", readThrough, err)
			}
			for _, revision := range revisions {
				readThrough++
				if expected := reference.history[readThrough].events; !areEqual(revision.Events, expected) {
					t.Fatalf("etcd's revision %d has %v, the model's %v", readThrough, revision.Events, expected)
				}
			}
		}
	}
	for step := range 2000 {
		head, leaseID := reference.getRevision(), 1+random.Int64N(3)
		request := drawTxn(random, "a", head)
		var realErr, modelErr error
		switch choice := random.IntN(20); choice {
		case 0, 1:
			_, realErr = client.Grant(ctx, protocol.Lease{ID: leaseID, TTL: 600})
			_, modelErr = reference.grantLease(protocol.Lease{ID: leaseID, TTL: 600}, 0)
		case 2:
			realErr, modelErr = client.Revoke(ctx, leaseID), reference.revokeLease(leaseID)
		case 3:
			ttls, err := client.Renew(ctx, []int64{leaseID})
			if expected := reference.renewLease(leaseID, 0); err != nil || ttls[0] != expected {
				t.Fatalf("step %d: etcd renewed for %v s with error %v, the model for %d s", step, ttls, err, expected)
			}
		case 4:
			compareEvents()
			revision := max(head+1-random.Int64N(8), 1)
			realErr, modelErr = client.Compact(ctx, revision), reference.compactHistory(revision)
		case 5:
			request = newTxn(newRange(allKeys, allKeys))
			request.Success[0].GetRequestRange().Revision = max(head+1-random.Int64N(12), 0)
			fallthrough
		default:
			var actual, expected *pb.TxnResponse
			actual, realErr = client.Txn(ctx, request)
			expected, modelErr = reference.executeTxn(request)
			if realErr == nil {
				actual.Header = &pb.ResponseHeader{Revision: actual.Header.Revision}
			}
			if realErr == nil && modelErr == nil && !proto.Equal(actual, expected) {
				t.Fatalf("step %d: for %v etcd returned %v, the model %v", step, request, actual, expected)
			}
		}
		if status.Convert(realErr).String() != status.Convert(modelErr).String() {
			t.Fatalf("step %d: etcd returned error %v, the model %v", step, realErr, modelErr)
		}
	}

	// A lease has a minimum TTL, and its expiry is one revision in key order.
	lease, err := client.Grant(ctx, protocol.Lease{ID: 9, TTL: 1})
	if expected, _ := reference.grantLease(protocol.Lease{ID: 9, TTL: shortestTTL}, 0); err != nil ||
		lease != expected {
		t.Fatalf("etcd granted %v with error %v, the model %v", lease, err, expected)
	}
	request := newTxn(newPut("d", "", lease.ID), newPut("c", "", lease.ID))
	_, err = client.Txn(ctx, request)
	testsupport.RequireNoError(t, err)
	_, err = reference.executeTxn(request)
	testsupport.RequireNoError(t, err)
	reference.expireLeases(time.Duration(shortestTTL) * time.Second)
	compareEvents()
}

// One cluster gets each request directly, and the other through a gateway. Both start at the same revision.
func TestGatewayAnswersLikeEtcd(t *testing.T) {
	s, plain := startRealSite(t, 1), newRealCluster(t, *sourceBinary, 1)
	plain.start()
	ctx, client := t.Context(), plain.newClient()
	// Lease 1 has an anchor, lease 2 has none, and lease 3 does not exist.
	_, err := s.gateway.Grant(ctx, protocol.Lease{ID: 1, TTL: 600})
	testsupport.RequireNoError(t, err)
	_, err = s.director.Clusters[protocol.Source].Grant(ctx, protocol.Lease{ID: 2, TTL: 600})
	testsupport.RequireNoError(t, err)
	_, err = client.Grant(ctx, protocol.Lease{ID: 1, TTL: 600})
	testsupport.RequireNoError(t, err)
	for range s.readState(protocol.Source).Revision - 1 {
		_, err = client.Txn(ctx, newTxn(newNested(newTxn(newPut("a", "", 0))), newNested(newTxn(newDelete("a", "")))))
		testsupport.RequireNoError(t, err)
	}
	random := rand.New(rand.NewPCG(2, 0))
	for step, head := 0, int64(0); step < 500; step++ {
		request := drawTxn(random, "a", head)
		if step%50 == 49 {
			request = newTxn(newDelete(allKeys, allKeys), newRange(allKeys, allKeys))
		}
		expected, expectedErr := client.Txn(ctx, request)
		actual, err := s.gateway.Txn(ctx, request)
		if status.Convert(err).String() != status.Convert(expectedErr).String() {
			t.Fatalf("step %d: for %v the gateway returned error %v, expected %v", step, request, err, expectedErr)
		}
		if err != nil {
			continue
		}
		head = expected.Header.Revision
		actual.Header = &pb.ResponseHeader{Revision: actual.Header.Revision}
		expected.Header = &pb.ResponseHeader{Revision: head}
		if !proto.Equal(actual, expected) {
			t.Fatalf("step %d: for %v the gateway returned %v, expected %v", step, request, actual, expected)
		}
	}
}

// Before 3.4.34 and 3.5.16 the watch itself would return the put without the delete.
func TestReaderRefusesTheRevisionOfACompaction(t *testing.T) {
	cluster := newRealCluster(t, *sourceBinary, 1)
	cluster.start()
	client := cluster.newClient()
	for _, request := range []*pb.TxnRequest{newTxn(newPut("a", "", 0)),
		newTxn(newDelete("a", ""), newPut("b", "", 0))} {
		_, err := client.Txn(t.Context(), request)
		testsupport.RequireNoError(t, err)
	}
	_, err := cluster.direct.Compact(t.Context(), 3, clientv3.WithCompactPhysical())
	testsupport.RequireNoError(t, err)
	reader := client.OpenReader(t.Context(), 2)
	defer reader.Close()
	if revisions, err := reader.Read(t.Context(), waitTimeout); !errors.Is(err, rpctypes.ErrGRPCCompacted) {
		t.Errorf("Read returned %v with error %v, expected %v", revisions, err, rpctypes.ErrGRPCCompacted)
	}
}
