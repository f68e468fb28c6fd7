package etcd

import (
	"context"
	"encoding/json"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	statusServiceName = "cutover.EtcdGateway"
	statusMethodName  = "GetStatus"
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
	// Hosts counts the connections, including the caller's.
	Hosts []replication.HostClients
}

// ReadGatewayStatus asks the gateway at the other end of connection, which is dialled like an etcd member.
func ReadGatewayStatus(ctx context.Context, connection grpc.ClientConnInterface, options ...grpc.CallOption,
) (status GatewayStatus, err error) {
	var response wrapperspb.BytesValue
	err = connection.Invoke(ctx, "/"+statusServiceName+"/"+statusMethodName, &emptypb.Empty{}, &response, options...)
	if err == nil {
		err = json.Unmarshal(response.Value, &status)
	}
	return status, err
}

// RegisterGatewayStatus adds the service that ReadGatewayStatus calls.
func RegisterGatewayStatus(registrar grpc.ServiceRegistrar, getStatus func() GatewayStatus) {
	handleCall := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		if err := decode(&emptypb.Empty{}); err != nil {
			return nil, err
		}
		data, err := json.Marshal(getStatus())
		return wrapperspb.Bytes(data), err
	}
	registrar.RegisterService(&grpc.ServiceDesc{ServiceName: statusServiceName, HandlerType: (*any)(nil),
		Methods: []grpc.MethodDesc{{MethodName: statusMethodName, Handler: handleCall}}}, struct{}{})
}
