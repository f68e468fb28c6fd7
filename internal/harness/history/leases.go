package history

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/zorvanne/cutover/kv"
)

// lease is what is known about one lease. Its times are on its owner's clock.
type lease struct {
	id         kv.LeaseID
	owner      *client
	ttl        microseconds
	grantCount int
	// lastAcknowledgedSend is when the last acknowledged grant or renewal was sent.
	lastAcknowledgedSend microseconds
	// lastPossibleRenewal is the latest time at which a grant or renewal may have taken effect.
	lastPossibleRenewal microseconds
	// The remaining times are the first of their kind, or never.
	revokeSent microseconds
	// missingSent and missingReturned describe a request that did not find the lease.
	missingSent, missingReturned microseconds
	abandoned                    microseconds
	// renewalsSent spans the starts of its renewals. isUsed is true if any other request names the lease.
	renewalsSent period
	isUsed       bool

	// keys are the keys attached at the current revision of the replay.
	keys []*keyHistory
	// endRevision deleted the lease's keys, and is 0 if no revision is known to have.
	endRevision        kv.Revision
	mayHaveEndedUnseen bool
	// hadKeysAt is the last revision at which the lease certainly had a key.
	hadKeysAt atomic.Int64
}

func (l *lease) String() string {
	return fmt.Sprintf("lease %x of %v (TTL %gs)", l.id, l.owner, l.ttl.getSeconds())
}

// getGuaranteedEnd returns the time before which the lease must not end.
func (l *lease) getGuaranteedEnd() microseconds {
	return min(l.lastAcknowledgedSend+l.ttl, l.revokeSent)
}

func (l *lease) getKeys() []Key {
	keys := make([]Key, len(l.keys))
	for i, history := range l.keys {
		keys[i] = history.key
	}
	return keys
}

// extendKeyLifetime notes that the model has an attached key up to revision.
func (l *lease) extendKeyLifetime(history *keyHistory, revision kv.Revision) {
	attachedAt := history.getItem(history.key, revision).ModRevision
	l.raiseKeyRevision(max(attachedAt, min(revision, history.uncertainFrom-1)))
}

func (l *lease) raiseKeyRevision(revision kv.Revision) {
	for {
		if old := l.hadKeysAt.Load(); old >= int64(revision) || l.hadKeysAt.CompareAndSwap(old, int64(revision)) {
			return
		}
	}
}

func (s *shard) getLease(c *client, id kv.LeaseID) *lease {
	part := &s.parts[c.site.index]
	l := part.leases[id]
	if l == nil {
		if part.leases == nil {
			part.leases = map[kv.LeaseID]*lease{}
		}
		l = &lease{
			id: id, owner: c, revokeSent: never, missingSent: never, missingReturned: never, abandoned: never,
			renewalsSent: period{never, 0},
		}
		part.leases[id] = l
	}
	return l
}

func (s *shard) collectLeaseOperation(op *operation, c *client) {
	outcome := op.reply.Outcome
	if ttl := microseconds(op.call.TTL.Microseconds()); op.call.Type == Grant && op.returned-op.invoked >= ttl/2 {
		c.slowGrants = append(c.slowGrants, slowGrant{period{op.invoked, op.returned}, ttl})
	}
	switch {
	case op.call.Type == Grant && outcome == OutcomeOK:
		l := s.getLease(c, op.reply.Lease)
		l.owner, l.ttl = c, microseconds(op.call.TTL.Microseconds())
		l.grantCount++
		l.addRenewal(op, OutcomeOK)
	case op.call.Type == Renew:
		for _, id := range op.call.Leases {
			if slices.Contains(op.reply.MissingLeases, id) {
				s.getLease(c, id).addRenewal(op, OutcomeLeaseNotFound)
			} else {
				s.getLease(c, id).addRenewal(op, outcome)
			}
		}
	case op.call.Lease != 0:
		l := s.getLease(c, op.call.Lease)
		l.isUsed = true
		if outcome == OutcomeLeaseNotFound {
			l.addMissingReply(op)
		} else if op.call.Type == Revoke && outcome != OutcomeRejected {
			l.revokeSent = min(l.revokeSent, op.invoked)
		}
	}
}

func (l *lease) addRenewal(op *operation, outcome Outcome) {
	l.renewalsSent = period{min(l.renewalsSent.start, op.invoked), max(l.renewalsSent.end, op.invoked)}
	switch outcome {
	case OutcomeOK:
		l.lastAcknowledgedSend = max(l.lastAcknowledgedSend, op.invoked)
		l.lastPossibleRenewal = max(l.lastPossibleRenewal, op.returned)
	case OutcomeUnknown:
		l.lastPossibleRenewal = max(l.lastPossibleRenewal, min(op.returned, max(op.invoked, l.owner.crashed)))
	case OutcomeLeaseNotFound:
		l.addMissingReply(op)
	}
}

func (l *lease) addMissingReply(op *operation) {
	l.missingSent, l.missingReturned = min(l.missingSent, op.invoked), min(l.missingReturned, op.returned)
}

type slowGrant struct {
	period
	ttl microseconds
}

// wasDiscardedByGrant reports whether l appears only in unconfirmed renewals during one slow grant of its
// client, and lasted its TTL. The library's Grant renews a lease whose reply came late, and does not return one that
// has expired.
func (l *lease) wasDiscardedByGrant() bool {
	return l.grantCount == 0 && l.lastAcknowledgedSend == 0 && !l.isUsed &&
		slices.ContainsFunc(l.owner.slowGrants, func(grant slowGrant) bool {
			return grant.start <= l.renewalsSent.start && l.renewalsSent.end <= grant.end &&
				grant.start+grant.ttl <= l.missingReturned
		})
}

// mergeLeases gathers the site's leases. Only the shard that granted a lease may use it.
func (s *site) mergeLeases() {
	s.leases = map[kv.LeaseID]*lease{}
	for _, source := range s.shards {
		for id, l := range source.parts[s.index].leases {
			if other := s.leases[id]; other != nil {
				other.grantCount += l.grantCount
			} else if id != 0 {
				s.leases[id] = l
			}
		}
	}
}

// verifyLeases checks invariant 5 and the expiry delay, and adds their figures to result.
func (s *site) verifyLeases(total *meter, result *Result) {
	for _, id := range slices.Sorted(maps.Keys(s.leases)) {
		l := s.leases[id]
		if l.wasDiscardedByGrant() {
			continue
		}
		if l.grantCount != 1 {
			s.addViolation(RuleLeaseState, subject{client: l.owner, time: s.load.start},
				"%v has %d acknowledged grants; expected 1", l, l.grantCount)
			continue
		}
		ended := s.verifyLeaseDuration(l)
		if ended < l.revokeSent {
			result.ExpiredLeaseCount++
		}
		s.verifyLeaseLoss(l, min(ended, l.abandoned), total)
		result.MaxLeaseExpiryDelayMS = max(result.MaxLeaseExpiryDelayMS, s.verifyExpiryDelay(l))
	}
}

// verifyLeaseDuration checks that l did not end early, and returns when it was first
// known to have ended, or never.
func (s *site) verifyLeaseDuration(l *lease) microseconds {
	ended, witness := l.missingReturned, l.owner
	var evidence fmt.Stringer = description(func() string {
		return "a reply did not find it at " + s.formatTime(l.missingReturned)
	})
	if l.endRevision != 0 {
		if seen := s.getObservedState(l.endRevision).firstSeen; seen.time < ended {
			ended, witness = seen.time, seen.client
			evidence = description(func() string {
				return fmt.Sprintf("revision %d deleted its keys, and %v", l.endRevision, s.describeObservation(seen))
			})
		}
	}
	if s.isBefore(ended, witness, l.getGuaranteedEnd(), l.owner) {
		s.addViolation(RuleEarlyLeaseExpiry, subject{client: l.owner, revision: l.endRevision, time: ended},
			"%v had a renewal acknowledged that was sent at %s, but %v", l, s.formatTime(l.lastAcknowledgedSend),
			evidence)
	}
	return ended
}

// verifyLeaseLoss checks that a lease lost at the given time had a reason to be.
func (s *site) verifyLeaseLoss(l *lease, lost microseconds, total *meter) {
	if lost == never || min(l.owner.crashed, l.owner.stopped, l.revokeSent) <= lost+s.clockError ||
		l.owner.wasUnreachable(period{min(l.lastAcknowledgedSend, lost-l.ttl), lost}) {
		return
	}
	total.updateTallies(l.owner, period{lost, lost}, func(t *tally) { t.lostLeaseCount++ })
	s.addViolation(RuleLostLease, subject{client: l.owner, revision: l.endRevision, time: lost},
		"%v was lost at %s, although its client was running and reachable; its last acknowledged renewal was "+
			"sent at %s",
		l, s.formatTime(lost), s.formatTime(l.lastAcknowledgedSend))
}

// verifyExpiryDelay returns the milliseconds for which l's keys certainly outlived its TTL.
func (s *site) verifyExpiryDelay(l *lease) float64 {
	revision := kv.Revision(l.hadKeysAt.Load())
	if revision == 0 {
		return 0
	}
	hadKeysUntil, renewed := s.getObservedState(revision).currentUntil, l.lastPossibleRenewal
	// An early attempt of a renewal may have succeeded, although its retry found no lease.
	if l.missingSent < hadKeysUntil {
		renewed = max(renewed, l.missingSent)
	}
	// A revision bump restarts every TTL. What the lease was overdue before it still counts.
	var overdue microseconds
	for index, span := range s.spans[1:] {
		if span.first <= revision {
			overdue = max(overdue, s.getObservedState(s.spans[index].last).currentUntil-s.clockError-renewed-l.ttl)
			renewed = max(renewed, s.getObservedState(span.first).firstSeen.time)
		}
	}
	delay := max(overdue, hadKeysUntil-s.clockError-renewed-l.ttl).getMilliseconds()
	if limit := s.Limits.MaxLeaseExpiryDelayMS; limit != nil && delay > *limit {
		s.addViolation(RuleLeaseExpiry, subject{client: l.owner, revision: revision, time: hadKeysUntil},
			"%v had keys %.1f ms past its TTL; the limit is %g ms. Its TTL last restarted at %s, and it still had "+
				"keys at %s",
			l, delay, *limit, s.formatTime(renewed), s.formatTime(hadKeysUntil))
	}
	return delay
}
