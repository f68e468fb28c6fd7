package etcd

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/test/testsupport"
)

// stalledMember answers probes, and blocks transactions and a reader's first call until resumed is closed.
type stalledMember struct {
	scriptedMember
	blockedCalls, resumed chan struct{}
}

func (m *stalledMember) blockCall(ctx context.Context) {
	m.blockedCalls <- struct{}{}
	select {
	case <-m.resumed:
	case <-ctx.Done():
	}
}

func (m *stalledMember) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	if request.Serializable {
		m.blockCall(ctx)
	}
	return m.scriptedMember.Range(ctx, request)
}

func (m *stalledMember) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	m.blockCall(ctx)
	return m.scriptedMember.Txn(ctx, request)
}

func TestStalledLeaderKeepsItsWritesButNotItsReadsAndWatches(t *testing.T) {
	stalled := &stalledMember{scriptedMember{version: "3.7.4"}, make(chan struct{}, 3), make(chan struct{})}
	address, _ := serveMember(t, stalled)
	client, err := NewClient([]string{address}, insecure.NewCredentials())
	testsupport.RequireNoError(t, err)
	t.Cleanup(client.Close)
	testsupport.WaitUntil(t, time.Minute, "a probe succeeds", func() bool { return client.GetStatus() != nil })
	client.stopProbes()
	client.probers.Wait()
	leader := client.members[0]
	leader.resetContexts() // The end of the last probe may have failed the member.
	// An idleSince in the future keeps the leader usable, however slowly the calls start.
	leader.isHealthy, leader.idleSince = true, time.Now().Add(time.Hour)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	startTxn := func(operations ...*pb.RequestOp) <-chan error {
		result := make(chan error, 1)
		go func() {
			_, err := client.Txn(ctx, &pb.TxnRequest{Success: operations})
			result <- err
		}()
		<-stalled.blockedCalls
		return result
	}
	deletion := &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte("a")}}
	writeResult, readResult := startTxn(&pb.RequestOp{Request: deletion}), startTxn()
	reader := client.OpenWatch(ctx, 1, false)
	defer reader.Close()
	<-stalled.blockedCalls

	now, header := time.Now(), &pb.ResponseHeader{MemberId: 2}
	leader.idleSince, leader.runningTime = now.Add(-idleTimeout), now
	client.recordProbe(&member{}, now, header, &pb.StatusResponse{Header: header, Leader: 1}, nil)

	if _, err := reader.Read(ctx, time.Minute); status.Code(err) != codes.Canceled {
		t.Errorf("the watch returned %v, expected the code Canceled", err)
	}
	if err := <-readResult; status.Code(err) != codes.Unavailable {
		t.Errorf("the read returned %v, expected the code Unavailable", err)
	}
	close(stalled.resumed)
	testsupport.RequireNoError(t, <-writeResult)
}
