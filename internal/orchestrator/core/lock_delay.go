package core

import (
	"fmt"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
)

// getLongestTTL returns the lowest --longest-ttl for an override on the cluster, or the default if that is more.
func (c *observedCluster) getLongestTTL() time.Duration {
	return max(replication.DefaultLongestTTL, c.latest.LongestTTL)
}

// checkLockDelay fails unless cluster can delay locks, and would for no longer than step states or the default is.
// Nothing can shorten the delay afterwards.
func (f *observedSite) checkLockDelay(cluster *observedCluster, step Step) *refusal {
	if ttl := cluster.latest.LongestTTL; ttl > max(step.getLongestTTL(), replication.DefaultLongestTTL) {
		return refusePermanently(f.describeOverride(cluster),
			"cluster %s has a lease with a TTL of %s, but --longest-ttl is %s", cluster.Name, ttl, step.getLongestTTL())
	}
	return cluster.checkLockDelaySupport()
}

// needsLongerLockDelay reports whether cluster has lost a history, and step states a longer TTL than its lock delay is
// known to cover. The takeover is then repeated, which also ends the locks that it has granted too early.
func (f *observedSite) needsLongerLockDelay(cluster *observedCluster, step Step) bool {
	control := &cluster.latest.Control
	covered := max(control.LockDelayTTL, f.record.Transition.LongestTTL)
	return (covered > 0 || control.LockDelayEnd != 0) && covered < step.getLongestTTL()
}

// checkLockDelaySupport refuses an override on a cluster with a node that would log the takeover without its
// LongestTTL.
func (c *observedCluster) checkLockDelaySupport() *refusal {
	for _, status := range c.recent {
		if status.BuildVersion < version.Version4 {
			return refuseTemporarily("upgrade every node of that cluster, and repeat the command",
				"node %s of cluster %s cannot delay locks: it supports only feature version %d, expected %d",
				status.Node, c.Name, status.BuildVersion, version.Version4)
		}
	}
	return nil
}

// describeLockDelay ends the description of an override on the cluster.
func (c *observedCluster) describeLockDelay() string {
	return fmt.Sprintf(", and refuses locks for %s", replication.GetLockDelay(c.getLongestTTL()))
}
