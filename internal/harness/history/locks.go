package history

import (
	"cmp"
	"slices"
)

// presentation is a fencing token, with its lock, that a client showed to the harness.
type presentation struct {
	client *client
	token  revisionKey
	time   microseconds
}

// holding is one acknowledged acquisition of a lock.
type holding struct {
	*write
	// end is the time until which the holder may rely on the lock: its lease is
	// guaranteed, and it has sent no Unlock.
	end microseconds
}

// verifyLocks checks invariant 4 from the holders' side, without the model.
func (s *site) verifyLocks() {
	var holdings []*holding
	byToken := map[revisionKey]*holding{}
	for w := range s.visitWrites {
		if w.kind == Lock && w.outcome == OutcomeOK {
			held := &holding{write: w}
			if l := s.leases[w.lease]; l != nil {
				held.end = l.getGuaranteedEnd()
			}
			holdings = append(holdings, held)
			byToken[revisionKey{w.revision, w.keys[0]}] = held
		}
	}
	for w := range s.visitWrites {
		if w.kind != Unlock {
			continue
		}
		if held := byToken[revisionKey{w.compared, w.keys[0]}]; held != nil {
			held.end = min(held.end, w.invoked)
		}
	}

	slices.SortStableFunc(holdings, func(a, b *holding) int { return cmp.Compare(a.revision, b.revision) })
	// longest holds, for each lock, the earlier holding that ends last.
	longest := map[Key]*holding{}
	for _, next := range holdings {
		previous := longest[next.keys[0]]
		if previous != nil && s.isBefore(next.returned, next.client, previous.end, previous.client) {
			s.addViolation(RuleLockHolder, next.getSubject(next.revision),
				"%v succeeded while %v held the lock, with an unexpired lease, until %s",
				s.describeWrite(next.write), s.describeWrite(previous.write), s.formatTime(previous.end))
		}
		if previous == nil || next.end > previous.end {
			longest[next.keys[0]] = next
		}
	}
	s.verifyTokens(byToken)
}

// verifyTokens models the resource that the locks protect. It may refuse a stale token,
// such as that of a holder paused past its TTL, but never that of a valid holder.
func (s *site) verifyTokens(holdings map[revisionKey]*holding) {
	var presentations []presentation
	for _, source := range s.shards {
		presentations = append(presentations, source.parts[s.index].tokens...)
	}
	slices.SortStableFunc(presentations, func(a, b presentation) int { return cmp.Compare(a.time, b.time) })
	highest := map[Key]presentation{}
	for _, next := range presentations {
		lock, token := next.token.key, next.token.revision
		about := subject{client: next.client, keys: []Key{lock}, revision: token, time: next.time}
		held, previous := holdings[next.token], highest[lock]
		switch {
		case held == nil || held.client != next.client:
			s.addViolation(RuleFencingToken, about,
				"%v presented token %d, which is not the revision of one of its acquisitions", next.client, token)
		case token > previous.token.revision:
			highest[lock] = next
		case token < previous.token.revision && next.time < held.end &&
			s.isBefore(previous.time, previous.client, next.time, next.client):
			s.addViolation(RuleFencingToken, about,
				"%v presented token %d with an unexpired lease, after %v had presented token %d at %s",
				next.client, token, previous.client, previous.token.revision, s.formatTime(previous.time))
		}
	}
}
