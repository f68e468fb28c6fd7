package core

import (
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
)

// checkBuilds refuses a seed that the standby's nodes could not interpret.
func (f *observedSite) checkBuilds() *refusal {
	required := f.primary.latest.Control.FeatureVersion
	count := f.standby.countNodes(func(status *replication.Status) bool { return status.BuildVersion < required })
	if count == 0 {
		return nil
	}
	return refuseTemporarily("upgrade those nodes, then cutover preflight",
		"cluster %s is at feature version %d, which %d nodes of cluster %s do not support", f.primary.Name, required,
		count, f.standby.Name)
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
