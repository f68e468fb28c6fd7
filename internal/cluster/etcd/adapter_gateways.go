package etcd

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/peer"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
)

// maxGatewayContactAge is the idle time of a cluster past which a gateway does not count as reaching it.
const maxGatewayContactAge = 500 * time.Millisecond

func (a *Adapter) pollGateway(ctx context.Context, address string) {
	credentials, err := newCredentials(a.site.Source.TLS, a.site.GatewayTLS.CA)
	var connection *grpc.ClientConn
	if err == nil {
		reconnection := backoff.Config{BaseDelay: a.PollInterval, Multiplier: 1, MaxDelay: a.PollInterval}
		connection, err = grpc.NewClient("passthrough:///"+address, grpc.WithContextDialer(a.dial),
			grpc.WithTransportCredentials(credentials),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnection, MinConnectTimeout: callTimeout}))
	}
	if err != nil {
		a.recordPoll(address, err, nil)
		return
	}
	defer connection.Close()
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, a.PollInterval) {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		var answering peer.Peer
		status, err := ReadGatewayStatus(callContext, connection, grpc.Peer(&answering))
		cancel()
		a.recordPoll(address, err, func(server *polledServer) {
			server.gateway = status
			server.recordCertificate(answering.AuthInfo)
			hasContact := status.ContactAge[status.Epoch.Primary] <= maxGatewayContactAge
			server.view.Status = &replication.Status{
				Node: status.Name, Serving: hasContact && !status.RefusesPrimary,
				FailedRequestCount: status.FailedRequestCount, UnmanagedHosts: status.Hosts,
			}
		})
	}
}

// GetGatewayView returns the latest status of each gateway.
func (a *Adapter) GetGatewayView() (view cluster.View) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, address := range a.site.ListGateways() {
		view.Nodes = append(view.Nodes, a.getView(address))
	}
	return view
}

// addGatewayReports needs a.mutex.
func (a *Adapter) addGatewayReports(status *replication.Status, side protocol.Side) {
	var gateways []GatewayStatus
	for _, address := range a.site.ListGateways() {
		if a.getView(address).IsRecent() {
			gateways = append(gateways, a.servers[address].gateway)
		}
	}
	for _, gateway := range gateways {
		if uint64(gateway.Migration) != a.site.Migration {
			status.Adapter.ForeignGateway = gateway.Name
		}
	}
	AddGatewayReports(status, side, gateways)
}

// AddGatewayReports completes a status of side with what the gateways that answer have measured. Their contact with
// the other cluster replaces the caller's own, because only theirs decides whether clients are served.
func AddGatewayReports(status *replication.Status, side protocol.Side, gateways []GatewayStatus) {
	if len(gateways) == 0 {
		status.Adapter.GatewayProblem = "no gateway answers"
		return
	}
	var contactAges []time.Duration
	for _, gateway := range gateways {
		contactAges = append(contactAges, gateway.ContactAge[side.GetOther()])
		if gateway.ContactAge[side] > maxGatewayContactAge {
			status.Adapter.GatewayProblem = fmt.Sprintf("gateway %q does not reach cluster %s", gateway.Name,
				status.Cluster)
		}
		if gateway.Epoch.Primary == side {
			status.WriteLatency = max(status.WriteLatency, gateway.WriteLatency)
		}
	}
	status.PeerContactAge = slices.Min(contactAges)
	status.RelayIdleTime = status.PeerContactAge
}
