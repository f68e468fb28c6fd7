package store

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
)

// GetStatus implements replication.Endpoint.
func (n *Node) GetStatus(_ context.Context, request *replication.StatusRequest) (*replication.Status, error) {
	v, raft := n.current.Load(), n.raft.GetState()
	stats := v.Keys.GetStats()
	status := &replication.Status{
		Node: n.config.Name, Version: n.format.String(), BuildVersion: version.Current, Instance: n.GetInstance(),
		Leader: raft.Leader, IsLeader: raft.IsLeader, Term: raft.Term, Recovering: raft.Recovering,
		WasVacantAtStart: n.wasVacantAtStart, IsLagging: raft.IsLagging || raft.IsDegraded,
		Membership: n.GetMembership(), MissingMembers: raft.Wait.MissingMembers, NeedsRestore: raft.Wait.NeedsRestore,
		KeyCount: stats.KeyCount, LeaseCount: int64(v.LeaseCount), DataBytes: stats.LiveBytes + stats.HistoryBytes,
		ExpiredLeaseCount: v.ExpiredLeaseCount, FailedRequestCount: n.failedRequestCount.Load(),
		Staged: n.seed.getProgress(), MirroringBridge: n.readers.getActiveBridge(time.Now()),
		ConnectedPeers: n.raft.ListConnectedPeers(), LogWriteAge: n.raft.GetLogWriteAge(), Headroom: *n.headroom.Load(),
		Retention: replication.Retention{
			ChangeBytesPerSecond: n.changeBytesPerSecond.Load(), NodeLimitBytes: n.config.Space.getRetentionLimit(),
		},
		UnixMicroseconds: time.Now().UnixMicro(), LastBackupUnixMicroseconds: n.backups.completedAt.Load(),
	}
	_, status.Membership.HasEtcdEpochKey, _ = v.readEtcdEpoch() // A view that cannot be read serves no step either.
	n.health.fillStatus(v, status)
	n.relays.fillStatus(request, status)
	n.bulk.fillStatus(status)
	n.fillSpaceStatus(v.View, status)
	n.fillGroups(status)
	if request != nil && request.ListsSessions {
		status.Sessions = n.listSessions()
	}
	return status, nil
}

// GetInstance returns the id of the node's cluster, or 0 until it has joined.
func (n *Node) GetInstance() replication.InstanceID {
	return replication.InstanceID(n.raft.GetInstance())
}
