package etcdapi

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/zorvanne/cutover/internal/wire/etcdconn"
)

// healthServer implements gRPC's health service. Like etcd, it knows only the service "", which is the whole server.
type healthServer struct {
	healthpb.UnimplementedHealthServer
}

// getServingStatus reports no outage that a promote or an election can cause, so a load balancer keeps its servers.
func getServingStatus(call *etcdconn.Call, service string) healthpb.HealthCheckResponse_ServingStatus {
	switch {
	case service != "":
		return healthpb.HealthCheckResponse_SERVICE_UNKNOWN
	case call.IsServerUnusable() || call.GetOutage() >= longOutageTimeout:
		return healthpb.HealthCheckResponse_NOT_SERVING
	}
	return healthpb.HealthCheckResponse_SERVING
}

func (healthServer) Check(ctx context.Context, request *healthpb.HealthCheckRequest,
) (*healthpb.HealthCheckResponse, error) {
	current := getServingStatus(etcdconn.GetCall(ctx), request.GetService())
	if current == healthpb.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, status.Error(codes.NotFound, "cutover: the health service knows only the empty service name")
	}
	return &healthpb.HealthCheckResponse{Status: current}, nil
}

func (healthServer) Watch(request *healthpb.HealthCheckRequest, stream healthpb.Health_WatchServer) error {
	call := etcdconn.GetCall(stream.Context())
	ticker := time.NewTicker(healthCheckInterval)
	defer ticker.Stop()
	for sent := healthpb.HealthCheckResponse_UNKNOWN; ; {
		if current := getServingStatus(call, request.GetService()); current != sent {
			if err := stream.Send(&healthpb.HealthCheckResponse{Status: current}); err != nil {
				return err
			}
			sent = current
		}
		select {
		case <-ticker.C:
		case <-call.GetStopSignal():
			return errStopping
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}
