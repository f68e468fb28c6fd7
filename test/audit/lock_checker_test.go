//go:build faults

package audit_test

import (
	"cmp"
	"path"
	"slices"
)

// getHolder returns the oldest contender for name at revision, or a zero entry.
func (c *checker) getHolder(name string, revision int64) (holder entry) {
	for _, contender := range c.listEntries(name+"/", revision) {
		if holder.Version == 0 || contender.CreateRevision < holder.CreateRevision {
			holder = contender
		}
	}
	return holder
}

// resolveStockConflicts gives each conflict of etcd's TryLock the revision at which that call created its key.
func (c *checker) resolveStockConflicts() {
	for index, o := range c.Operations {
		if o.Kind != kindTryLock || o.Outcome != outcomeAcknowledged || o.HadEffect {
			continue
		}
		versions := c.versions[o.Key]
		if o.Revision == 0 && len(versions) > 0 {
			c.Operations[index].Revision = versions[0].ModRevision
		} else {
			c.require(len(versions) == 0, "conflict writes nothing", "%+v wrote %+v", o, versions)
		}
	}
}

// hasAcquiredBeforeLoss reports whether each contender older than the guard of o was deleted, in a lost revision, while
// that guard waited.
func (c *checker) hasAcquiredBeforeLoss(o *operation) bool {
	guard := c.getEntry(o.GuardKey, o.Revision)
	return guard.Version > 0 &&
		!slices.ContainsFunc(c.listEntries(path.Dir(o.GuardKey)+"/", o.Revision), func(contender entry) bool {
			return contender.CreateRevision < guard.CreateRevision &&
				!slices.ContainsFunc(c.LostDeletions, func(deletion entry) bool {
					return deletion.Key == contender.Key && deletion.ModRevision > guard.CreateRevision
				})
		})
}

func (c *checker) checkHolds() {
	previousHolds := map[string]lockHold{}
	for _, hold := range slices.SortedFunc(slices.Values(c.Holds), func(a, b lockHold) int {
		return cmp.Compare(a.Start, b.Start)
	}) {
		previous := previousHolds[hold.Name]
		c.require(hold.Start >= previous.End, "P4 one holder", "%+v overlaps %+v", hold, previous)
		c.require(hold.Token > previous.Token, "P4 token order", "%+v follows %+v", hold, previous)
		previousHolds[hold.Name] = hold
	}
}

func (c *checker) checkArrivalOrder() {
	for _, o := range c.Operations {
		if o.GuardKey != "" && o.HadEffect {
			holder := c.getHolder(path.Dir(o.GuardKey), o.Revision)
			c.require(holder.Key == o.GuardKey ||
				c.hasAcquiredBeforeLoss(&o), "P4 arrival order", "%+v, but the oldest contender is %+v", o, holder)
		}
	}
}

func (c *checker) checkObservers() {
	for _, observer := range c.Observers {
		var previous entry
		for _, leader := range observer.Leaders {
			// A leader stays one until its key is deleted, so the last revision of this version decides.
			versions, lastRevision := c.versions[leader.Key], c.FinalRevision
			if index := slices.Index(versions, leader); index+1 < len(versions) {
				lastRevision = versions[index+1].ModRevision - 1
			}
			c.require(c.getHolder(electionName, lastRevision) == leader, "observed leader",
				"%s observed %+v, which never led", observer.Client, leader)
			c.require(cmp.Or(leader.CreateRevision-previous.CreateRevision,
				leader.ModRevision-previous.ModRevision) > 0,
				"observed order", "%s observed %+v after %+v", observer.Client, leader, previous)
			previous = leader
		}
	}
}
