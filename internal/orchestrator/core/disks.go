package core

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
)

// A cluster whose disks have stalled keeps its leader and answers every poll, but commits nothing. Giving up
// one cluster resumes writes only if the other can commit; see journal/shared-disk-stall.md.
const (
	// diskStallAge is the age from which a log write is stalled. It is detected on both clusters within StallTimeout.
	diskStallAge = 400 * time.Millisecond
	// diskProbeAge is the age of one cluster's log writes from which the other is made to write too.
	diskProbeAge = diskStallAge / 2
)

// isWaitingForDisks reports whether every quorum includes a node whose log write has lasted minAge.
func (c *observedCluster) isWaitingForDisks(minAge time.Duration) bool {
	return c.getLogWriteAge() >= minAge
}

// getLogWriteAge returns for how long every quorum has included a node with a log write in progress.
// A node that is down, or idle and cut off from the leader, is in no quorum. One that only its peers reach counts as
// idle.
func (c *observedCluster) getLogWriteAge() time.Duration {
	ages := make([]time.Duration, len(c.listUnobservedPeers()))
	for _, status := range c.recent {
		if status.LogWriteAge > 0 || !c.isWithoutLeader(status) {
			ages = append(ages, status.LogWriteAge)
		}
	}
	if len(ages) < c.getQuorumSize() {
		return 0
	}
	slices.Sort(ages)
	return ages[c.getQuorumSize()-1]
}

// compareDisks detects a stall that the clusters share. One that waits for the other has nothing to write, so it gets
// an empty command.
func (t *tick) compareDisks() {
	if t.configuration.Mode != replication.ModeSync && !t.isPending(replication.Rollback) {
		return
	}
	clusters := []*observedCluster{t.source, t.target}
	for _, cluster := range clusters {
		if !cluster.isWaitingForDisks(diskProbeAge) && t.getOtherCluster(cluster).isWaitingForDisks(diskProbeAge) {
			t.executeCommand(&t.diskProbeSenders[cluster.role], 0, repeatInterval, cluster, replication.Command{})
		}
	}
	if !slices.ContainsFunc(clusters, func(cluster *observedCluster) bool {
		return !cluster.isWaitingForDisks(diskStallAge)
	}) {
		t.sharedStallAt = t.now
	}
}

// discountStall returns the part of stall that only a recovery could end. A shared disk stall excuses no loss of
// contact, because contact needs no disk.
func (t *tick) discountStall(stall time.Duration) time.Duration {
	return min(t.discountBulkWrite(stall), t.now.Sub(t.transientStallAt),
		max(t.now.Sub(t.sharedStallAt), t.source.getContactAge(), t.target.getContactAge()))
}
