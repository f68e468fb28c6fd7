package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/zorvanne/cutover/kv"
)

// watch is one watch from OpenWatch to EndWatch.
type watch struct {
	id             WatchID
	isSlowConsumer bool
	hasEnded       bool
	client         *client
	scope          Scope
	opened         microseconds
	// The watch claims to have delivered the revisions in (after, through].
	after, through kv.Revision
	// cursor is the last revision delivered so far in the third pass.
	cursor kv.Revision
	// pending is nil until the third pass needs it.
	pending *changeQueue
}

// changeQueue holds the changes that a watch has yet to deliver: the versions of key if
// it is not nil, and otherwise changes.
type changeQueue struct {
	key      *keyHistory
	versions []Item
	changes  []change
}

func (m *model) newChangeQueue(scope Scope, after kv.Revision) *changeQueue {
	queue := &changeQueue{}
	if history := m.keys[scope.Key]; scope.Type == ScopeKey && history != nil {
		all := history.versions
		queue.key, queue.versions = history, all[sort.Search(len(all), func(i int) bool {
			return all[i].ModRevision > after
		}):]
	} else if history := m.scopes[scope]; history != nil {
		all := history.changes
		queue.changes = all[sort.Search(len(all), func(i int) bool { return all[i].revision > after }):]
	}
	return queue
}

func (q *changeQueue) peekChange() (change, bool) {
	if len(q.versions) > 0 {
		return change{q.versions[0].ModRevision, q.key}, true
	}
	if len(q.changes) > 0 {
		return q.changes[0], true
	}
	return change{}, false
}

func (q *changeQueue) dropChange() {
	if q.key != nil {
		q.versions = q.versions[1:]
	} else {
		q.changes = q.changes[1:]
	}
}

// dropChangesBefore drops the changes that precede key at revision, and returns the
// first of them that certainly happened.
func (q *changeQueue) dropChangesBefore(revision kv.Revision, key Key) (missed Item, found bool) {
	for {
		next, ok := q.peekChange()
		if !ok || next.revision > revision || next.revision == revision && next.history.key >= key {
			return missed, found
		}
		q.dropChange()
		if !found {
			missed = next.history.getItem(next.history.key, next.revision)
			found = missed.Version != 0 || !next.history.isUncertain(next.revision)
		}
	}
}

func (w *watch) getPending() *changeQueue {
	if w.pending == nil {
		w.pending = w.client.site.model.newChangeQueue(w.scope, w.after)
	}
	return w.pending
}

func (w *watch) getSubject(item Item, now microseconds) subject {
	return subject{client: w.client, keys: []Key{item.Key}, revision: item.ModRevision, time: now}
}

func (r *run) describeWatch(w *watch) description {
	return func() string {
		return fmt.Sprintf("watch %d on %s of %v (opened %s after revision %d)", w.id, r.formatScope(w.scope), w.client,
			r.formatTime(w.opened), w.after)
	}
}

// verifyEvents checks one delivery, which must consist of whole revisions.
func (s *shard) verifyEvents(w *watch, events []Item, now microseconds) {
	for len(events) > 0 {
		revision, count := events[0].ModRevision, 1
		for count < len(events) && events[count].ModRevision == revision {
			count++
		}
		switch {
		case revision <= w.cursor:
			s.addViolation(RuleEventOrder, w.getSubject(events[0], now), "%v delivered %v after revision %d",
				s.describeWatch(w), s.describeItem(events[0]), w.cursor)
		case !w.client.site.hasRevision(revision):
			s.addViolation(RuleEventContent, w.getSubject(events[0], now),
				"%v delivered %v, at a revision that the recorded writes cannot have produced",
				s.describeWatch(w), s.describeItem(events[0]))
		default:
			s.verifyRevisionEvents(w, events[:count], now)
			w.cursor = revision
			w.client.raiseMinRevision(observation{revision, now, w.client, 0})
			s.meter.measureDelivery(w, revision, count, now)
		}
		events = events[count:]
	}
}

func (s *shard) verifyRevisionEvents(w *watch, events []Item, now microseconds) {
	slices.SortFunc(events, func(a, b Item) int { return cmp.Compare(a.Key, b.Key) })
	revision, pending := events[0].ModRevision, w.getPending()
	for i, event := range events {
		s.verifyNothingMissed(w, revision, event.Key, now)
		if next, ok := pending.peekChange(); ok && next.revision == revision && next.history.key == event.Key {
			pending.dropChange()
			if expected, matches := next.history.matchItem(event, revision); !matches {
				s.addViolation(RuleEventContent, w.getSubject(event, now), "%v delivered %v; expected %v",
					s.describeWatch(w), s.describeItem(event), s.describeItem(expected))
			}
		} else if i > 0 && events[i-1].Key == event.Key {
			s.addViolation(RuleEventOrder, w.getSubject(event, now), "%v delivered %v twice", s.describeWatch(w),
				s.describeItem(event))
		} else if event.Version != 0 || !w.client.site.model.keys[event.Key].isUncertain(revision) {
			s.addViolation(RuleEventContent, w.getSubject(event, now),
				"%v delivered %v, which is not a change in its scope", s.describeWatch(w), s.describeItem(event))
		}
	}
	s.verifyNothingMissed(w, revision+1, 0, now)
}

// verifyNothingMissed checks that w has delivered every change that precedes key at revision.
func (s *shard) verifyNothingMissed(w *watch, revision kv.Revision, key Key, now microseconds) {
	if missed, found := w.getPending().dropChangesBefore(revision, key); found {
		s.addViolation(RuleMissedEvent, w.getSubject(missed, now),
			"%v did not deliver %v; its previous delivery ended at revision %d",
			s.describeWatch(w), s.describeItem(missed), w.cursor)
	}
}

func (s *shard) verifyWatchEnd(w *watch, reason WatchEnd, through kv.Revision, now microseconds) {
	w.hasEnded = true
	through = min(max(through, w.client.site.lastLoadRevision), w.client.site.head)
	switch {
	case now >= w.client.crashed:
		s.measureUndeliveredChange(w, w.client.crashed)
	case reason == WatchDrained:
		s.verifyNothingMissed(w, through+1, 0, now)
	case reason == WatchBehind:
		if pending, found := w.getPending().dropChangesBefore(through+1, 0); found {
			s.addViolation(RuleDrainTimeout, w.getSubject(pending, now), "%v had not reached %v after a wait of %v",
				s.describeWatch(w), s.describeItem(pending), DrainTimeout)
		}
	case reason == WatchCompacted:
		s.meter.countCompactedWatch(w, now)
	case reason == WatchCanceled:
		s.measureUndeliveredChange(w, now)
	default:
		s.addViolation(RuleWatchEnd, subject{client: w.client, revision: w.cursor, time: now},
			"%v ended with an error other than a compacted error", s.describeWatch(w))
	}
}

// verifyOpenWatches handles the watches that have no EndWatch.
func (s *shard) verifyOpenWatches(now microseconds) {
	for i := range s.watches {
		switch w := &s.watches[i]; {
		case w.hasEnded:
		case w.client.crashed != never:
			s.measureUndeliveredChange(w, w.client.crashed)
		default:
			s.addViolation(RuleWatchEnd, subject{client: w.client, revision: w.cursor, time: now},
				"%v was not drained, so its last events cannot be checked", s.describeWatch(w))
		}
	}
}

// measureUndeliveredChange keeps a watch that stalls and is never drained from escaping
// the staleness limit: its first measurable change was still undelivered at the given time.
func (s *shard) measureUndeliveredChange(w *watch, ended microseconds) {
	at, pending := w.client.site, w.getPending()
	for next, ok := pending.peekChange(); ok &&
		at.getObservedState(next.revision).firstAcknowledged < ended; next, ok = pending.peekChange() {
		if !next.history.isUncertain(next.revision) && s.meter.measureWatchStaleness(w, next.revision, ended) {
			return
		}
		pending.dropChange()
	}
}
