package core

import (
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
