package history

import (
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// replayRevisions builds the site's model, and checks every write against it.
func (s *site) replayRevisions() {
	s.propagateTimes()
	s.model = newModel(s.Keyspaces)
	unclaimed := newExplainer(s)
	for index, span := range s.spans {
		if index > 0 {
			unclaimed.explainGap(s.spans[index-1], span)
		}
		if index == 0 || unclaimed.isBumpEnd(span) {
			span.first++
		}
		for revision := span.first; revision <= span.last; revision++ {
			if w := s.getObservedState(revision).writer; w != nil {
				s.applyWrite(w, revision)
			} else {
				unclaimed.explainRevision(revision)
			}
		}
	}
	for _, l := range s.leases {
		for _, history := range l.keys {
			l.extendKeyLifetime(history, s.head)
		}
	}
	for w := range s.visitWrites {
		if w.outcome.hasRevision() && !w.claimsRevision() && s.hasRevision(w.revision) {
			s.verifyIneffectiveWrite(w)
		}
	}
}

// applyWrite checks that w can have created revision, and adds its changes to the model.
func (s *site) applyWrite(w *write, revision kv.Revision) {
	s.verifyWriteOrder(w, revision)
	s.verifyCondition(w, revision-1, true)
	if l := s.leases[w.lease]; l != nil && l.endRevision != 0 && w.kind != Unlock && w.kind != Delete {
		s.addViolation(RuleLeaseState, w.getSubject(revision),
			"%v attached a key to lease %x, which had ended at revision %d", s.describeWrite(w), w.lease, l.endRevision)
	}
	for _, key := range w.keys {
		if w.kind == Delete || w.kind == Unlock {
			s.deleteKey(key, revision)
		} else {
			s.putKey(key, revision, w.id, w.lease)
		}
	}
}

func (s *site) verifyIneffectiveWrite(w *write) {
	if w.kind != Revoke {
		s.verifyWriteOrder(w, w.revision+1)
		s.verifyCondition(w, w.revision, false)
	} else if l := s.leases[w.lease]; l != nil && kv.Revision(l.hadKeysAt.Load()) >= w.revision {
		s.addViolation(RuleLeaseState, w.getSubject(w.revision), "lease %x still had keys after %v", w.lease,
			s.describeWrite(w))
	}
}

// verifyWriteOrder checks that the given revision did not yet exist when w was sent.
func (s *site) verifyWriteOrder(w *write, revision kv.Revision) {
	seen, found := s.findEarlierObservation(revision, w.invoked, w.client)
	if !found {
		return
	}
	rule := RuleWriteOrder
	if w.kind == Lock && w.outcome != OutcomeConflict {
		rule = RuleFencingToken
	}
	s.addViolation(rule, w.getSubject(revision), "%v is out of real-time order: it was sent after %v",
		s.describeWrite(w), s.describeObservation(seen))
}

// verifyCondition checks w's result against the state that it was executed on.
func (s *site) verifyCondition(w *write, state kv.Revision, hadEffect bool) {
	if w.kind == Delete {
		s.verifyDeletedCount(w, state)
		return
	}
	if w.kind == Put {
		if !hadEffect {
			s.addViolation(RuleWriteResult, w.getSubject(state), "%v has no comparison that can fail",
				s.describeWrite(w))
		}
		return
	}
	history := s.model.keys[w.keys[0]]
	if history.isUncertain(state) {
		return
	}
	item := history.getItem(w.keys[0], state)
	exists := item.Version != 0
	rule, holds := RuleLockHolder, false
	switch w.kind {
	case Swap:
		rule, holds = RuleWriteResult, exists && item.ModRevision == w.compared || !exists && w.compared == 0
	case Lock:
		holds = !exists
	case Unlock:
		holds = exists && item.CreateRevision == w.compared
	}
	if holds != hadEffect {
		s.addViolation(rule, w.getSubject(state),
			"%v compared with revision %d, and its comparison must be %t: revision %d has %v",
			s.describeWrite(w), w.compared, holds, state, s.describeItem(item))
	}
}

func (s *site) verifyDeletedCount(w *write, state kv.Revision) {
	if w.outcome == OutcomeUnknown {
		return
	}
	lowest, highest := 0, 0
	for _, key := range w.keys {
		if history := s.model.keys[key]; history.isRequired(state) {
			lowest++
			highest++
		} else if history.isUncertain(state) {
			highest++
		}
	}
	if w.deletedCount < lowest || w.deletedCount > highest {
		s.addViolation(RuleWriteResult, w.getSubject(state), "%v deleted %d keys, but %d of them exist at revision %d",
			s.describeWrite(w), w.deletedCount, lowest, state)
	}
}

func (s *site) putKey(key Key, revision kv.Revision, value OperationID, leaseID kv.LeaseID) {
	history := s.model.ensureKey(key)
	previous := history.getItem(key, revision)
	s.detachKey(history, previous.Lease, revision)
	item := Item{Key: key, Value: value, CreateRevision: revision, ModRevision: revision, Version: 1, Lease: leaseID}
	// Each acquisition of a lock creates a key of its own.
	if previous.Version != 0 && !key.IsLock() {
		item.CreateRevision, item.Version = previous.CreateRevision, previous.Version+1
	}
	history.appendVersion(item)
	if l := s.leases[leaseID]; l != nil {
		l.keys = append(l.keys, history)
		if l.mayHaveEndedUnseen {
			history.uncertainFrom = min(history.uncertainFrom, revision+1)
		}
	}
}

func (s *site) deleteKey(key Key, revision kv.Revision) {
	history := s.model.keys[key]
	if previous := history.getItem(key, revision); previous.Version != 0 {
		s.detachKey(history, previous.Lease, revision)
		history.appendVersion(Item{Key: key, ModRevision: revision})
	}
}

func (s *site) detachKey(history *keyHistory, leaseID kv.LeaseID, revision kv.Revision) {
	if l := s.leases[leaseID]; l != nil {
		l.extendKeyLifetime(history, revision-1)
		l.keys = slices.DeleteFunc(l.keys, func(attached *keyHistory) bool { return attached == history })
	}
}
