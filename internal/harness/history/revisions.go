package history

import (
	"sync"

	"github.com/zorvanne/cutover/kv"
)

// observation says that a client, or else a scan, learned at time that revision exists.
type observation struct {
	revision kv.Revision
	time     microseconds
	client   *client
	// operation is 0 for a watch event.
	operation OperationID
}

// observedRevision places one revision in real time. Every time in it is final once
// propagateTimes has run.
type observedRevision struct {
	// writer is the acknowledged write that claims the revision, if any.
	writer *write
	// firstSeen is the earliest observation of this revision or a later one.
	firstSeen observation
	// firstAcknowledged is the earliest acknowledgement of this revision or a later one.
	firstAcknowledged microseconds
	// currentUntil is the latest time at which no later revision can have existed.
	currentUntil microseconds
}

// revisionLocks guard observedRevision in the second pass, by revision modulo their number.
type revisionLocks [256]struct {
	sync.Mutex
	_ [56]byte // one cache line each
}

func (s *site) hasRevision(revision kv.Revision) bool {
	_, found := s.findRevisionIndex(revision)
	return found
}

// getObservedState accepts the revisions from s.start to s.head+1.
func (s *site) getObservedState(revision kv.Revision) *observedRevision {
	index, _ := s.findRevisionIndex(revision)
	return &s.revisions[index]
}

// claimRevisions sizes the site's tables and gives each acknowledged write its revision.
func (s *site) claimRevisions() {
	s.mergeLeases()
	// Each write and each lease can create one revision. The bound keeps a wild revision
	// in a reply from sizing the tables. It is doubled so that the replay, which can name
	// the operation, is what reports a write that was applied twice.
	possibleCount, highest := len(s.leases), s.start
	for _, source := range s.shards {
		part := &source.parts[s.index]
		possibleCount += len(part.writes)
		highest = max(highest, part.highestRevision)
		part.highestRevision = 0
	}
	for _, reserved := range s.reserved {
		possibleCount += int(reserved.end - reserved.start + 1)
	}
	s.findSpans(highest, 2*possibleCount)
	lastIndex, _ := s.findRevisionIndex(s.head + 1)
	s.revisions = make([]observedRevision, lastIndex+1)
	for i := range s.revisions {
		s.revisions[i] = observedRevision{firstSeen: observation{time: never}, firstAcknowledged: never}
	}
	for w := range s.visitWrites {
		if w.outcome == OutcomeUnknown {
			s.unknownOutcomeCount++
		}
		if !w.claimsRevision() || !s.hasRevision(w.revision) {
			continue
		}
		// verifyDrained reports a later reply, whose write may follow the final revision.
		if w.invoked <= s.load.end && !s.exceedsDrainTimeout(w.returned) {
			s.lastLoadRevision = max(s.lastLoadRevision, w.revision)
		}
		switch observed := s.getObservedState(w.revision); {
		case w.revision == s.start:
			s.addViolation(RuleRevisionClaimedTwice, w.getSubject(w.revision),
				"%v claims the revision before the first write", s.describeWrite(w))
		case observed.writer != nil:
			s.addViolation(RuleRevisionClaimedTwice, w.getSubject(w.revision), "%v and %v claim the same revision",
				s.describeWrite(observed.writer), s.describeWrite(w))
		default:
			observed.writer, observed.firstAcknowledged = w, w.returned
		}
	}
}

// isLinearizable reports whether op's revision was current at some time during op.
func (op *operation) isLinearizable() bool {
	if op.call.Type.isRead() {
		return !op.call.Monotonic && op.call.Revision <= 0
	}
	return op.call.Type != Grant && op.call.Type != Renew && op.call.Type != Revoke
}

// observeRecord is the second pass.
func (s *shard) observeRecord(r *record) {
	switch r.kind {
	case recordReturn:
		op := r.operation
		if !op.showsRevision() {
			return
		}
		c := s.getClient(op.call.Client)
		if !c.site.hasRevision(op.reply.Revision) {
			// A reply to a lease call need not carry a revision.
			if op.reply.Revision != 0 || op.call.Type != Grant && op.call.Type != Revoke {
				s.addViolation(RuleUnexplainedRevision,
					subject{client: c, keys: op.call.Keys, revision: op.reply.Revision, time: r.time},
					"%v has a revision that the recorded writes cannot have produced", s.describeOperation(op, c))
			}
			return
		}
		s.observeRevision(c.site, observation{op.reply.Revision, r.time, c, op.id})
		if op.isLinearizable() {
			c.site.extendCurrentTime(op.reply.Revision, op.invoked)
		}
		s.observeItems(c.site, op.reply.Items)
	case recordEvents:
		c := s.watches[r.watch-1].client
		for i := range r.items {
			s.observeRevision(c.site, observation{r.items[i].ModRevision, r.time, c, 0})
		}
		s.observeItems(c.site, r.items)
	case recordScanItems:
		s.observeItems(s.sites[s.scans[r.scan-1].Site], r.items)
	case recordClose:
		for _, scanned := range s.scans {
			if at := s.sites[scanned.Site]; at.hasRevision(scanned.Revision) {
				at.lowerFirstSeen(observation{revision: scanned.Revision, time: scanned.started})
				if scanned.Final {
					at.extendCurrentTime(scanned.Revision, min(scanned.started, s.load.end))
				}
			}
		}
	}
}

// observeRevision skips a revision below one that the shard saw earlier, which adds nothing.
func (s *shard) observeRevision(at *site, seen observation) {
	if part := &s.parts[at.index]; seen.revision > part.highestRevision && at.hasRevision(seen.revision) {
		part.highestRevision = seen.revision
		at.lowerFirstSeen(seen)
	}
}

func (s *shard) observeItems(at *site, items []Item) {
	part := &s.parts[at.index]
	for i := range items {
		item := &items[i]
		if item.ModRevision == at.start || !at.hasRevision(item.ModRevision) ||
			at.getObservedState(item.ModRevision).writer != nil {
			continue
		}
		if part.unclaimed == nil {
			part.unclaimed = map[revisionKey]Item{}
		}
		// Two different accounts of one change cannot both match the model in the third pass.
		part.unclaimed[revisionKey{item.ModRevision, item.Key}] = *item
	}
}

func (s *site) observedLocks(revision kv.Revision) (*observedRevision, *sync.Mutex) {
	mutex := &s.locks[int(revision)%len(s.locks)].Mutex
	mutex.Lock()
	return s.getObservedState(revision), mutex
}

func (s *site) lowerFirstSeen(seen observation) {
	observed, mutex := s.observedLocks(seen.revision)
	defer mutex.Unlock()
	if seen.time < observed.firstSeen.time {
		observed.firstSeen = seen
	}
}

func (s *site) extendCurrentTime(revision kv.Revision, until microseconds) {
	observed, mutex := s.observedLocks(revision)
	defer mutex.Unlock()
	observed.currentUntil = max(observed.currentUntil, until)
}

// propagateTimes turns the times of single revisions into the bounds of observedRevision.
func (s *site) propagateTimes() {
	for i := len(s.revisions) - 2; i >= 0; i-- {
		observed, next := &s.revisions[i], &s.revisions[i+1]
		if next.firstSeen.time < observed.firstSeen.time {
			observed.firstSeen = next.firstSeen
		}
		observed.firstAcknowledged = min(observed.firstAcknowledged, next.firstAcknowledged)
	}
	for i := 1; i < len(s.revisions); i++ {
		s.revisions[i].currentUntil = max(s.revisions[i].currentUntil, s.revisions[i-1].currentUntil)
	}
}

// isBefore reports whether time a on clientA's clock is certainly before time b on
// clientB's. A nil client stands for an unknown shard.
func (r *run) isBefore(a microseconds, clientA *client, b microseconds, clientB *client) bool {
	if clientA != nil && clientB != nil && clientA.shard == clientB.shard {
		return a < b
	}
	return a+r.clockError < b
}

// findEarlierObservation returns an observation of revision, or of a later one, that is
// certainly before the given time on c's clock.
func (s *site) findEarlierObservation(revision kv.Revision, time microseconds, c *client) (observation, bool) {
	seen := s.getObservedState(revision).firstSeen
	return seen, s.isBefore(seen.time, seen.client, time, c)
}
