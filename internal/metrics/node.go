package metrics

import (
	"fmt"
	"strings"

	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/internal/replication"
)

// Node is the Snapshot of a cluster's node.
type Node struct {
	*replication.Status
	// Latency may be nil.
	Latency *NodeLatency
}

// checkReady does not require Serving: an empty standby serves no client, and is ready to be seeded.
func (n Node) checkReady() error {
	switch forwarding := n.Forwarding; {
	case forwarding == nil || !forwarding.IsRetired:
		return checkRaftMember(n.Leader, n.Recovering || n.IsLagging)
	case !forwarding.IsReady:
		return fmt.Errorf("the node is retired, and reaches no gateway: %q", forwarding.Problem)
	}
	return nil
}

// checkSpace is apart from checkReady, because a full database still serves reads, watches and the deletes that free
// it.
func (n Node) checkSpace() error {
	if n.IsDatabaseFull() {
		return fmt.Errorf(
			"the database has %d bytes, and refuses puts and lease grants from %d; delete keys and compact",
			n.DatabaseBytes, n.MaxDatabaseBytes)
	}
	return nil
}

func (n Node) writeMetrics(output sampleWriter) {
	w, control := output.addLabel("cluster", string(n.Cluster)), &n.Control
	w.addLabel("node", n.Node).addLabel("version", n.Version).writeFlag("node_info",
		"The node's name and store version.", true)
	w.addLabel("phase", control.Phase.String()).addLabel("mode", control.Configuration.Mode.String()).addLabel("link",
		control.Link.State.String()).
		writeFlag("node_state", "The cluster's phase, replication mode and link state.", true)
	w.writeFlag("node_is_leader", "Whether this node is its cluster's Raft leader.", n.IsLeader)
	w.writeFlag("node_is_primary", "Whether the cluster has write authority, as far as this node knows.",
		control.IsPrimary(n.Cluster))
	w.writeFlag("node_is_serving", "Whether clients may use this node.", n.Serving)
	writeJoinWait(w, "node", consensus.JoinWait{MissingMembers: n.MissingMembers, NeedsRestore: n.NeedsRestore})
	w.writeGauge("node_raft_term", "The Raft term.", float64(n.Term))
	w.writeGauge("node_epoch", "The migration epoch.", float64(control.Configuration.Epoch))
	w.writeGauge("node_revision", "The latest revision that clients may see.", float64(n.Visible.Revision))
	w.writeGauge("node_compaction_revision", "The compaction revision.", float64(n.Compaction))
	w.writeGauge("node_keys", "Current keys.", float64(n.KeyCount))
	w.writeGauge("node_leases", "Live leases.", float64(n.LeaseCount))
	w.writeGauge("node_data_bytes", "Size of the keys and their history.", float64(n.DataBytes))
	w.writeGauge("node_database_bytes", "Size of the keys and their history since the compaction.",
		float64(n.DatabaseBytes))
	w.writeGauge("node_database_limit_bytes", "Database size at which puts and lease grants are refused.",
		float64(n.MaxDatabaseBytes))
	w.writeFlag("node_database_is_full", "Whether the database has reached that limit.", n.IsDatabaseFull())
	w.writeGauge("node_free_disk_bytes", "Free space in the data directory.", float64(n.FreeDiskBytes))
	w.writeFlag("node_disk_is_full", "Whether the log or a checkpoint is waiting for space.", n.IsDiskFull)
	w.writeGauge("node_retained_bytes", "Changes kept for the standby.", float64(n.RetainedBytes))
	w.writeGauge("node_retention_limit_bytes", "Retained bytes past which the link breaks; 0 without a link.",
		float64(n.MaxRetainedBytes))
	w.writeGauge("node_seed_staged_bytes", "Bytes of the current seed that this node has received.",
		float64(n.Staged.StagedBytes))
	w.writeGauge("node_mirror_lag_seconds", "Age of the oldest change that the standby lacks.", n.Lag.Seconds())
	w.writeGauge("node_peer_contact_age_seconds", "Time since the other cluster last answered through a bridge.",
		n.PeerContactAge.Seconds())
	w.writeGauge("node_write_latency_seconds", "Longest wait of a write on this node in the last second.",
		n.WriteLatency.Seconds())
	w.writeGauge("node_queue_delay_seconds", "Recent wait for admission of a group that is within its fair share.",
		n.QueueDelay.Seconds())
	w.writeGauge("node_last_backup_timestamp_seconds",
		"Unix time of the last backup that cutover backup has saved since this process started, or 0.",
		float64(n.LastBackupUnixMicroseconds)/1e6)
	w.writeCounter("node_expired_leases_total", "Leases that expired.", n.ExpiredLeaseCount)
	w.writeCounter("node_failed_requests_total", "Requests that ended as unavailable.", n.FailedRequestCount)
	n.Latency.writeMetrics(w)
	var etcdConnectionCount int64
	for _, clients := range n.UnmanagedHosts {
		etcdConnectionCount += clients.ConnectionCount
	}
	w.writeGauge("node_etcd_clients", "Connected stock etcd clients.", float64(etcdConnectionCount))
	for _, clients := range n.Groups {
		group := w.addLabel("group", clients.Group)
		group.writeGauge("node_watches", "Watches of a client group.", float64(clients.WatchCount))
		group.writeCounter("node_shed_requests_total",
			"Requests of a client group that were refused unexecuted, because of an overload.", clients.ShedCount)
		group.writeGauge("node_group_queue_delay_seconds",
			"Longest recent wait of a client group's request for admission.", clients.QueueDelay.Seconds())
		for state, count := range map[string]int64{
			"active": clients.ActiveCount, "idle": clients.IdleCount, "unresponsive": clients.UnresponsiveCount,
		} {
			group.addLabel("state", state).writeGauge("node_sessions", "Sessions of a client group.", float64(count))
		}
	}
}

// writeJoinWait writes the metrics that nodes and orchestrator replicas share. prefix starts their names.
func writeJoinWait(w sampleWriter, prefix string, wait consensus.JoinWait) {
	w.writeFlag(prefix+"_needs_restore", "Whether most data directories of the group are copies, empty or corrupt.",
		wait.NeedsRestore)
	w.addLabel("members", strings.Join(wait.MissingMembers, " ")).
		writeGauge(prefix+"_missing_members", "Unresponsive members without which this one cannot join.",
			float64(len(wait.MissingMembers)))
}
