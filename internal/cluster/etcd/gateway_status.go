package etcd

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	statusServiceName = "cutover.EtcdGateway"
	statusMethodName  = "GetStatus"
	statusMethod      = "/" + statusServiceName + "/" + statusMethodName

	bridgeReportInterval = replication.BridgeReportLifetime / 8
	maxBridgeReportBytes = 16 << 10
)

// GatewayStatus describes a gateway. It travels as JSON.
type GatewayStatus struct {
	Name string
	// Migration is that of the gateway's plan.
	Migration protocol.MigrationID `json:",omitempty"`
	// RefusesPrimary is true if the cluster that Epoch names is foreign or reverted.
	RefusesPrimary bool `json:",omitempty"`
	// Epoch is the one that the gateway follows.
	Epoch protocol.Epoch
	// ContactAge is indexed by protocol.Side. It is the time since a member last answered a linearizable read, or
	// else since the gateway's start plus an hour.
	ContactAge [2]time.Duration
	// IsQuorumRunning is Liveness.IsQuorumRunning, by protocol.Side.
	IsQuorumRunning [2]bool
	// Waits is nil from v0.3.0.
	Waits *ConfirmationWaits `json:",omitempty"`
	// FailedRequestCount counts the requests without an answer from etcd, since the gateway's start.
	FailedRequestCount int64
	// WriteLatency is that of the longest write that ended in the last second or two, or that still waits.
	WriteLatency time.Duration
	// Hosts counts the connections, except those that have asked for this status.
	Hosts []replication.HostClients
	// Bridges is nil from v0.3.0.
	Bridges *replication.BridgeList `json:",omitempty"`
	// Certificates holds the gateway's own.
	Certificates []replication.Certificate `json:",omitempty"`
}

// ReadGatewayStatus asks the gateway at the other end of connection, which is dialled like an etcd member.
func ReadGatewayStatus(ctx context.Context, connection grpc.ClientConnInterface, options ...grpc.CallOption,
) (status GatewayStatus, err error) {
	var response wrapperspb.BytesValue
	err = connection.Invoke(ctx, statusMethod, &emptypb.Empty{}, &response, options...)
	if err == nil {
		err = json.Unmarshal(response.Value, &status)
	}
	return status, err
}

// ReportBridge sends getReport's result to each gateway of site until ctx ends. Nothing else shows that a bridge runs
// before a seed. A gateway that cannot be reached shows as the lack of a report, and delays no other.
func ReportBridge(ctx context.Context, site plan.Site, dial network.DialFunc, getReport func() replication.BridgeReport,
) {
	var tasks sync.WaitGroup
	for _, address := range site.ListGateways() {
		tasks.Go(func() {
			connection, err := newGatewayConnection(site, dial, address, bridgeReportInterval)
			if err != nil {
				return // OpenSite reports an invalid file.
			}
			defer connection.Close()
			for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, bridgeReportInterval) {
				data, _ := json.Marshal(getReport()) // It has only strings and numbers.
				callContext, cancel := context.WithTimeout(ctx, replication.BridgeReportLifetime)
				_ = connection.Invoke(callContext, statusMethod, wrapperspb.Bytes(data), &emptypb.Empty{})
				cancel()
			}
		})
	}
	tasks.Wait()
}

// RegisterGatewayStatus adds the service that ReadGatewayStatus and ReportBridge call. getStatus gets nil from the
// former.
func RegisterGatewayStatus(
	registrar grpc.ServiceRegistrar, getStatus func(context.Context, *replication.BridgeReport) GatewayStatus,
) {
	answerRequest := func(ctx context.Context, request any) (any, error) {
		var report *replication.BridgeReport
		if data := request.(*wrapperspb.BytesValue).Value; len(data) > maxBridgeReportBytes {
			return nil, fmt.Errorf("the bridge's report has %d bytes; the limit is %d", len(data), maxBridgeReportBytes)
		} else if len(data) > 0 {
			if err := json.Unmarshal(data, &report); err != nil {
				return nil, fmt.Errorf("decode the bridge's report: %w", err)
			}
		}
		data, err := json.Marshal(getStatus(ctx, report))
		return wrapperspb.Bytes(data), err
	}
	handleCall := func(
		_ any, ctx context.Context, decode func(any) error, intercept grpc.UnaryServerInterceptor,
	) (any, error) {
		var request wrapperspb.BytesValue
		if err := decode(&request); err != nil {
			return nil, err
		}
		if intercept == nil {
			return answerRequest(ctx, &request)
		}
		return intercept(ctx, &request, &grpc.UnaryServerInfo{FullMethod: statusMethod}, answerRequest)
	}
	registrar.RegisterService(&grpc.ServiceDesc{ServiceName: statusServiceName, HandlerType: (*any)(nil),
		Methods: []grpc.MethodDesc{{MethodName: statusMethodName, Handler: handleCall}}}, struct{}{})
}
