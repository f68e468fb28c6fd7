package history

import (
	"cmp"
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// explainer accounts for the revisions that no acknowledged write claims. Each must be a
// write of unknown outcome, applied once, or the end of a lease.
type explainer struct {
	*site
	// seen holds what clients saw of each unclaimed revision, in the order of Key.
	seen map[kv.Revision][]Item
	// watched holds, for each keyspace, the revisions of which a watch saw every change.
	watched []intervalSet[kv.Revision]
	// writers holds the writes that can have produced each seen put, earliest first.
	writers map[putIdentity][]*write
	// deleters holds the Deletes and Unlocks of unknown outcome, by key.
	deleters map[Key][]*write
	// appliedAt maps a write of unknown outcome to the revision that it explains.
	appliedAt map[*write]kv.Revision
	// alternatives maps a deletion to all the writes that would explain it.
	alternatives map[kv.Revision][]*write

	// causes are in order of time; those before nextCause have made their keys uncertain.
	causes         []cause
	nextCause      int
	unclaimedCount int
}

// cause is a write of unknown outcome or a lease, which may create a revision from time on.
type cause struct {
	time  microseconds
	write *write
	lease *lease
}

// putIdentity links a put to its write: by its value, or by lock and lease.
type putIdentity struct {
	value OperationID
	lock  Key
	lease kv.LeaseID
}

func getPutIdentity(key Key, value OperationID, lease kv.LeaseID) putIdentity {
	if key.IsLock() {
		return putIdentity{lock: key, lease: lease}
	}
	return putIdentity{value: value}
}

func newExplainer(s *site) *explainer {
	e := &explainer{
		site: s, seen: map[kv.Revision][]Item{}, writers: map[putIdentity][]*write{}, deleters: map[Key][]*write{},
		appliedAt: map[*write]kv.Revision{}, alternatives: map[kv.Revision][]*write{},
	}
	e.indexObservations()
	for w := range s.visitWrites {
		if w.kind == Revoke {
			continue
		}
		isDeletion := w.kind == Delete || w.kind == Unlock
		if identity := getPutIdentity(w.keys[0], w.id, w.lease); !isDeletion {
			if writers, isSeen := e.writers[identity]; isSeen {
				e.writers[identity] = append(writers, w)
			}
		}
		if w.outcome != OutcomeUnknown {
			continue
		}
		e.causes = append(e.causes, cause{time: w.invoked, write: w})
		if isDeletion {
			for _, key := range w.keys {
				e.deleters[key] = append(e.deleters[key], w)
			}
		}
	}
	for _, writers := range e.writers {
		slices.SortFunc(writers, func(a, b *write) int { return cmp.Compare(a.invoked, b.invoked) })
	}
	for _, l := range s.leases {
		e.causes = append(e.causes, cause{time: l.getGuaranteedEnd(), lease: l})
	}
	slices.SortFunc(e.causes, func(a, b cause) int { return cmp.Compare(a.time, b.time) })
	return e
}

func (e *explainer) indexObservations() {
	watched := make([][]interval[kv.Revision], len(e.Keyspaces))
	for _, source := range e.shards {
		for _, item := range source.parts[e.index].unclaimed {
			e.seen[item.ModRevision] = append(e.seen[item.ModRevision], item)
			if item.Version != 0 {
				e.writers[getPutIdentity(item.Key, item.Value, item.Lease)] = nil
			}
		}
		for i := range source.watches {
			if w := &source.watches[i]; w.client.site == e.site && w.scope.Type == ScopeKeyspace {
				keyspace := w.scope.Key.GetKeyspace()
				watched[keyspace] = append(watched[keyspace], interval[kv.Revision]{w.after + 1, w.through})
			}
		}
	}
	for revision, items := range e.seen {
		slices.SortStableFunc(items, func(a, b Item) int { return cmp.Compare(a.Key, b.Key) })
		e.seen[revision] = slices.CompactFunc(items, func(a, b Item) bool { return a.Key == b.Key })
	}
	for _, intervals := range watched {
		e.watched = append(e.watched, mergeIntervals(intervals))
	}
}

// isSeenInFull reports whether every keyspace was being watched at revision.
func (e *explainer) isSeenInFull(revision kv.Revision) bool {
	return !slices.ContainsFunc(e.watched, func(set intervalSet[kv.Revision]) bool {
		return !set.overlaps(interval[kv.Revision]{revision, revision})
	})
}

func (e *explainer) getSubject(revision kv.Revision, keys ...Key) subject {
	return subject{
		site: e.site, keys: keys, revision: revision,
		time: min(e.getObservedState(revision).firstSeen.time, e.load.end),
	}
}

func (e *explainer) explainRevision(revision kv.Revision) {
	items := e.seen[revision]
	if len(items) == 0 && e.reserved.overlaps(interval[kv.Revision]{revision, revision}) {
		return
	}
	e.unclaimedCount++
	switch index := slices.IndexFunc(items, func(item Item) bool { return item.Version != 0 }); {
	case index >= 0:
		e.explainPut(revision, items[index])
	case len(items) > 0:
		e.explainDeletion(revision)
	case e.isSeenInFull(revision):
		e.addViolation(RuleUnexplainedRevision, e.getSubject(revision),
			"no acknowledged write has revision %d, and the watches of all keyspaces passed it without an event",
			revision)
	default:
		e.markUnresolved(revision)
		if e.unclaimedCount > e.nextCause {
			e.addViolation(RuleUnexplainedRevision, e.getSubject(revision),
				"revision %d makes %d revisions without an acknowledged write; unknown outcomes and lease expiries "+
					"allow %d",
				revision, e.unclaimedCount, e.nextCause)
		}
	}
}

// isResolvedThrough reports whether the model holds every change up to revision.
func (s *site) isResolvedThrough(revision kv.Revision) bool {
	return len(s.unresolved) == 0 || s.unresolved[0] > revision
}

// markUnresolved makes every key uncertain that revision may have changed.
func (e *explainer) markUnresolved(revision kv.Revision) {
	e.unresolved = append(e.unresolved, revision)
	latest := e.getObservedState(revision).firstSeen.time + e.clockError
	markKey := func(history *keyHistory) { history.uncertainFrom = min(history.uncertainFrom, revision) }
	for ; e.nextCause < len(e.causes) && e.causes[e.nextCause].time <= latest; e.nextCause++ {
		next := e.causes[e.nextCause]
		if next.lease != nil {
			next.lease.mayHaveEndedUnseen = true
			for _, history := range next.lease.keys {
				markKey(history)
			}
		} else if next.write.kind == Delete || next.write.kind == Lock || e.appliedAt[next.write] == 0 {
			// Deletes and Locks are not identified by a value, so one that explains
			// a revision may be interchangeable with another.
			for _, key := range next.write.keys {
				markKey(e.model.ensureKey(key))
			}
		}
	}
}

func (e *explainer) explainPut(revision kv.Revision, put Item) {
	writers := e.writers[getPutIdentity(put.Key, put.Value, put.Lease)]
	for _, w := range writers {
		if w.outcome == OutcomeUnknown && e.appliedAt[w] == 0 {
			e.appliedAt[w] = revision
			e.applyWrite(w, revision)
			return
		}
	}
	about := e.getSubject(revision, put.Key)
	if len(writers) == 0 {
		e.addViolation(RuleUnexplainedRevision, about, "no client wrote %v", e.describeItem(put))
	} else {
		e.reportDuplicate(writers[0], about)
	}
	// Apply what was seen, so that each later read of it is not another violation.
	for _, item := range e.seen[revision] {
		if item.Version == 0 {
			e.deleteKey(item.Key, revision)
		} else {
			e.putKey(item.Key, revision, item.Value, item.Lease)
		}
	}
}

func (e *explainer) reportDuplicate(w *write, about subject) {
	about.client = w.client
	if earlier := e.appliedAt[w]; earlier != 0 {
		e.addViolation(RuleDuplicateWrite, about, "%v took effect at revisions %d and %d", e.describeWrite(w), earlier,
			about.revision)
	} else {
		e.addViolation(RuleDuplicateWrite, about, "%v took effect at revision %d, which its reply does not account for",
			e.describeWrite(w), about.revision)
	}
}
