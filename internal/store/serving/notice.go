package serving

import (
	"slices"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// NoticeInputs is the node state that notices are computed from.
type NoticeInputs struct {
	Cluster                                      kv.ClusterName
	Routes                                       replication.Routes
	Keyspace                                     kv.KeyspaceID
	Epoch                                        replication.Epoch
	IsServing, IsLinked, IsDisconnected, IsEmpty bool
}

// GetNoticeInputs describes a node. It calls getInstance, which may take a lock, only for a fenced cluster.
func GetNoticeInputs(
	v *state.View, getInstance func() replication.InstanceID, isRecovering bool, verdict Verdict,
) NoticeInputs {
	if isRecovering {
		// Its routes may be old. Without an assignment, a client sends it no request.
		return NoticeInputs{Cluster: v.Name}
	}
	// So may the whole cluster's. A fenced cluster's epoch may have been abandoned too.
	if v.Control.Phase == replication.PhaseFenced {
		// A primary from a backup of release v0.1.0 took its instance as its keyspace id, but its site may have another
		// id.
		if v.Control.Configuration.Primary == v.Name && v.Control.Link.Keyspace == kv.KeyspaceID(getInstance()) {
			return NoticeInputs{Cluster: v.Name}
		}
		return NoticeInputs{Cluster: v.Name, Keyspace: v.Control.Link.Keyspace}
	}
	epoch := v.Control.Configuration.Epoch
	if v.Control.IsUnverified() {
		return NoticeInputs{Cluster: v.Name, Keyspace: v.Control.Link.Keyspace, Epoch: epoch}
	}
	serving := verdict.IsServing && v.IsReady()
	return NoticeInputs{
		Cluster: v.Name, Routes: v.Control.Routes, IsServing: serving, IsDisconnected: !serving &&
			verdict.IsDisconnected,
		IsLinked: v.Control.Configuration.Mode != replication.ModeStandalone,
		Keyspace: v.Control.Link.Keyspace, Epoch: epoch, IsEmpty: v.Control.Phase == replication.PhaseEmpty,
	}
}

// Equal reports whether i and other give every client the same notice.
func (i NoticeInputs) Equal(other NoticeInputs) bool {
	return i.IsServing == other.IsServing && i.IsLinked == other.IsLinked && i.IsDisconnected == other.IsDisconnected &&
		i.Keyspace == other.Keyspace && i.Epoch == other.Epoch && i.IsEmpty == other.IsEmpty &&
		i.Routes.Default == other.Routes.Default && slices.Equal(i.Routes.Groups, other.Routes.Groups)
}

// GetNotice returns the notice of the client that sent hello, without its SessionCount.
func (i NoticeInputs) GetNotice(hello *kv.Hello) kv.Notice {
	return kv.Notice{
		Cluster: i.Cluster, Assignment: i.Routes.Get(hello.Group).GetAssignment(hello.Client),
		Serving: i.IsServing, Linked: i.IsLinked, Disconnected: i.IsDisconnected, Keyspace: i.Keyspace,
		Empty: i.IsEmpty, ClusterEpoch: uint64(i.Epoch),
	}
}
