package etcd

import (
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/test/bufconn"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/test/testsupport"
)

const slowHashDuration = 10 * time.Minute

// hashingMember takes slowHashDuration for a hash. With isPaused it answers no health check.
type hashingMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedMaintenanceServer
	healthpb.UnimplementedHealthServer
	isPaused bool
}

func (*hashingMember) Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{Header: newScriptedHeader()}, nil
}

func (*hashingMember) HashKV(ctx context.Context, _ *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	wakeup.Sleep(ctx, slowHashDuration)
	return &pb.HashKVResponse{}, ctx.Err()
}

func (m *hashingMember) Check(ctx context.Context, _ *healthpb.HealthCheckRequest,
) (*healthpb.HealthCheckResponse, error) {
	if m.isPaused {
		<-ctx.Done()
	}
	return &healthpb.HealthCheckResponse{}, ctx.Err()
}

func TestInspectionWaitsForASlowHashButNotForAPausedMember(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			listener, server, served := bufconn.Listen(1<<16), grpc.NewServer(), &hashingMember{isPaused: isPaused}
			pb.RegisterKVServer(server, served)
			pb.RegisterMaintenanceServer(server, served)
			healthpb.RegisterHealthServer(server, served)
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
			connection, err := grpc.NewClient("passthrough:member",
				grpc.WithTransportCredentials(insecure.NewCredentials()),
				grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return listener.Dial() }))
			testsupport.RequireNoError(t, err)
			defer connection.Close()
			inspected := &inspection{Connections: &Connections{}}
			inspected.members[protocol.Source] = []inspectedMember{{
				member: &member{memberConnections: &memberConnections{ClientConn: connection}},
				status: &pb.StatusResponse{Header: newScriptedHeader()},
			}}

			start := time.Now()
			err = inspected.compareHashes(t.Context(), protocol.Source)
			if !isPaused {
				testsupport.RequireNoError(t, err)
			} else if err == nil || !strings.Contains(err.Error(), "no health check") ||
				time.Since(start) > 2*watchdogTimeout {
				t.Errorf("error = %v after %v, expected the watchdog's", err, time.Since(start))
			}
		})
	}
}
