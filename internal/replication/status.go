package replication

import (
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/kv"
)

// GroupClients counts one group's sessions on one node.
type GroupClients struct {
	Group string `field:"1" json:"group"`
	// ActiveCount counts responsive clients that depend on this node.
	ActiveCount int64 `field:"2" json:"active_count"`
	// UnresponsiveCount counts active sessions whose client has stopped answering.
	UnresponsiveCount int64 `field:"3" json:"unresponsive_count"`
	IdleCount         int64 `field:"4" json:"idle_count"`
	WatchCount        int64 `field:"5" json:"watch_count"`
	// MisplacedCount counts those of ActiveCount that are assigned to the other cluster.
	MisplacedCount int64 `field:"6" json:"misplaced_count"`
	// ReportedEpoch is the highest group epoch that a client has reported to this node, up to MaxReportedEpoch.
	ReportedEpoch kv.GroupEpoch `field:"7" json:"-"`
	// ShedCount counts the group's requests that the node has shed since it started.
	ShedCount int64 `field:"8" json:"shed_count"`
	// QueueDelay is the longest recent wait of one of the group's requests for admission.
	QueueDelay time.Duration `field:"9" json:"queue_delay_ns"`
	// PoolCount counts those of ActiveCount that carry a server's stock etcd clients.
	PoolCount int64 `field:"10" json:"pool_count"`
}

// Status is one node's view of itself and its cluster.
type Status struct {
	Cluster kv.ClusterName `field:"1" json:"cluster"`
	Node    string         `field:"2" json:"node"`
	// Version is "v1" or "v2".
	Version string `field:"3" json:"version"`
	// Leader is the Raft leader's node name, or empty.
	Leader   string `field:"4" json:"leader"`
	IsLeader bool   `field:"5" json:"is_leader"`
	Term     uint64 `field:"6" json:"term"`
	// Recovering is true until a restarted node has caught up and may vote.
	Recovering bool `field:"7" json:"recovering"`
	// MissingMembers names the unresponsive nodes without which this one cannot join, because they may hold the only
	// copy of a write.
	MissingMembers []string `field:"33" json:"missing_members,omitempty"`
	// NeedsRestore means that this node cannot join, because most data directories are copies, empty or corrupt.
	NeedsRestore bool `field:"34" json:"needs_restore,omitempty"`
	// WasVacantAtStart means that the checkpoint with which the process started has no keyspace. Until the node has
	// joined, Control is empty in any case. A build of feature version 4 reports false.
	WasVacantAtStart bool `field:"37" json:"-"`
	// IsLagging means that the node is catching up from more than a second behind its cluster, or that its network
	// delays its data.
	IsLagging bool `field:"59" json:"is_lagging,omitempty"`
	// Serving is kv.Notice.Serving.
	Serving bool `field:"8" json:"serving"`

	Control  Control  `field:"9" json:"control"`
	Position Position `field:"10" json:"position"`
	Digest   Digest   `field:"11" json:"digest"`
	// Visible is the last position that clients may see.
	Visible Position `field:"12" json:"released"`
	// Acknowledged is how far the other cluster is known to be.
	Acknowledged Position    `field:"13" json:"acknowledged"`
	Compaction   kv.Revision `field:"14" json:"compaction"`

	// PeerContactAge is the time since this node last got a Confirm from the other
	// cluster through a bridge, or since the link was opened. Probes run every 100 ms.
	PeerContactAge time.Duration `field:"15" json:"peer_contact_age_ns"`
	// RelayIdleTime is the part of PeerContactAge in which no bridge has sent this node anything, not even the answer
	// to a ping, or in which the bridges report the same of the other cluster. That takes one round trip, and a Confirm
	// about five. A build of feature version 2 reports 0.
	RelayIdleTime time.Duration `field:"32" json:"-"`
	// Lag is how long the oldest change that the standby lacks has been waiting, as
	// far as this node knows. A primary and a standby both report it.
	Lag time.Duration `field:"16" json:"lag_ns"`
	// WriteLatency is the longest that a write took, or has been waiting, on this
	// node in about the last second, without its wait for admission.
	WriteLatency time.Duration `field:"17" json:"write_latency_ns"`
	// Headroom sets the pace of background work.
	Headroom headroom.Reading `field:"60" json:"headroom"`
	// QueueDelay is the lowest GroupClients.QueueDelay of the groups in use: the wait of one that is within its fair
	// share.
	QueueDelay time.Duration `field:"61" json:"queue_delay_ns"`
	// LogWriteAge is for how long the node's log write in progress has lasted, or 0 if there is none.
	LogWriteAge time.Duration `field:"58" json:"log_write_age_ns,omitempty"`
	// BulkProgressAge is the time since this node or the other cluster was last seen to advance within one
	// long write, such as a large delete, or 0 if that never happened. No stall is older than that.
	BulkProgressAge time.Duration `field:"53" json:"bulk_progress_age_ns,omitempty"`

	// LockDelay is what remains of the delay that ends at Control.LockDelayEnd.
	LockDelay time.Duration `field:"38" json:"lock_delay_ns,omitempty"`
	// LongestTTL is that of the node's leases. A build of feature version 4 reports 0.
	LongestTTL time.Duration `field:"46" json:"longest_ttl_ns,omitempty"`

	KeyCount   int64 `field:"18" json:"key_count"`
	LeaseCount int64 `field:"19" json:"lease_count"`
	// DataBytes is the size of the keys and their history, which a seed copies.
	DataBytes     int64 `field:"20" json:"data_bytes"`
	RetainedBytes int64 `field:"21" json:"retained_bytes"`
	FreeDiskBytes int64 `field:"22" json:"free_disk_bytes"`
	// IsDiskFull means that the node's log or checkpoint is waiting for space.
	IsDiskFull bool `field:"55" json:"is_disk_full"`
	// DatabaseBytes is the size of the keys and their history since the compaction. From MaxDatabaseBytes on, puts and
	// grants are refused.
	DatabaseBytes    int64 `field:"50" json:"database_bytes"`
	MaxDatabaseBytes int64 `field:"51" json:"max_database_bytes"`
	// MaxRetainedBytes is the lower of the link's limit on RetainedBytes and this node's, or 0 without a link.
	MaxRetainedBytes int64     `field:"52" json:"max_retained_bytes"`
	Retention        Retention `field:"49" json:"retention"`
	// ExpiredLeaseCount and FailedRequestCount are counters since this process
	// started. The second counts requests that ended with kv.CodeUnavailable.
	ExpiredLeaseCount  int64 `field:"23" json:"expired_lease_count"`
	FailedRequestCount int64 `field:"24" json:"failed_request_count"`

	// PinnedSeed is the seed that this node can serve, or 0.
	PinnedSeed SeedID       `field:"25" json:"pinned_seed"`
	Staged     SeedProgress `field:"26" json:"staged"`

	Groups []GroupClients `field:"27" json:"groups"`
	// UnmanagedClients lists the addresses of up to 100 connections of stock etcd
	// clients, and UnmanagedHosts counts them all. A gateway reports little else.
	UnmanagedClients []string      `field:"28" json:"unmanaged_clients"`
	UnmanagedHosts   []HostClients `field:"29" json:"unmanaged_hosts"`
	// Forwarding is nil unless the node can forward its clients to the gateways.
	Forwarding *Forwarding `field:"40" json:"forwarding,omitempty"`
	// Site is set by a gateway, to the newest state that a node of its keyspace has reported.
	Site *Control `field:"41" json:"-"`
	// LibraryHosts counts the sessions of library clients on a gateway or a retired node.
	LibraryHosts []HostClients `field:"42" json:"library_hosts,omitempty"`
	// ReachesOnlyTarget is set by a gateway that gets answers from the target and from no node of the source. Those are
	// Site.GetLinkedClusters, or without a link the clusters of its plan.
	ReachesOnlyTarget bool `field:"63" json:"-"`

	// Adapter is zero for a node of v1 or v2.
	Adapter AdapterStatus `field:"56" json:"adapter,omitzero"`

	// MirroringBridge names the bridge that is reading this node's changes, if there is one.
	MirroringBridge string `field:"30" json:"mirroring_bridge"`
	// Bridges is nil from v0.3.0, and in the answer to a bridge. On an etcd site only the gateways set it.
	Bridges *BridgeList `field:"43" json:"-"`
	// ConnectedPeers names the other nodes of this cluster that have answered this node within the last second.
	ConnectedPeers []string `field:"31" json:"connected_peers"`
	// Membership is the newest that this node knows.
	Membership Membership `field:"44" json:"-"`
	// BuildVersion is the highest feature version that this node supports.
	BuildVersion version.Number `field:"54" json:"build_version"`
	// Instance is 0 until the node has joined its cluster.
	Instance InstanceID `field:"45" json:"instance,omitempty"`
	// Sessions is set only for StatusRequest.ListsSessions.
	Sessions []Session `field:"47" json:"-"`
	// Capacity is set by the server that answers, and zero from v0.2.0.
	Capacity Capacity `field:"48" json:"capacity"`
	// UnixMicroseconds is the node's clock.
	UnixMicroseconds int64 `field:"35" json:"-"`
	// LastBackupUnixMicroseconds is the time of the last backup that was reported as saved to this process, or 0.
	LastBackupUnixMicroseconds int64 `field:"36" json:"last_backup_unix_microseconds,omitempty"`
}

// StatusRequest is the request of Endpoint.GetStatus.
type StatusRequest struct {
	// EtcdMembers lists the gateways and source nodes whose names a bridge knows.
	EtcdMembers []EtcdMember `field:"2"`
	// PeerIdleTime is set by a bridge, to the positive time since any node of the other cluster last sent it anything.
	PeerIdleTime time.Duration `field:"3"`
	// Bridge accompanies PeerIdleTime.
	Bridge BridgeReport `field:"4"`
	// ListsSessions asks for Status.Sessions.
	ListsSessions bool `field:"20"`
}

// GetHeadroom returns the reading of the cluster whose nodes reported statuses.
func GetHeadroom(statuses []*Status) headroom.Reading {
	readings := make([]headroom.Reading, len(statuses))
	for index, status := range statuses {
		readings[index] = status.Headroom
		if status.Headroom.Limit > 0 {
			readings[index].Latency += status.QueueDelay
		}
	}
	return headroom.GetMedian(readings)
}

// GetHistory returns all changes that the node has applied.
func (s *Status) GetHistory() History {
	return s.Control.GetHistory(Fingerprint{s.Position, s.Digest})
}

// GetCopy describes what erasing the node's cluster would discard.
func (s *Status) GetCopy() Copy {
	return s.Control.GetCopy(Fingerprint{s.Position, s.Digest}, s.Visible)
}

// GetSeedCommand returns the command that begins or completes the seed of the primary that reported s.
func (s *Status) GetSeedCommand() *SeedCommand {
	return &SeedCommand{Configuration: s.Control.Configuration, Link: s.Control.Link, History: s.GetHistory()}
}
