package kv

import (
	"context"
	"time"
)

const (
	// ActiveHeartbeatInterval is the longest time for which the connection of an active session carries no reply
	// and no Update, unless a Flow sets another. The transport fills the gaps with empty Updates.
	ActiveHeartbeatInterval = 600 * time.Millisecond
	// MaxHeartbeatInterval is the largest Flow.HeartbeatInterval.
	MaxHeartbeatInterval = 2 * time.Second
	// MaxCredit is the largest Flow.Credit, and the credit of a session that has had no Flow.
	MaxCredit = 4096
	// ProgressInterval is the longest time between two Updates with Progress on an active session.
	// The transport adds up to one heartbeat interval; see Update.IsPeriodic.
	ProgressInterval = 3 * time.Second
	// IdleHeartbeatInterval is the longest time between two Updates of a session that is not active,
	// unless its Hello asks for a longer one. A changed Notice never waits longer.
	IdleHeartbeatInterval = 5 * time.Second
	// MaxIdleHeartbeatInterval bounds the time after which a node writes to a vanished client, which ends the
	// connection.
	MaxIdleHeartbeatInterval = time.Minute
	// ReportInterval is the longest time for which an active session carries no Report and no request.
	ReportInterval = 10 * time.Second
)

// Session is a client's stream of watch events and notices from one node.
// Send and Receive may run concurrently with each other, but not with themselves.
type Session interface {
	// Send applies message. It does not wait for watches to catch up.
	Send(message *SessionMessage) error
	// Receive waits for the next Update. The first one has a Notice and comes at
	// once. Events that are not received stay in the store's history, not in a queue.
	Receive(ctx context.Context) (*Update, error)
	// Close ends the session and its watches, and unblocks Receive.
	Close()
}

// ClientID identifies a client across connections. A client picks a random one.
// It also orders the clients of a group for a paced move.
type ClientID uint64

// GatewayGroup is the group of the stock etcd clients that no EtcdGroup names, and of the gateways' connections
// for them. The route of such a group also tells the source's nodes to forward its watches.
const GatewayGroup = "etcd-gateway"

// Hello opens a session.
type Hello struct {
	Client ClientID `field:"1"`
	Group  string   `field:"2"`
	// Unmanaged marks a stock etcd client, which follows no assignment. Its Group is empty instead of GatewayGroup.
	// With IsPool it marks a node that forwards such clients to a gateway.
	Unmanaged bool `field:"3"`
	// Address is the client's network address. The server sets it, unless a gateway has.
	Address string `field:"4"`
	// IdleInterval replaces IdleHeartbeatInterval. It should be a multiple of that.
	IdleInterval time.Duration `field:"5"`
	// Identity is that of the client's certificate, such as client/SITE/NAME, or empty without TLS.
	// The server sets it. Only a gateway may send one, for a client of its own site.
	Identity string `field:"44"`
	// IsMultiplexed is true if the session shares a gateway's connection, and so needs no heartbeats. The server sets
	// it.
	IsMultiplexed bool `field:"46"`
	// IsMonitor marks a gateway's own session, which only asks whether the node is serving. It counts as no client.
	// Its Flow has only the node's own Delay.
	IsMonitor bool `field:"48"`
	// Topology asks for each Update.Topology that the client lacks.
	Topology TopologyCursor `field:"6"`
	// IsPool marks a session that carries a server's stock etcd clients. Use IsPoolSession, because v0.2.0 omits it.
	IsPool bool `field:"7"`
}

// IsPoolSession reports whether the session carries a server's stock etcd clients.
func (h *Hello) IsPoolSession() bool { return h.IsPool || h.Group == GatewayGroup }

// GetIdleInterval returns the heartbeat interval while the session is not active.
func (h *Hello) GetIdleInterval() time.Duration {
	return min(max(h.IdleInterval, IdleHeartbeatInterval), MaxIdleHeartbeatInterval)
}

// GroupEpoch orders the assignments of one group.
type GroupEpoch uint64

// Assignment tells a client which cluster to use. The highest Epoch wins.
type Assignment struct {
	Cluster ClusterName `field:"1"`
	Epoch   GroupEpoch  `field:"2"`
}

// Notice describes a node to a client. A node sends it whenever a field changes.
type Notice struct {
	// Cluster is the node's own cluster.
	Cluster ClusterName `field:"1"`
	// Assignment is zero if the cluster holds no data yet, or the node is catching up after a restart.
	Assignment Assignment `field:"2"`
	// Serving is false if the node cannot keep watches current: it has no leader,
	// is out of contact with the primary or far behind it, or is being seeded.
	// The client then prefers any serving node, of either cluster.
	Serving bool `field:"3"`
	// Linked is true during a migration. The client then keeps an idle
	// session on the other cluster to fall back to.
	Linked bool `field:"4"`
	// Disconnected is true if Serving is false because the node, which has a leader, has been out of contact with the
	// other cluster, or behind it, for longer than an election takes. The client then need not wait for one, or try the
	// node's peers.
	Disconnected bool `field:"5"`
	// Keyspace is zero if the cluster is empty, or the node is catching up after a restart.
	// A client uses only nodes that show the keyspace that it started with.
	Keyspace KeyspaceID `field:"6"`
	// Empty is true if the node has caught up with its cluster, and that awaits `cutover init` or a seed.
	Empty bool `field:"7"`
	// SessionCount is the number of the node's sessions. Unlike the other fields, it causes no Notice when it changes.
	// The clients of a node spread their dials to the other cluster in proportion to it. 0 means unknown.
	SessionCount int64 `field:"8"`
	// ClusterEpoch numbers the changes of the site's primary and mode, up to the last that this cluster has applied. It
	// is zero if Keyspace is, or the cluster is fenced. A client does not use a cluster that is not Linked and is
	// behind the other one.
	ClusterEpoch uint64 `field:"15"`
}

// AssignsOtherCluster reports whether the client is not assigned to the node's own cluster.
func (n *Notice) AssignsOtherCluster() bool { return n.Assignment.Cluster != n.Cluster }

// Report describes a client to a node. A client sends it when Active changes, in answer to each Notice on an active
// session, and as ReportInterval requires. Behind a gateway it answers only a Notice that AssignsOtherCluster, or whose
// epoch is below its own.
type Report struct {
	// Active is true if the client depends on this session.
	Active bool `field:"1"`
	// Epoch is the highest assignment epoch that the client has seen.
	Epoch GroupEpoch `field:"2"`
}

// WatchID identifies a watch in a session. The client picks it and never reuses it.
type WatchID uint64

// WatchRequest attaches one watch.
type WatchRequest struct {
	ID   WatchID  `field:"1"`
	Keys KeyRange `field:"2"`
	// StartRevision is the first revision to deliver, at least 1. If it is ahead
	// of the node, the watch waits. To watch from now, send GetRevision first.
	StartRevision Revision `field:"3"`
	WithPrevious  bool     `field:"4"`
	SkipPuts      bool     `field:"5"`
	SkipDeletes   bool     `field:"6"`
	// Resume marks a watch that continues an earlier one. It may start before the
	// compaction revision, as long as the node still holds that history.
	Resume bool `field:"7"`
	// MaxRevisionBytes, if positive, ends the watch with CodeReplyTooLarge before a revision whose events are larger.
	MaxRevisionBytes int64 `field:"8"`
	// GapEnd is that of the watch's last WatchEvents. It proves that an uncertain StartRevision-1 is not from a lost
	// history.
	GapEnd Revision `field:"9"`
}

// SessionMessage is what a client sends in a session. Cancel applies before Attach.
type SessionMessage struct {
	Attach []WatchRequest `field:"1"`
	// Cancel is not confirmed: ignore later events of these watches.
	Cancel []WatchID `field:"2"`
	Report *Report   `field:"3"`
	// RequestProgress asks for an Update at once.
	RequestProgress bool `field:"4"`
	// Slowness is the gateway's own, in a session with Hello.IsMonitor.
	Slowness time.Duration `field:"5"`
}

// WatchEvents holds whole revisions of one watch, in revision order.
type WatchEvents struct {
	ID     WatchID `field:"1"`
	Events []Event `field:"2"`
	// GapEnd is 0 unless the revision of an event is uncertain. It is then the revision to which this history was
	// bumped after the last such event.
	GapEnd Revision `field:"3"`
}

// WatchEnd ends a watch, for example with CodeCompacted.
type WatchEnd struct {
	ID    WatchID `field:"1"`
	Error Error   `field:"2"`
}

// Update is what a node sends in a session. Process its fields in order.
type Update struct {
	Notice  *Notice       `field:"1"`
	Watches []WatchEvents `field:"2"`
	// CaughtUp lists, once each, the watches that have been sent every event up
	// to the node's revision. A watch whose StartRevision-1 is ahead of the node
	// is listed only when the node gets there.
	CaughtUp []WatchID  `field:"3"`
	Ended    []WatchEnd `field:"4"`
	// Progress promises that every watch ever listed in CaughtUp, and not ended,
	// has been sent all its events up to this revision. 0 promises nothing.
	Progress Revision `field:"5"`
	// Sequence, unless 0, is a change at which the store had revision Progress. See Request.FloorSequence.
	Sequence ChangeSequence `field:"20"`
	// IsPeriodic marks an Update of an active session that has only progress, and that nobody has asked for.
	// The transport sends it with the next reply or as the next heartbeat, unless a later Update replaces it.
	// In a session with Hello.IsMultiplexed it may also have a Notice or a Topology that is not urgent, and is then
	// never replaced.
	IsPeriodic bool `field:"21"`
	// Flow replaces the previous one. The transport sets it.
	Flow *Flow `field:"22"`
	// SessionAge, unless 0, is the time from the session's start until the node sent this Update. The transport sets it
	// after each 8 KiB of events.
	SessionAge time.Duration `field:"23"`
	// Topology comes once for each version from Hello.Topology on, with the first Update or within a progress interval.
	Topology *Topology `field:"6"`
}

// Flow tells a client what a node can take, and how long to wait before it counts the node as failed.
type Flow struct {
	// Credit is the number of writes, of linearizable reads and of monotonic reads that the client may each have in
	// progress.
	Credit int64 `field:"1"`
	// HeartbeatInterval replaces ActiveHeartbeatInterval.
	HeartbeatInterval time.Duration `field:"2"`
	// Delay is how late the node's messages to this client may be, although it is running.
	Delay time.Duration `field:"3"`
	// ShouldLeave asks the client to move to another node of the cluster, because this one is slower than most of them.
	ShouldLeave bool `field:"4"`
	// WriteCredit and ReadCredit replace Credit for their kind of request if they are higher.
	WriteCredit int64 `field:"5"`
	ReadCredit  int64 `field:"6"`
	// GatewaySlowness is the median SessionMessage.Slowness of the node's gateways, in a session with Hello.IsMonitor.
	GatewaySlowness time.Duration `field:"7"`
}

// GetCredit returns the number of writes, or of each kind of read, that the client may have in progress.
func (f *Flow) GetCredit(isWrite bool) int64 {
	if isWrite {
		return max(f.Credit, f.WriteCredit)
	}
	return max(f.Credit, f.ReadCredit)
}

// SetCredits gives the lower one to a client that knows only Credit.
func (f *Flow) SetCredits(writeCredit, readCredit int64) {
	f.Credit, f.WriteCredit, f.ReadCredit = min(writeCredit, readCredit), 0, 0
	if writeCredit > readCredit {
		f.WriteCredit = writeCredit
	} else if readCredit > writeCredit {
		f.ReadCredit = readCredit
	}
}
