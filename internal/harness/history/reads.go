package history

import (
	"sort"

	"github.com/zorvanne/cutover/kv"
)

// verifyRead checks the order and the result of a successful read.
func (s *shard) verifyRead(op *operation, c *client) {
	at, revision := c.site, op.reply.Revision
	if !at.hasRevision(revision) {
		return // reported by the second pass
	}
	if op.call.Revision > 0 {
		revision = op.call.Revision
	} else if revision < op.minRevision.revision {
		s.addViolation(RuleRevisionRegression, getReadSubject(op, c, op.call.Scope.Key), "%v was sent after %v",
			s.describeOperation(op, c), s.describeObservation(op.minRevision))
	} else if seen, found := at.findEarlierObservation(revision+1, op.invoked, c); found && op.isLinearizable() {
		s.addViolation(RuleStaleRead, getReadSubject(op, c, op.call.Scope.Key), "linearizable %v was sent after %v",
			s.describeOperation(op, c), s.describeObservation(seen))
	}
	if op.call.Scope.Type != ScopeKey {
		s.verifyReadItems(op, c, revision, at.model.getCandidates(op.call.Scope, revision))
	} else if history := at.model.keys[op.call.Scope.Key]; history != nil {
		s.verifyReadItems(op, c, revision, []*keyHistory{history})
	} else {
		s.verifyReadItems(op, c, revision, nil)
	}
}

func getReadSubject(op *operation, c *client, key Key) subject {
	return subject{client: c, keys: []Key{key}, revision: op.reply.Revision, time: op.returned}
}

// verifyReadItems walks the reply and the candidates, which are in key order, together.
func (s *shard) verifyReadItems(op *operation, c *client, revision kv.Revision, candidates []*keyHistory) {
	call, items := &op.call, op.reply.Items
	if call.HasFrom {
		candidates = candidates[sort.Search(len(candidates), func(i int) bool {
			order := s.Keyspaces.compareKeys(candidates[i].key, call.From)
			return order > 0 || order == 0 && !call.ExcludeFrom
		}):]
	}
	for _, item := range items {
		for len(candidates) > 0 && candidates[0].key != item.Key && !candidates[0].isRequired(revision) {
			candidates = candidates[1:]
		}
		if len(candidates) == 0 {
			s.addViolation(RuleReadResult, getReadSubject(op, c, item.Key),
				"%v returned %v, which is not next in its range at revision %d",
				s.describeOperation(op, c), s.describeItem(item), revision)
			return
		}
		history := candidates[0]
		candidates = candidates[1:]
		if _, matches := history.matchItem(item, revision); !matches || history.key != item.Key || item.Version == 0 {
			s.addViolation(RuleReadResult, getReadSubject(op, c, history.key), "%v returned %v, but revision %d has %v",
				s.describeOperation(op, c), s.describeItem(item), revision,
				s.describeItem(history.getItem(history.key, revision)))
			return
		}
	}

	for len(candidates) > 0 && !candidates[0].isRequired(revision) {
		candidates = candidates[1:]
	}
	isAtLimit := call.Limit > 0 && len(items) == call.Limit
	switch {
	case call.Limit > 0 && len(items) > call.Limit:
		s.addViolation(RuleReadResult, getReadSubject(op, c, call.Scope.Key), "%v returned %d keys with a limit of %d",
			s.describeOperation(op, c), len(items), call.Limit)
	case len(candidates) > 0 && (!isAtLimit || !op.reply.More):
		missing := candidates[0]
		s.addViolation(RuleReadResult, getReadSubject(op, c, missing.key),
			"%v ended after %d keys, but revision %d also has %v",
			s.describeOperation(op, c), len(items), revision, s.describeItem(missing.getItem(missing.key, revision)))
	case len(candidates) == 0 && op.reply.More && (!isAtLimit || c.site.isResolvedThrough(revision)):
		s.addViolation(RuleReadResult, getReadSubject(op, c, call.Scope.Key),
			"%v reports more keys after %d, but revision %d has none", s.describeOperation(op, c), len(items), revision)
	}
}
