//go:build faults

package audit_test

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"
)

// lossChecker judges a record with declared losses. Each loss starts a branch at an earlier revision, so the history
// is a tree. Branch 0 precedes all losses, and branch i follows Losses[i-1]. Order and locks are judged over the whole
// tree. Every other rule of checker is applied to each path from the root, also to those that were lost.
type lossChecker struct {
	*checker
	// paths has the path to the end of each branch that has been judged.
	paths []historyPath
}

type historyPath struct {
	// lastRevisions gives the last revision that the path has of each of its branches.
	lastRevisions map[int]int64
	// hiddenEvents has what each loss changed before its BaseRevision: it deleted leased keys, and renumbered others.
	hiddenEvents []entry
}

func checkLossRecord(r *record) []violation {
	c := &lossChecker{checker: newChecker(r)}
	c.mergeWatches()
	c.checkOrder()
	c.checkHolds()
	if !c.checkRevisionReuse() {
		return c.violations // A revision no longer identifies its branch.
	}
	root := historyPath{lastRevisions: map[int]int64{0: c.findLastRevision(0)}}
	c.paths, c.violations = []historyPath{root}, append(c.violations, c.checkPath(0, root)...)
	for index := range c.Losses {
		if !c.checkBranch(index + 1) {
			return c.violations
		}
	}
	c.checkLateReplies()
	return c.violations
}

func (c *lossChecker) getBranch(revision int64) int {
	return sort.Search(len(c.Losses), func(index int) bool { return c.Losses[index].BaseRevision > revision })
}

func (c *lossChecker) isOnPath(path historyPath, revision int64) bool {
	last, found := path.lastRevisions[c.getBranch(revision)]
	return found && revision <= last
}

// findLastRevision returns the last revision of branch whose events are all known.
func (c *lossChecker) findLastRevision(branch int) (last int64) {
	if branch == len(c.Losses) {
		return c.FinalRevision
	}
	for _, watch := range c.Watches {
		for _, batch := range watch.Batches {
			for _, event := range batch.Events {
				if watch.Prefix == rootPrefix && c.getBranch(event.ModRevision) == branch {
					last = max(last, event.ModRevision)
				}
			}
		}
	}
	return last
}

// findHighestRevision returns the highest revision that any client knew before a time.
func (c *lossChecker) findHighestRevision(before time.Duration) (highest int64) {
	for revision, seenAt := range c.firstSeenAt {
		if seenAt < before {
			highest = max(highest, revision)
		}
	}
	for _, o := range c.Operations {
		if o.End < before {
			highest = max(highest, o.Revision)
		}
	}
	return highest
}

// checkRevisionReuse requires that each branch starts above all that clients knew at its loss, and that no two writes
// or fencing tokens have one revision.
func (c *lossChecker) checkRevisionReuse() (isValid bool) {
	const rule = "revision reused"
	violationCount := len(c.violations)
	for _, loss := range c.Losses {
		highest := c.findHighestRevision(loss.FailedAt)
		c.require(loss.BaseRevision > highest, rule, "%s continues at revision %d, but a client had seen %d",
			loss.Name, loss.BaseRevision, highest)
	}
	writes := map[int64]operation{}
	for _, o := range c.Operations {
		if o.HadEffect {
			other, found := writes[o.Revision]
			c.require(!found, rule, "%+v has the revision of %+v", o, other)
			writes[o.Revision] = o
		}
	}
	return len(c.violations) == violationCount
}

// checkBranch finds the revision from which branch continues, and judges its path. Revisions that changed only leased
// keys can have the same BaseEntries, and then it is enough that one of them explains the record.
func (c *lossChecker) checkBranch(branch int) (isFound bool) {
	loss := c.Losses[branch-1]
	parentBranch := c.getBranch(loss.MinKeptRevision)
	parent := c.replayPath(c.paths[parentBranch], &record{})
	var best historyPath
	var bestViolations []violation
	for _, kept := range slices.Backward(parent.eventRevisions) {
		if kept < loss.MinKeptRevision || kept > loss.MaxKeptRevision {
			continue
		}
		hiddenEvents, isEqual := c.compareWithBase(parent.listEntries(rootPrefix, kept), loss)
		if !isEqual {
			continue
		}
		path := c.paths[parentBranch]
		path.lastRevisions, path.hiddenEvents = maps.Clone(path.lastRevisions),
			slices.Concat(path.hiddenEvents, hiddenEvents)
		path.lastRevisions[parentBranch], path.lastRevisions[branch] = kept, c.findLastRevision(branch)
		violations := c.checkPath(branch, path)
		if !isFound || len(violations) < len(bestViolations) {
			best, bestViolations, isFound = path, violations, true
		}
		if len(violations) == 0 {
			break
		}
	}
	c.require(isFound, "P1 declared loss", "%s continues with %+v, which is the state at no revision from %d to %d",
		loss.Name, loss.BaseEntries, loss.MinKeptRevision, loss.MaxKeptRevision)
	c.paths, c.violations = append(c.paths, best), append(c.violations, bestViolations...)
	return isFound
}

// compareWithBase reports whether loss may have turned the entries kept into its BaseEntries, and returns the events
// that would.
func (c *lossChecker) compareWithBase(kept []entry, loss lossRecord) (hiddenEvents []entry, isEqual bool) {
	base := map[string]entry{}
	for _, baseEntry := range loss.BaseEntries {
		base[baseEntry.Key] = baseEntry
	}
	highest := c.findHighestRevision(loss.FailedAt)
	matchesRevision := func(before, after int64) bool {
		return before == after || loss.MayRenumber && highest < after && after <= loss.BaseRevision
	}
	var previousBefore, previousAfter int64
	for _, before := range slices.SortedFunc(slices.Values(kept), compareModRevisions) {
		after, found := base[before.Key]
		delete(base, before.Key)
		isLeased := slices.ContainsFunc([]string{lockPrefix, leasePrefix, keptPrefix}, func(prefix string) bool {
			return strings.HasPrefix(before.Key, prefix)
		})
		switch {
		case !found && isLeased:
			hiddenEvents = append(hiddenEvents, entry{Key: before.Key, ModRevision: loss.BaseRevision - 1})
			continue
		case after.Value != before.Value || after.Version != before.Version,
			!matchesRevision(before.CreateRevision, after.CreateRevision) ||
				!matchesRevision(before.ModRevision, after.ModRevision),
			cmp.Compare(previousBefore, before.ModRevision) != cmp.Compare(previousAfter, after.ModRevision):
			return nil, false
		case after != before:
			hiddenEvents = append(hiddenEvents, after)
		}
		previousBefore, previousAfter = before.ModRevision, after.ModRevision
	}
	return hiddenEvents, len(base) == 0
}

// replayPath returns a checker of r that has the events of path. A watch that crosses a hidden event has missed it.
func (c *lossChecker) replayPath(path historyPath, r *record) *checker {
	r.FirstRevision, r.FinalRevision = c.FirstRevision, slices.Max(slices.Collect(maps.Values(path.lastRevisions)))
	r.FinalEntries, r.FaultsSince = c.FinalEntries, c.FaultsSince
	replayed := newChecker(r)
	replayed.firstSeenAt = c.firstSeenAt
	for revision, events := range c.revisions {
		if c.isOnPath(path, revision) {
			replayed.revisions[revision] = events
		}
	}
	replayed.findGaps()
	replayed.isRenumbered = map[entry]bool{}
	for _, event := range path.hiddenEvents {
		replayed.revisions[event.ModRevision] = append(slices.Clip(replayed.revisions[event.ModRevision]), event)
		replayed.isRenumbered[event] = event.Version > 0
	}
	replayed.eventRevisions = slices.Sorted(maps.Keys(replayed.revisions))
	replayed.replayRevisions()
	return replayed
}

func (c *lossChecker) checkPath(branch int, path historyPath) []violation {
	r := &record{Operations: c.selectOperations(branch, path), Compactions: slices.Clone(c.Compactions)}
	for _, loss := range c.Losses {
		// A loss may end any watch, and any read of the past, with the compacted error.
		r.Compactions = append(r.Compactions, compactionRecord{Revision: loss.BaseRevision, Start: loss.FailedAt})
	}
	replayed := c.replayPath(path, r)
	for _, watch := range c.Watches {
		position := watch.Cursor
		if count := len(watch.Batches); count > 0 {
			position = max(position, slices.MaxFunc(watch.Batches[count-1].Events, compareModRevisions).ModRevision)
		}
		if c.getBranch(max(position, watch.StartRevision)) != branch {
			continue
		}
		replayed.require(c.getBranch(watch.StartRevision) == branch || c.isOnPath(path, watch.StartRevision-1),
			"P3 lost cursor", "a watch of %s continued from lost revision %d to %d", watch.Client,
			watch.StartRevision-1, position)
		if branch < len(c.Losses) {
			watch = truncateWatch(watch, r.FinalRevision)
		}
		r.Watches = append(r.Watches, watch)
	}
	r.Leases = c.selectLeases(branch, replayed)
	replayed.checkOperations()
	replayed.checkWatches()
	replayed.checkArrivalOrder()
	replayed.checkLeases()
	if branch == len(c.Losses) {
		replayed.checkFinalState()
	}
	return replayed.violations
}

func compareModRevisions(a, b entry) int { return cmp.Compare(a.ModRevision, b.ModRevision) }

// truncateWatch removes what watch received after revision last.
func truncateWatch(watch watchRecord, last int64) watchRecord {
	var batches []eventBatch
	for _, batch := range watch.Batches {
		batch.Events = slices.DeleteFunc(slices.Clone(batch.Events), func(e entry) bool { return e.ModRevision > last })
		if len(batch.Events) > 0 {
			batches = append(batches, batch)
		}
	}
	watch.Batches, watch.Cursor, watch.StartRevision = batches, min(watch.Cursor, last),
		min(watch.StartRevision, last+1)
	return watch
}

// selectOperations returns the operations that were answered from path, and with an unknown outcome those
// that were answered from another path but may have had an attempt on this one.
func (c *lossChecker) selectOperations(branch int, path historyPath) (selected []operation) {
	for _, o := range c.Operations {
		isInterrupted := slices.ContainsFunc(c.Losses, func(loss lossRecord) bool {
			return o.Start < loss.ServedAt && o.End > loss.FailedAt
		})
		// A branch may be unable to tell whether it has a write that is retried.
		o.MustSucceed = o.MustSucceed && (o.isRead() || !isInterrupted)
		var isAnswered bool
		switch o.Outcome {
		case outcomeAcknowledged:
			isAnswered = c.isOnPath(path, o.Revision)
			own := c.getBranch(o.Revision)
			if !isAnswered && (own == 0 || o.Start > c.Losses[own-1].ServedAt) {
				continue // All of its attempts were on its own branch.
			}
		case outcomeCompacted:
			isAnswered = c.getBranch(o.ReadRevision) == branch
		default:
			isAnswered = branch == len(c.Losses) || o.End < c.Losses[branch].FailedAt
		}
		if !isAnswered {
			o.Outcome, o.Revision, o.HadEffect, o.MustSucceed = outcomeUnknown, 0, false, false
		}
		selected = append(selected, o)
	}
	return selected
}

// selectLeases returns the leases whose fate replayed shows. A loss must end every earlier lease, before its TTL too.
func (c *lossChecker) selectLeases(branch int, replayed *checker) (selected []leaseRecord) {
	for _, lease := range c.Leases {
		versions := replayed.versions[lease.Key]
		if len(versions) == 0 {
			continue
		}
		first, last := versions[0], versions[len(versions)-1]
		endBranch := branch
		if last.Version == 0 {
			endBranch = c.getBranch(last.ModRevision + 1)
		} else if branch < len(c.Losses) {
			continue
		}
		if c.getBranch(first.ModRevision) < endBranch {
			lease.ValidUntil, lease.IsAbandoned = math.MinInt64, true
		}
		selected = append(selected, lease)
	}
	return selected
}

// checkLateReplies requires that a request that was sent after a branch had served is not answered from a lost
// revision. A monotonic read may be, if its client has seen nothing later.
func (c *lossChecker) checkLateReplies() {
	for _, o := range c.Operations {
		if o.Outcome != outcomeAcknowledged || o.Kind == kindMonotonicRead {
			continue
		}
		branch := sort.Search(len(c.Losses), func(index int) bool { return c.Losses[index].ServedAt > o.Start })
		isValid := c.getBranch(o.Revision) >= branch ||
			slices.ContainsFunc(c.paths[branch:], func(path historyPath) bool { return c.isOnPath(path, o.Revision) })
		c.require(isValid, "P2 lost revision", "%+v was sent after its revision was lost", o)
	}
}
