package etcd

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/zorvanne/cutover/test/testsupport"
)

func TestSlowLeaderKeepsItsRenewalsUntilItFailsOrIsDeposed(t *testing.T) {
	for name, test := range map[string]struct {
		isLeaderHealthy bool
		namedLeaderID   uint64
		expectsLeader   bool
	}{"slow": {true, 1, true}, "failed": {false, 1, false}, "deposed": {true, 3, false}} {
		leaderServer, client := startLeaseMember(t)
		followerServer, followerClient := startLeaseMember(t)
		leader, follower := client.members[0], followerClient.members[0]
		for _, probed := range []*Client{client, followerClient} {
			probed.stopProbes()
			probed.probers.Wait()
		}
		leader.callContext, follower.callContext = context.Background(), context.Background()
		leader.isHealthy, leader.idleSince = test.isLeaderHealthy, time.Now().Add(-2*stallTimeout)
		follower.isHealthy, follower.idleSince, follower.confirmedTime = true, time.Time{}, time.Now()
		follower.status = &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: 2}, Leader: test.namedLeaderID}
		client.members = append(client.members, follower)

		_, err := client.Renew(t.Context(), []int64{1})
		_, isOnLeader := leaderServer.peerAddressByUse.Load("renewal")
		_, isOnFollower := followerServer.peerAddressByUse.Load("renewal")
		if err != nil || isOnLeader != test.expectsLeader || isOnFollower == isOnLeader {
			t.Errorf("%s: error %v, on the leader: %t, on the follower: %t; expected on the leader: %t",
				name, err, isOnLeader, isOnFollower, test.expectsLeader)
		}
	}
}

// backloggedMember refuses every transaction as etcd does when its apply is 5,000 entries behind.
type backloggedMember struct{ scriptedMember }

func (*backloggedMember) Txn(context.Context, *pb.TxnRequest) (*pb.TxnResponse, error) {
	return nil, rpctypes.ErrTooManyRequests
}

func TestRefusalOfABackloggedMemberIsNoUnknownOutcome(t *testing.T) {
	address, _ := serveMember(t, &backloggedMember{scriptedMember{version: "3.7.4"}})
	client, err := NewClient([]string{address}, insecure.NewCredentials())
	testsupport.RequireNoError(t, err)
	t.Cleanup(client.Close)
	testsupport.WaitUntil(t, time.Minute, "a transaction is sent", func() bool {
		_, err = client.Txn(t.Context(), &pb.TxnRequest{})
		return !errors.Is(err, ErrNotSent)
	})
	if isOutcomeUnknown(err) || !errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) {
		t.Errorf("the transaction returned %v, expected %v", err, rpctypes.ErrGRPCRequestTooManyRequests)
	}
}

func TestSnapshotOfASeedComesFromAFollower(t *testing.T) {
	members := newHistoryMembers(3, 10)
	client := connectHistoryMembers(t, members)
	// A probe may be late on a busy machine, which leaves only the leader.
	testsupport.WaitUntil(t, time.Minute, "a follower has sent a snapshot", func() bool {
		err := client.WriteSnapshot(t.Context(), io.Discard)
		return err == nil && members[1].snapshotCount.Load()+members[2].snapshotCount.Load() > 0
	})
}
