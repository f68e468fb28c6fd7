package bench

import (
	"context"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/test/testsupport"
)

// laggingStandby was seeded at revision 2, and is at head. It answers a watch with its first revision only.
type laggingStandby struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	head int64
}

func (s *laggingStandby) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: s.head},
		Kvs: []*mvccpb.KeyValue{{CreateRevision: 2}}}, nil
}

// Watch reports that the standby has advanced far meanwhile.
func (s *laggingStandby) Watch(stream pb.Watch_WatchServer) error {
	request, err := stream.Recv()
	header := &pb.ResponseHeader{Revision: s.head + 2*maxWatchBacklog}
	put := &mvccpb.Event{Kv: &mvccpb.KeyValue{ModRevision: request.GetCreateRequest().GetStartRevision()}}
	for _, response := range []*pb.WatchResponse{{Created: true}, {Events: []*mvccpb.Event{put}}} {
		if response.Header = header; err == nil {
			err = stream.Send(response)
		}
	}
	<-stream.Context().Done()
	return err
}

func TestDirectWatchSkipsALongBacklogOfAStandby(t *testing.T) {
	for head, expectedFirst := range map[int64]int64{maxWatchBacklog: 2, 2 * maxWatchBacklog: 2 * maxWatchBacklog} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testsupport.RequireNoError(t, err)
		server, standby := grpc.NewServer(), &laggingStandby{head: head}
		pb.RegisterKVServer(server, standby)
		pb.RegisterWatchServer(server, standby)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		reader, err := newEtcdReader(t.Context(),
			plan.Cluster{Version: codec.Etcd, Endpoints: []string{listener.Addr().String()}}, nil)
		testsupport.RequireNoError(t, err)
		reader.idleTimeout = time.Minute
		reader.watchMember(t.Context(), reader.members[0])
		if first := reader.histories[0].getLast(); int64(first) != expectedFirst {
			t.Errorf("at revision %d the watch began at %d, expected %d", head, first, expectedFirst)
		}
	}
}
