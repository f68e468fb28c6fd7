package lease

import (
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// RestartGrace is how long the clock stays stopped after a whole cluster has restarted.
// Its clients all have to reconnect, and may be waiting out a backoff of a few seconds.
const RestartGrace = 5 * time.Second

// RestartSample is what one node knows of its cluster at one time.
type RestartSample struct {
	Branch     replication.Branch
	IsUnproven bool
	// AwaitsFirstTick is true if there were leases at the latest revision jump, and no tick is known to have followed it.
	AwaitsFirstTick bool
}

// Restart times the grace on one node. A standby's nodes time it too, because they may be promoted before it ends.
type Restart struct {
	branch     replication.BranchID
	hasSample  bool
	graceStart time.Time
}

// NewRestart returns the Restart of a node that started from a checkpoint on initialBranch.
func NewRestart(initialBranch replication.BranchID) *Restart { return &Restart{branch: initialBranch} }

// IsInGrace reports whether the node must not tick yet. The node calls it periodically, in every role, from the end of its recovery.
//
// The grace starts with the jump that a restarted primary makes, and not before the cluster is proven: no client can reconnect until then.
// A lossless jump only changes the primary, so it starts none unless this node was down for it.
func (r *Restart) IsInGrace(sample RestartSample, now time.Time) bool {
	if sample.IsUnproven || sample.Branch.ID != r.branch && (!sample.Branch.IsLossless || !r.hasSample) {
		r.graceStart = now
	}
	r.branch, r.hasSample = sample.Branch.ID, true
	return sample.AwaitsFirstTick && now.Sub(r.graceStart) < RestartGrace
}
