//go:build external

package etcdmirror

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/gateway/etcdgateway"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// startGatewayServer returns a client of a new gateway. isStalled reports whether a transaction of that gateway to side
// must wait until it is cancelled.
func (s *realSite) startGatewayServer(isStalled func(protocol.Side, *pb.TxnRequest) bool) *clientv3.Client {
	config := etcdgateway.Config{Migration: migrationID, Logger: slog.New(slog.DiscardHandler)}
	for _, side := range sides {
		stallTxns := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
			invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			if txn, isTxn := request.(*pb.TxnRequest); isTxn && isStalled(side, txn) {
				<-ctx.Done()
			}
			return invoke(ctx, method, request, response, connection, options...)
		}
		client, err := etcd.NewClient(s.clusters[side].addresses, insecure.NewCredentials(),
			grpc.WithUnaryInterceptor(stallTxns))
		testsupport.RequireNoError(s.tb, err)
		s.tb.Cleanup(client.Close)
		config.Clients[side] = client
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testsupport.RequireNoError(s.tb, err)
	server := etcdgateway.NewServer(config)
	s.startTasks(1, func(ctx context.Context, _ int) { _ = server.Serve(ctx, listener) })
	testsupport.WaitUntil(s.tb, waitTimeout, "the gateway serves", server.IsServing)
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{listener.Addr().String()}, Logger: zap.NewNop()})
	testsupport.RequireNoError(s.tb, err)
	s.tb.Cleanup(func() { client.Close() })
	return client
}

func TestWritesThatWaitForAFormerPrimaryEndAndFreeTheirSlots(t *testing.T) {
	const slotCount = 16
	s := startRealSite(t, 1)
	s.seedTarget()
	s.startBridge()
	s.handOver()
	var stalledCount, endedCount atomic.Int64
	client := s.startGatewayServer(func(side protocol.Side, txn *pb.TxnRequest) bool {
		return side == protocol.Target && !protocol.IsReadOnly(txn) && stalledCount.Add(1) > 0
	})
	s.startTasks(slotCount, func(ctx context.Context, _ int) {
		_, _ = client.Put(ctx, "key", "stalled")
		endedCount.Add(1)
	})
	testsupport.WaitUntil(t, waitTimeout, "every slot is used", func() bool { return stalledCount.Load() == slotCount })
	s.runTransition(replication.ForcedRollback, protocol.Source, replication.ModeAsync)
	testsupport.WaitUntil(t, waitTimeout, "the writes end", func() bool { return endedCount.Load() == slotCount })
	_, err := client.Put(t.Context(), "key", "value")
	testsupport.RequireNoError(t, err)
}

func TestHeldRevocationsTakeNoSlotOfOtherWrites(t *testing.T) {
	const revocationCount = 20
	s := startRealSite(t, 1)
	s.seedTarget()
	s.startBridge()
	s.runCommand(protocol.Source, replication.Command{
		Prepare: &replication.PrepareCommand{Epoch: s.configuration.Epoch, Level: replication.PreparationHandover},
	})
	var heldCount atomic.Int64
	// The gateway cannot end the drain.
	client := s.startGatewayServer(func(_ protocol.Side, txn *pb.TxnRequest) bool {
		return string(txn.Success[0].GetRequestPut().GetKey()) == replication.EtcdEpochKey && heldCount.Add(1) > 0
	})
	s.startTasks(revocationCount, func(ctx context.Context, _ int) { _, _ = client.Revoke(ctx, 1) })
	testsupport.WaitUntil(t, waitTimeout, "16 revocations are held", func() bool { return heldCount.Load() >= 16 })
	_, err := client.Put(t.Context(), "key", "value")
	testsupport.RequireNoError(t, err)
}

func TestGatewayRaisesAShortTTL(t *testing.T) {
	client := startRealSite(t, 1).startGatewayServer(func(protocol.Side, *pb.TxnRequest) bool { return false })
	granted, err := client.Grant(t.Context(), 2)
	testsupport.RequireNoError(t, err)
	if granted.TTL != lease.MinTTLSeconds {
		t.Errorf("the TTL is %d s, expected %d s", granted.TTL, lease.MinTTLSeconds)
	}
}

func TestLargeReplyIsReservedBeforeItIsReceived(t *testing.T) {
	const keyCount = 20
	s := startRealSite(t, 1)
	for index := range keyCount {
		_, err := s.gateway.Txn(t.Context(), newTxn(newPut(fmt.Sprint("key", index), strings.Repeat("v", 1<<20), 0)))
		testsupport.RequireNoError(t, err)
	}
	var mutex sync.Mutex
	var reservedBytes []int64
	client := s.startGatewayServer(func(_ protocol.Side, txn *pb.TxnRequest) bool {
		if string(txn.Success[0].GetRequestRange().GetKey()) == "key" {
			mutex.Lock()
			defer mutex.Unlock()
			reservedBytes = append(reservedBytes, budget.ProcessSet.Clients.GetUsage().Used[budget.Replies])
		}
		return false
	})
	response, err := client.Get(t.Context(), "key", clientv3.WithPrefix())
	testsupport.RequireNoError(t, err)
	if len(response.Kvs) != keyCount || len(reservedBytes) != 2 || reservedBytes[1] < keyCount<<20 {
		t.Errorf("%d keys were read with the reservations %v, expected %d and a second attempt with room for them",
			len(response.Kvs), reservedBytes, keyCount)
	}
}

func TestReplyOfV2PassesEachLimitOfAGateway(t *testing.T) {
	const keyCount = 3
	s := startWholeSite(t, false, true)
	s.runCommand("run")
	client := s.connectClient(s.planned.ListGateways())
	for index := range keyCount {
		_, err := client.Put(t.Context(), fmt.Sprint("key", index), strings.Repeat("v", 1<<20))
		testsupport.RequireNoError(t, err)
	}
	response, err := client.Get(t.Context(), "key", clientv3.WithPrefix())
	testsupport.RequireNoError(t, err)
	if len(response.Kvs) != keyCount {
		t.Errorf("the range has %d keys, expected %d", len(response.Kvs), keyCount)
	}
}

// newWideTxns returns transactions at etcd's default limit of operations, whose puts name leaseID.
func newWideTxns(leaseID int64) []*pb.TxnRequest {
	var puts, ranges, deletes []*pb.RequestOp
	var compares []*pb.Compare
	for index := range kv.MaxTxnOps {
		key := fmt.Sprintf("key%03d", index)
		puts, ranges = append(puts, newPut(key, key, leaseID)), append(ranges, newRange(key, ""))
		deletes, compares = append(deletes, newDelete(key, "")), append(compares, newCreate(key, "", 0).Compare...)
	}
	return []*pb.TxnRequest{
		newTxn(puts...), newTxn(ranges...), {Compare: compares[:124], Success: puts, Failure: deletes},
		newTxn(newNested(newTxn(puts[1:]...))), {Compare: compares[:1], Success: puts, Failure: ranges[1:]},
	}
}

func TestGatewayAcceptsAsManyOperationsAsEtcd(t *testing.T) {
	for name, targetBinary := range map[string]string{"etcd": *targetBinary, "v2": v2Binary} {
		t.Run(name, func(t *testing.T) {
			s := startSource(newRealCluster(t, *sourceBinary, 1), newRealCluster(t, targetBinary, 1))
			s.seedTarget()
			s.startBridge()
			s.handOver()
			granted, err := s.gateway.Grant(t.Context(), protocol.Lease{TTL: 600})
			testsupport.RequireNoError(t, err)
			plain := newModel()
			plain.leases[granted.ID] = modelLease{}
			plain.history = make([]modelRevision, s.readState(protocol.Target).Revision+1)
			for index, request := range newWideTxns(granted.ID) {
				expected, _ := plain.executeTxn(request)
				actual, err := s.gateway.Txn(t.Context(), request)
				if err != nil || !proto.Equal(removeHeaders(actual), removeHeaders(expected)) {
					t.Fatalf("transaction %d returned %v with error %v, expected %v", index, actual, err, expected)
				}
			}
		})
	}
}

func removeHeaders(response *pb.TxnResponse) *pb.TxnResponse {
	response.Header = nil
	for _, result := range response.Responses {
		switch typed := result.Response.(type) {
		case *pb.ResponseOp_ResponseRange:
			typed.ResponseRange.Header = nil
		case *pb.ResponseOp_ResponsePut:
			typed.ResponsePut.Header = nil
		case *pb.ResponseOp_ResponseDeleteRange:
			typed.ResponseDeleteRange.Header = nil
		case *pb.ResponseOp_ResponseTxn:
			removeHeaders(typed.ResponseTxn)
		}
	}
	return response
}
