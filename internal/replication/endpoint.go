package replication

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/kv"
)

// Relay is the part of a cluster that the other cluster's nodes call, through a bridge.
type Relay interface {
	// Confirm returns the cluster's state as of some moment after the call began.
	// It needs a quorum.
	Confirm(ctx context.Context, request *Empty) (*Confirmation, error)
	// Forward executes a client's request if this cluster is the primary. It waits if
	// the cluster is behind the sender's epoch, and returns kv.CodeRefused otherwise.
	Forward(ctx context.Context, request *ForwardRequest) (*kv.Response, error)
}

// Endpoint is one node's interface to bridges and the orchestrator.
// Every call is idempotent. Errors other than ctx's are *kv.Error.
type Endpoint interface {
	Relay
	// GetStatus returns this node's own view at once, without a quorum.
	GetStatus(ctx context.Context, request *StatusRequest) (*Status, error)
	// Execute commits command through the cluster's log and returns the status after it.
	// A command that does not fit the state at that point gets kv.CodeRefused.
	Execute(ctx context.Context, command *Command) (*Status, error)

	// ReadChanges returns retained changes. It waits briefly for one, and may return none.
	ReadChanges(ctx context.Context, request *ReadChangesRequest) (*ChangeBatch, error)
	// ApplyChanges commits batch on a standby and returns how far the standby now is.
	ApplyChanges(ctx context.Context, batch *ChangeBatch) (*Acknowledgement, error)
	// Acknowledge tells this node how far the other cluster is.
	Acknowledge(ctx context.Context, acknowledgement *Acknowledgement) (*Empty, error)

	// ReadSeed returns one chunk of the image that OpenLink pinned.
	ReadSeed(ctx context.Context, request *ReadSeedRequest) (*SeedChunk, error)
	// StageSeed writes one chunk to this node's disk, outside the log.
	StageSeed(ctx context.Context, request *StageSeedRequest) (*SeedProgress, error)

	// Scan hashes this node's keys at one revision. It waits for that revision.
	Scan(ctx context.Context, request *ScanRequest) (*ScanResult, error)
}

// DelayFactor is how many times a peer's recent delay is added to its timeout, as in TCP's retransmission timer.
const DelayFactor = 4

// Empty is a message without fields.
type Empty struct{}

// Confirmation is the reply to Confirm.
type Confirmation struct {
	Phase         Phase         `field:"1"`
	Configuration Configuration `field:"2"`
	LinkState     LinkState     `field:"3"`
	SeedID        SeedID        `field:"4"`
	Position      Position      `field:"5"`
	// Digest is the cluster's digest at Position.
	Digest   Digest        `field:"6"`
	Keyspace kv.KeyspaceID `field:"7"`
	// Branch is the branch of Position.
	Branch Branch `field:"8"`
	// IsUnproven is true if the cluster vouches for nothing; see Restart.
	IsUnproven bool `field:"9"`
	// MaxDatabaseBytes is the size of the largest database that the answering node can hold.
	MaxDatabaseBytes int64 `field:"20"`
	// IsBusy means that the node is advancing within a bulk write, and confirms nothing. Only Keyspace, Cluster and Instance are then set.
	IsBusy bool `field:"21"`
	// SupportedVersion is the lowest among the builds of the cluster's nodes and of the relaying bridge, or 0 while a node is down.
	SupportedVersion version.Number `field:"22"`
	// Cluster and Instance name the cluster that answered. A build of feature version 2 omits them.
	Cluster  kv.ClusterName `field:"30"`
	Instance InstanceID     `field:"31"`
	// PlannedRelays lists the relay addresses in the relaying bridge's plan, or is empty if they are unknown.
	// Spaces separate them, so that a Confirmation stays comparable.
	PlannedRelays string `field:"32"`
	// StagedChunkCount is the number of chunks of seed SeedID that the answering node has staged.
	StagedChunkCount uint64 `field:"33"`
}

// ForwardRequest carries a client's request to the other cluster, once.
type ForwardRequest struct {
	// Epoch is the sender's epoch.
	Epoch   Epoch       `field:"1"`
	Request *kv.Request `field:"2"`
	// Keyspace is the sender's keyspace. A cluster that holds another one refuses the request.
	Keyspace kv.KeyspaceID `field:"3"`
}

// Command changes a cluster's migration state. At most one field other than Ballot, LastStep and MinRevision is set.
type Command struct {
	// Transition is a no-op if the cluster has already reached its epoch.
	// A Promote is refused unless a fresh round trip shows the standby close behind.
	Transition *Transition  `field:"1"`
	Route      *RouteUpdate `field:"2"`
	// OpenLink goes to the primary, in async mode. It pins a seed image and starts
	// retention. The bridges then seed the standby and mirror to it by themselves.
	// It is a no-op unless Link.SeedID is higher than the cluster's.
	OpenLink *SeedCommand `field:"3"`
	// BeginSeed erases the standby, and CompleteSeed installs the staged image.
	// Bridges send both.
	BeginSeed    *SeedCommand `field:"4"`
	CompleteSeed *SeedCommand `field:"5"`
	// Init makes an empty cluster the standalone primary of a new keyspace.
	// It is a no-op if the cluster holds that keyspace, and refused if it holds another.
	Init *InitCommand `field:"6"`
	// Resume ends the restart with this ID, and is a no-op after any other.
	Resume RestartID     `field:"7"`
	Fence  *FenceCommand `field:"8"`
	// Discard erases a fenced cluster whose copy ends at this position.
	Discard *Position `field:"9"`
	// Compare sets Control.Comparison.
	Compare *CompareCommand `field:"11"`
	// MinRevision may accompany Resume or Transition. It is the lowest revision that the jump must reach, whatever the node's clock.
	MinRevision kv.Revision `field:"12"`
	// Ballot may accompany any command. By itself it only yields a status that follows every earlier command.
	Ballot Ballot `field:"10"`
	// LastStep may accompany Ballot. A route update from before the cluster's Control.LastStep is refused.
	LastStep StepStamp `field:"15"`
}

// FenceCommand stops a cluster from serving its copy. It is a no-op unless the cluster still has these values.
type FenceCommand struct {
	Configuration Configuration `field:"1"`
	SeedID        SeedID        `field:"2"`
	Keyspace      kv.KeyspaceID `field:"3"`
	// LaterEpoch becomes Control.LaterEpoch if it follows Configuration, also on a cluster that is already fenced.
	LaterEpoch Epoch `field:"4"`
}

// InitCommand creates a keyspace.
type InitCommand struct {
	Keyspace kv.KeyspaceID `field:"1"`
}

// SeedCommand identifies a seed.
type SeedCommand struct {
	// Configuration is the primary's configuration, as the sender saw it.
	Configuration Configuration `field:"1"`
	// Link.State is ignored, and so is Link.Keyspace if the primary already has one.
	Link Link `field:"2"`
	// History is the primary's. BeginSeed is refused if it would erase a released change that History lacks.
	History History `field:"3"`
}

// ReadChangesRequest asks for the cluster's own changes that follow After and
// that the other cluster has not acknowledged.
type ReadChangesRequest struct {
	SeedID SeedID   `field:"1"`
	After  Sequence `field:"2"`
	// ExtraPageCount is the most batches that ChangeBatch.Following may hold, up to MaxExtraPageCount.
	ExtraPageCount uint8 `field:"3"`
	// Bridge names the caller. While another named bridge keeps the standby current, the reply has no changes.
	Bridge string `field:"4"`
}

// MaxExtraPageCount bounds the pages of about 1 MiB that a reply carries beyond its first.
const MaxExtraPageCount = 15

// ChangeBatch holds consecutive changes.
type ChangeBatch struct {
	SeedID  SeedID   `field:"1"`
	Changes []Change `field:"2"`
	// Gated is true if replies on the producing cluster wait for the acknowledgement.
	Gated bool `field:"3"`
	// Following holds the next batches, which share this one's round trip. Only ReadChanges sets it.
	Following []ChangeBatch `field:"4"`
	// Previous is the fingerprint that the first change continues, or zero if the other cluster has acknowledged it.
	Previous Fingerprint `field:"5"`
	// NextGap is set if the revision of the last change is uncertain.
	NextGap *Gap `field:"6"`
}

// Acknowledgement states that a quorum of a cluster holds the changes up to Position.
type Acknowledgement struct {
	SeedID SeedID `field:"1"`
	// Epoch is the epoch that the cluster was at, at Position.
	Epoch    Epoch    `field:"2"`
	Position Position `field:"3"`
	// Digest is the cluster's digest at Position.
	Digest Digest `field:"4"`
}

// SeedCursor is a point in a seed image, valid on every node that pinned it.
// The zero value is the start.
type SeedCursor struct {
	ChunkIndex uint64 `field:"1"`
	Section    uint8  `field:"2"`
	Key        []byte `field:"3"`
	Offset     int64  `field:"4"`
	// EventCount counts the events that were read after revision Offset, in the history section.
	EventCount int64 `field:"5"`
}

// ReadSeedRequest asks for the chunk at Cursor.
type ReadSeedRequest struct {
	SeedID SeedID     `field:"1"`
	Cursor SeedCursor `field:"2"`
	// ExtraPageCount is the most chunks that SeedChunk.Following may hold, up to MaxExtraPageCount.
	ExtraPageCount uint8 `field:"3"`
}

// SeedChunk is one chunk of a seed and the cursor of the next.
type SeedChunk struct {
	Chunk Chunk      `field:"1"`
	Next  SeedCursor `field:"2"`
	Last  bool       `field:"3"`
	// Following holds the next chunks, which share this one's round trip. Their own Following is empty.
	Following []SeedChunk `field:"4"`
}

// GetFinal returns the last element of c.Following, or c if there is none.
func (c *SeedChunk) GetFinal() *SeedChunk {
	if len(c.Following) == 0 {
		return c
	}
	return &c.Following[len(c.Following)-1]
}

// StageSeedRequest delivers a chunk. While one bridge is sending to a node, others are refused.
type StageSeedRequest struct {
	SeedID SeedID `field:"1"`
	Bridge string `field:"2"`
	// Chunk is nil to claim the node and ask where to continue.
	Chunk *SeedChunk `field:"3"`
}

// SeedProgress is how much of a seed one node has staged.
type SeedProgress struct {
	SeedID      SeedID     `field:"1" json:"seed_id"`
	Next        SeedCursor `field:"2" json:"-"`
	StagedBytes int64      `field:"3" json:"staged_bytes"`
	// Complete is true once the whole image is durable on the node.
	Complete bool `field:"4" json:"complete"`
}

// ScanBucketCount is the number of buckets that Scan spreads keys over.
const ScanBucketCount = 4096

// ScanRequest asks for the hash of every bucket, or for the keys of some.
type ScanRequest struct {
	Revision    kv.Revision `field:"1"`
	ListBuckets []uint32    `field:"2"`
}

// KeyHash is the hash of all fields of one key.
type KeyHash struct {
	Key  []byte `field:"1"`
	Hash uint64 `field:"2"`
}

// ScanResult is computed from the stored records, not from the incremental digest.
type ScanResult struct {
	KeyCount     int64    `field:"1"`
	BucketHashes []uint64 `field:"2"`
	// Keys holds the keys of ListBuckets, in key order.
	Keys []KeyHash `field:"3"`
}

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
	// IsLagging means that the node is catching up from more than a second behind its leader.
	IsLagging bool `field:"59" json:"is_lagging,omitempty"`
	// Serving is kv.Notice.Serving.
	Serving bool `field:"8" json:"serving"`

	Control  Control  `field:"9" json:"control"`
	Position Position `field:"10" json:"position"`
	Digest   Digest   `field:"11" json:"digest"`
	// Released is the last position that clients may see.
	Released Position `field:"12" json:"released"`
	// Acknowledged is how far the other cluster is known to be.
	Acknowledged Position    `field:"13" json:"acknowledged"`
	Compaction   kv.Revision `field:"14" json:"compaction"`

	// PeerContactAge is the time since this node last got a Confirm from the other
	// cluster through a bridge, or since the link was opened. Probes run every 100 ms.
	PeerContactAge time.Duration `field:"15" json:"peer_contact_age_ns"`
	// RelaySilence is the part of PeerContactAge in which no bridge has sent this node anything, not even the answer to a ping,
	// or in which the bridges report the same of the other cluster.
	// That takes one round trip, and a Confirm about five. A build of feature version 2 reports 0.
	RelaySilence time.Duration `field:"32" json:"-"`
	// Lag is how long the oldest change that the standby lacks has been waiting, as
	// far as this node knows. A primary and a standby both report it.
	Lag time.Duration `field:"16" json:"lag_ns"`
	// WriteLatency is the longest that a write took, or has been waiting, on this
	// node in about the last second, without its wait for admission.
	WriteLatency time.Duration `field:"17" json:"write_latency_ns"`
	// Headroom sets the pace of background work.
	Headroom headroom.Reading `field:"60" json:"headroom"`
	// QueueDelay is the lowest GroupClients.QueueDelay of the groups in use: the wait of one that is within its fair share.
	QueueDelay time.Duration `field:"61" json:"queue_delay_ns"`
	// LogWriteAge is for how long the node's log write in progress has lasted, or 0 if there is none.
	LogWriteAge time.Duration `field:"58" json:"log_write_age_ns,omitempty"`
	// BulkProgressAge is the time since this node or the other cluster was last seen to advance within one
	// long write, such as a large delete, or 0 if that never happened. No stall is older than that.
	BulkProgressAge time.Duration `field:"53" json:"bulk_progress_age_ns,omitempty"`

	KeyCount   int64 `field:"18" json:"key_count"`
	LeaseCount int64 `field:"19" json:"lease_count"`
	// DataBytes is the size of the keys and their history, which a seed copies.
	DataBytes     int64 `field:"20" json:"data_bytes"`
	RetainedBytes int64 `field:"21" json:"retained_bytes"`
	FreeDiskBytes int64 `field:"22" json:"free_disk_bytes"`
	// IsDiskFull means that the node's log or checkpoint is waiting for space.
	IsDiskFull bool `field:"55" json:"is_disk_full"`
	// DatabaseBytes is the size of the keys and their history since the compaction. From MaxDatabaseBytes on, puts and grants are refused.
	DatabaseBytes    int64 `field:"50" json:"database_bytes"`
	MaxDatabaseBytes int64 `field:"51" json:"max_database_bytes"`
	// MaxRetainedBytes is the lower of the link's limit on RetainedBytes and this node's, or 0 without a link.
	MaxRetainedBytes int64 `field:"52" json:"max_retained_bytes"`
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
	// IsEtcdBusy means that this server's stock etcd clients may have calls that wait for credit.
	IsEtcdBusy bool `field:"62" json:"-"`
	// ReachesOnlyTarget is set by a gateway whose bridge gets answers from the target and from no node of the source.
	ReachesOnlyTarget bool `field:"63" json:"-"`

	// MirroringBridge names the bridge that is reading this node's changes, if there is one.
	MirroringBridge string `field:"30" json:"mirroring_bridge"`
	// ConnectedPeers names the other nodes of this cluster that have answered this node within the last second.
	ConnectedPeers []string `field:"31" json:"connected_peers"`
	// BuildVersion is the highest feature version that this node supports.
	BuildVersion version.Number `field:"54" json:"build_version"`
	// Instance is 0 until the node has joined its cluster.
	Instance InstanceID `field:"45" json:"instance,omitempty"`
}

// StatusRequest is the request of Endpoint.GetStatus.
type StatusRequest struct {
	// IsEtcdBusy is set by a bridge if Status.IsEtcdBusy holds for its gateway or for any node of the polled cluster.
	IsEtcdBusy bool `field:"1"`
	// EtcdMembers lists the gateways and source nodes whose names a bridge knows.
	EtcdMembers []EtcdMember `field:"2"`
	// PeerSilence is set by a bridge, to the positive time since any node of the other cluster last sent it anything.
	PeerSilence time.Duration `field:"3"`
}

// GetHeadroom returns the reading of the cluster whose nodes reported statuses.
func GetHeadroom(statuses []*Status) headroom.Reading {
	readings := make([]headroom.Reading, len(statuses))
	for index, status := range statuses {
		if readings[index] = status.Headroom; status.Headroom.Limit > 0 {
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
	return s.Control.GetCopy(Fingerprint{s.Position, s.Digest}, s.Released)
}

// GetSeedCommand returns the command that begins or completes the seed of the primary that reported s.
func (s *Status) GetSeedCommand() *SeedCommand {
	return &SeedCommand{Configuration: s.Control.Configuration, Link: s.Control.Link, History: s.GetHistory()}
}
