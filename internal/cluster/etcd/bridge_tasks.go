package etcd

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/replication"
)

// errorLogInterval separates two log lines about one standby. Each task fails many times a second while it is down.
const errorLogInterval = 5 * time.Second

// RunBridge runs the bridge of the given rank between the real clusters until ctx ends.
func (c *Connections) RunBridge(ctx context.Context, rank int, logger *slog.Logger) error {
	var mutex sync.Mutex
	var logTimes [2]time.Time
	bridge := &Bridge{Site: c.Site, Rank: rank, ReportError: func(standby protocol.Side, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(logTimes[standby]) >= errorLogInterval {
			logTimes[standby] = time.Now()
			logger.Warn("cannot mirror or renew leases", "to", c.planned[standby].Name, "error", err)
		}
	}}
	for _, side := range sides {
		transport, err := c.NewTransport(side)
		if err != nil {
			return err
		}
		bridge.Transports[side] = transport
	}
	var group sync.WaitGroup
	for _, side := range sides {
		group.Go(func() { bridge.Mirror(ctx, side) })
		group.Go(func() { bridge.MaintainLeases(ctx, side) })
	}
	group.Wait()
	return nil
}

// GetProbedView says which members of side answer this process, and which of them leads.
func (c *Connections) GetProbedView(side protocol.Side) (view cluster.View) {
	client := c.Clients[side]
	client.mutex.Lock()
	defer client.mutex.Unlock()
	for _, probed := range client.members {
		node := cluster.NodeView{Address: probed.address, Err: probed.probeErr}
		if status := probed.status; probed.isUsable(time.Now()) {
			node.Status = &replication.Status{IsLeader: status.Leader == status.Header.MemberId, Term: status.RaftTerm}
		}
		view.Nodes = append(view.Nodes, node)
	}
	return view
}
