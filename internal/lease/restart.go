package lease

import (
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// RestartGrace is how long the clock stays stopped after a whole cluster has restarted.
// Its clients all have to reconnect, and may be waiting out a backoff of a few seconds.
const RestartGrace = 5 * time.Second

// Restart decides whether one node's restart was part of its cluster's.
type Restart struct {
	recoveredAt time.Time
	clock       replication.LeaseTime
	hadLeases   bool
}

// IsInGrace reports whether the node must not tick yet: it recovered with leases, less than RestartGrace
// before now, and no other node has ticked since. The first call follows the recovery. hasJumped means that
// the revision has jumped since the node's own checkpoint, as it does when a primary's quorum restarts.
func (r *Restart) IsInGrace(clock replication.LeaseTime, leaseCount int, hasJumped bool, now time.Time) bool {
	if r.recoveredAt.IsZero() {
		*r = Restart{recoveredAt: now, clock: clock, hadLeases: leaseCount > 0}
	}
	return hasJumped && r.hadLeases && clock == r.clock && now.Sub(r.recoveredAt) < RestartGrace
}
