package etcd

import (
	"cmp"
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
	"github.com/zorvanne/cutover/internal/network"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

// maxGatewayContactAge is the idle time of a cluster past which a gateway does not count as reaching it.
const maxGatewayContactAge = 500 * time.Millisecond

// newGatewayConnection dials again every retryInterval while it has no connection.
func newGatewayConnection(site plan.Site, dial network.DialFunc, address string, retryInterval time.Duration,
) (*grpc.ClientConn, error) {
	credentials, err := newCredentials(site.Source.TLS, site.GatewayTLS.CA)
	if err != nil {
		return nil, err
	}
	reconnection := backoff.Config{BaseDelay: retryInterval, Multiplier: 1, MaxDelay: retryInterval}
	return grpc.NewClient("passthrough:///"+address, grpc.WithContextDialer(dial),
		grpc.WithTransportCredentials(credentials),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnection, MinConnectTimeout: callTimeout}))
}

func (a *Adapter) pollGateway(ctx context.Context, address string) {
	connection, err := newGatewayConnection(a.site, a.dial, address, a.PollInterval)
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
			server.view.Status = &replication.Status{
				Node: status.Name, Serving: status.isServing(),
				FailedRequestCount: status.FailedRequestCount, UnmanagedHosts: status.Hosts, Bridges: status.Bridges,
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

// describeCluster needs a.mutex.
func (a *Adapter) describeCluster(side protocol.Side) replication.Status {
	var gateways []GatewayStatus
	for _, address := range a.site.ListGateways() {
		if a.getView(address).IsRecent() {
			gateways = append(gateways, a.servers[address].gateway)
		}
	}
	status := a.monitor.DescribeWithGateways(side, gateways)
	for _, gateway := range gateways {
		if uint64(gateway.Migration) != a.site.Migration {
			status.Adapter.ForeignGateway = gateway.Name
		}
	}
	return status
}

// DescribeWithGateways is DescribeCluster with what the gateways that answer have measured. That replaces what the
// caller's own failed reads suggest, because only the gateways decide whether clients are served.
func (m *Monitor) DescribeWithGateways(side protocol.Side, gateways []GatewayStatus) replication.Status {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.Clock.GetTime()
	status := m.view.describeCluster(side, now)
	if sender, epoch := m.view.findSender(); epoch.IsSync() {
		status.Lag = min(status.Lag, max(m.view.getProvenLag(now), getLongestWait(gateways, sender.GetOther())))
		if side == sender {
			// Clients would lose their leases, although the mirror has no lag.
			status.Lag = max(status.Lag, m.measureRenewalWait(gateways, side.GetOther(), now))
		}
	}
	if len(gateways) == 0 {
		status.Adapter.GatewayProblem, status.Adapter.LacksGatewayReports = "no gateway answers", true
		return status
	}
	for _, gateway := range gateways {
		if !gateway.reachesCluster(side) {
			status.Adapter.GatewayProblem = fmt.Sprintf("gateway %q does not reach cluster %s", gateway.Name,
				status.Cluster)
		}
		if gateway.Epoch.Primary == side {
			status.WriteLatency = max(status.WriteLatency, gateway.WriteLatency)
		}
	}
	status.PeerContactAge = getMinContactAge(gateways, side.GetOther())
	status.RelayIdleTime = status.PeerContactAge
	status.Adapter.TransientStall = getTransientStall(gateways)
	return status
}

// reconnectionDelay is how long after a gateway's probes its connection for renewals may recover from a cut. TCP's
// backoff makes it that long, until unreachableTimeout replaces the connection.
const reconnectionDelay = 2 * time.Second

// measureRenewalWait returns the longest ConfirmationWaits.Renewal, without the time that a gateway's own cut from
// standby explains, and only since standby last completed any gateway's renewal. It needs m.mutex.
func (m *Monitor) measureRenewalWait(gateways []GatewayStatus, standby protocol.Side, now time.Duration,
) (longest time.Duration) {
	for _, gateway := range gateways {
		if !gateway.reachesCluster(standby) {
			m.reconnectionTimes[gateway.Name] = now + reconnectionDelay
		}
		if gateway.Waits != nil && gateway.Epoch.Primary != standby {
			longest = max(longest, min(gateway.Waits.Renewal, now-m.reconnectionTimes[gateway.Name]))
		}
	}
	for _, gateway := range gateways {
		if gateway.Waits != nil && gateway.Waits.SinceRenewal != nil && gateway.Epoch.Primary != standby {
			longest = min(longest, *gateway.Waits.SinceRenewal)
		}
	}
	return longest
}

func (s GatewayStatus) reachesCluster(side protocol.Side) bool {
	return s.ContactAge[side] <= maxGatewayContactAge
}

// isServing is false in sync mode without the standby too, because the gateway can then release no result.
func (s GatewayStatus) isServing() bool {
	return !s.RefusesPrimary && s.reachesCluster(s.Epoch.Primary) &&
		(!s.Epoch.IsSync() || s.reachesCluster(s.Epoch.Primary.GetOther()))
}

// getMinContactAge needs at least one gateway.
func getMinContactAge(gateways []GatewayStatus, side protocol.Side) time.Duration {
	age := gateways[0].ContactAge[side]
	for _, gateway := range gateways {
		age = min(age, gateway.ContactAge[side])
	}
	return age
}

// getLongestWait ignores a gateway that does not reach the standby, because it would wait whatever the mirror does.
func getLongestWait(gateways []GatewayStatus, standby protocol.Side) (longest time.Duration) {
	for _, gateway := range gateways {
		if gateway.reachesCluster(standby) {
			longest = max(longest, cmp.Or(gateway.Waits, &ConfirmationWaits{Oldest: gateway.WriteLatency}).Oldest)
		}
	}
	return longest
}

// getTransientStall returns replication.AdapterStatus.TransientStall. A source that answers no read counts only during
// a bulk write: a detach costs no seed, and resumes writes sooner than a wait would.
func getTransientStall(gateways []GatewayStatus) (stall time.Duration) {
	targetAge := getMinContactAge(gateways, protocol.Target)
	for _, gateway := range gateways {
		isLost := func(side protocol.Side) bool {
			return !gateway.reachesCluster(side) && !gateway.IsQuorumRunning[side]
		}
		if gateway.Waits == nil || slices.ContainsFunc(sides, isLost) {
			continue
		}
		stall = max(stall, gateway.Waits.BulkWrite)
		if targetAge > maxGatewayContactAge {
			stall = max(stall, targetAge)
		}
	}
	return stall
}
