package proxy

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// Status describes a Proxy at one moment.
type Status struct {
	// ClientCount excludes the standby connections.
	ClientCount, StandbyCount int64
	// IsCutOff is that of mux.GatewayState.
	IsCutOff bool
	// Slowness is that of admission.NodeLoad.
	Slowness time.Duration
	// Nodes is sorted by cluster and address.
	Nodes []NodeStatus
	// The remaining counts are totals since Start. RequestCount excludes renewals, and includes ShedCount, the
	// requests that were refused for lack of memory or had waited too long.
	RequestCount, RenewalCount, ShedCount int64
	UpdateCount, RefusedSessionCount      int64
	// LostNodeCount counts the connections to nodes that have failed.
	LostNodeCount int64
	// MoveRequestCount counts the clients that were asked to leave this gateway because it was slow.
	MoveRequestCount int64
}

// NodeStatus describes the connection to one node.
type NodeStatus struct {
	Cluster kv.ClusterName
	Address string
	// Problem says why the node gets no sessions. It is empty if it does.
	Problem      string
	SessionCount int64
	// WaitingCount counts the requests that wait in the gateway, and QueueDelay is their longest recent wait.
	WaitingCount int64
	QueueDelay   time.Duration
}

type counters struct {
	requestCount, renewalCount, shedCount, updateCount, refusedSessionCount, lostNodeCount,
	moveRequestCount atomic.Int64
}

// GetStatus returns the current status.
func (p *Proxy) GetStatus() Status {
	status := Status{
		ClientCount: p.countClients(), StandbyCount: p.CountStandbys(), IsCutOff: p.state.Load().IsCutOff,
		Slowness: time.Duration(p.slowness.Load()), MoveRequestCount: p.counters.moveRequestCount.Load(),
		RequestCount: p.counters.requestCount.Load(), RenewalCount: p.counters.renewalCount.Load(),
		ShedCount: p.counters.shedCount.Load(), UpdateCount: p.counters.updateCount.Load(),
		RefusedSessionCount: p.counters.refusedSessionCount.Load(), LostNodeCount: p.counters.lostNodeCount.Load(),
	}
	for _, known := range *p.nodes.Load() {
		described := NodeStatus{Cluster: known.cluster, Address: known.target.Address}
		connected, err := known.getLink()
		if err == nil {
			err = connected.connection.Err()
		}
		if err != nil {
			described.Problem = err.Error()
		} else {
			connected.fillStatus(&described)
		}
		status.Nodes = append(status.Nodes, described)
	}
	slices.SortFunc(status.Nodes, func(a, b NodeStatus) int {
		return cmp.Or(cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.Address, b.Address))
	})
	return status
}
