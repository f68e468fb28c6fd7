package etcd

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	firstViewTimeout = 400 * time.Millisecond
	// Only the leader counts expiries, and each page of metrics costs etcd milliseconds. So a leader's are read once in
	// leaderMetricsPollCount polls, and a follower's, for its quota, ten times less often.
	leaderMetricsPollCount = 20
	minCountInterval       = 5 * time.Second
	// A count walks the member's whole index, so the next one waits countRestFactor times as long as it took.
	countRestFactor = 200
)

// contentCounts describes the clients' data on one cluster.
type contentCounts struct {
	keyCount, leaseCount int64
	isKnown              bool
}

func formatMemberID(id uint64) string {
	if id == 0 {
		return ""
	}
	return fmt.Sprintf("%x", id)
}

// isSpaceAlarm takes an entry of StatusResponse.Errors, in which etcd lists the alarms of all members as text.
func isSpaceAlarm(text string) bool { return strings.Contains(text, pb.AlarmType_NOSPACE.String()) }

// copyProgress copies what only a node of v2 reports about its disk, its apply loop and its peers.
func copyProgress(to, from *replication.Status) {
	to.LogWriteAge, to.IsDiskFull = from.LogWriteAge, from.IsDiskFull
	to.BulkProgressAge, to.ConnectedPeers = from.BulkProgressAge, from.ConnectedPeers
}

func (a *Adapter) pollMember(ctx context.Context, side protocol.Side, polled *member) {
	// A command that reads the first views then gets whatever the cluster can tell.
	completeFirstView := sync.OnceFunc(func() {
		ctx, cancel := context.WithTimeout(ctx, firstViewTimeout)
		defer cancel()
		_ = a.monitor.Refresh(ctx, side)
		a.refreshMetrics(ctx, side, polled.address)
		select {
		case <-a.counted[side]:
		case <-ctx.Done():
		}
	})
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, a.PollInterval) {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		var answering peer.Peer
		sentAt := time.Now()
		response, err := pb.NewMaintenanceClient(polled).Status(callContext, &pb.StatusRequest{}, grpc.Peer(&answering))
		cancel()
		if err == nil {
			completeFirstView()
		}
		a.recordPoll(polled.address, err, func(server *polledServer) {
			server.recordCertificate(answering.AuthInfo)
			header := response.Header
			server.view.RoundTrip = time.Since(sentAt)
			server.view.Status = &replication.Status{
				Node: formatMemberID(header.MemberId), Leader: formatMemberID(response.Leader), Term: response.RaftTerm,
				Instance: replication.InstanceID(header.ClusterId), Position: newPosition(header.Revision),
				DatabaseBytes: response.DbSizeInUse, DataBytes: response.DbSize,
				Adapter: replication.AdapterStatus{HasSpaceAlarm: slices.ContainsFunc(response.Errors, isSpaceAlarm)},
			}
			if node := a.connections.Clients[side].v2Nodes[polled.address]; node != nil {
				node.nameStatus(server.view.Status)
				copyProgress(server.view.Status, node.status.Load())
			}
		})
	}
}

func (a *Adapter) pollMetrics(ctx context.Context, side protocol.Side, address string) {
	for roundIndex := 1; wakeup.Sleep(ctx, leaderMetricsPollCount*a.PollInterval); roundIndex++ {
		a.mutex.Lock()
		status := a.servers[address].view.Status
		a.mutex.Unlock()
		if status != nil && (status.Leader == status.Node || roundIndex%10 == 0) {
			a.refreshMetrics(ctx, side, address)
		}
	}
}

// refreshMetrics ignores an error, which an inspection reports.
func (a *Adapter) refreshMetrics(ctx context.Context, side protocol.Side, address string) {
	if metrics, err := a.connections.readMetrics(ctx, side, address); err == nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.servers[address].metrics = metrics
	}
}

func (a *Adapter) pollCounts(ctx context.Context, side protocol.Side) {
	markCounted := sync.OnceFunc(func() { close(a.counted[side]) })
	for rest := time.Duration(0); wakeup.Sleep(ctx, rest); {
		start := time.Now()
		counts, err := a.connections.countContents(ctx, side)
		if err != nil {
			rest = a.PollInterval
			continue
		}
		rest = min(max(minCountInterval, countRestFactor*time.Since(start)), time.Minute)
		a.mutex.Lock()
		a.counts[side] = counts
		a.mutex.Unlock()
		markCounted()
	}
}

func (c *Connections) countContents(ctx context.Context, side protocol.Side) (contentCounts, error) {
	leaseIDs, err := c.Clusters[side].ListLeaseIDs(ctx)
	if err != nil {
		return contentCounts{}, err
	}
	keyCount, err := c.Clients[side].countClientKeys(ctx)
	return contentCounts{keyCount, int64(len(leaseIDs)), true}, err
}

// GetView returns the latest status of each member of side.
func (a *Adapter) GetView(side protocol.Side) (view cluster.View) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var shared replication.Status
	if a.monitor != nil {
		shared = a.describeCluster(side)
		shared.Adapter.Obstacle, shared.Adapter.BlocksTakeover = a.director.GetObstacle(side)
	}
	shared.KeyCount, shared.LeaseCount = a.counts[side].keyCount, a.counts[side].leaseCount
	shared.Adapter.LacksCounts = !a.counts[side].isKnown
	planned := []plan.Cluster{a.site.Source, a.site.Target}[side]
	shared.Version = planned.Version.String()
	for _, address := range planned.Endpoints {
		node := a.getView(address)
		if own := node.Status; own != nil {
			status, metrics := shared, a.servers[address].metrics
			status.Node, status.Leader, status.Term, status.Instance = own.Node, own.Leader, own.Term, own.Instance
			status.IsLeader, status.Serving = own.Leader == own.Node, own.Leader != ""
			status.DatabaseBytes, status.DataBytes = own.DatabaseBytes, own.DataBytes
			status.Adapter.HasSpaceAlarm = own.Adapter.HasSpaceAlarm
			copyProgress(&status, own)
			status.MaxDatabaseBytes, status.ExpiredLeaseCount = metrics.quotaBytes, metrics.expiredLeaseCount
			// A member that was restored from another snapshot has another revision.
			status.Staged.Complete = status.Staged.Complete && own.Position == shared.Position
			node.Status = &status
		}
		view.Nodes = append(view.Nodes, node)
	}
	return view
}
