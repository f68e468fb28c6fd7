//go:build external

package etcdmirror

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/zorvanne/cutover/internal/cluster/etcd"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/test/testsupport"
)

// omittingStream removes the previous values from the first response with events, as etcd does in a race.
type omittingStream struct {
	grpc.ClientStream
	hasOmitted *atomic.Bool
}

func (s omittingStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if response, isWatch := message.(*pb.WatchResponse); isWatch && len(response.Events) > 0 &&
		!s.hasOmitted.Swap(true) {
		for _, event := range response.Events {
			event.PrevKv = nil
		}
	}
	return err
}

func TestWatchHasThePreviousValuesThatEtcdOmitsAtItsStart(t *testing.T) {
	cluster := newRealCluster(t, *sourceBinary, 1)
	cluster.start()
	var hasOmitted atomic.Bool
	client, err := etcd.NewClient(cluster.addresses, insecure.NewCredentials(), grpc.WithStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
			open grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			stream, err := open(ctx, description, connection, method, options...)
			return omittingStream{stream, &hasOmitted}, err
		}))
	testsupport.RequireNoError(t, err)
	t.Cleanup(client.Close)
	gateway := &etcd.Gateway{
		Site: etcd.Site{Clusters: [2]etcd.Cluster{client, client}, Clock: etcd.SystemClock{}, Migration: migrationID},
	}
	err = gateway.CreateIdentity(t.Context(), migrationID)
	testsupport.RequireNoError(t, err)
	(&realSite{tb: t}).startTasks(len(sides), func(ctx context.Context, index int) {
		gateway.PollEpoch(ctx, sides[index])
	})
	// The last delete has no previous value, because its key is new in that revision.
	for _, request := range []*pb.TxnRequest{newTxn(newPut("a", "first", 0)), newTxn(newDelete("a", "")),
		newTxn(newNested(newTxn(newPut("b", "", 0))), newNested(newTxn(newDelete("b", ""))))} {
		_, err := gateway.Txn(t.Context(), request)
		testsupport.RequireNoError(t, err)
	}

	for after, expected := range [][]string{2: {"", "first", "", ""}, 4: {"", ""}} {
		if expected == nil {
			continue
		}
		var actual []string
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		_ = gateway.Watch(ctx, int64(after), true, func(revisions []protocol.Revision) {
			for _, revision := range revisions {
				for _, event := range revision.Events {
					actual = append(actual, string(event.PrevKv.GetValue()))
				}
			}
			if len(actual) >= len(expected) {
				cancel()
			}
		})
		cancel()
		if !slices.Equal(actual, expected) || !hasOmitted.Load() {
			t.Errorf("after revision %d the previous values are %q, expected %q", after, actual, expected)
		}
	}
}
