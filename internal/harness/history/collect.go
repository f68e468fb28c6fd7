package history

import (
	"slices"

	"github.com/zorvanne/cutover/kv"
)

// write is a Put, Delete, Swap, Lock, Unlock or Revoke.
type write struct {
	id     OperationID
	client *client
	// keys are distinct and in numeric order.
	keys              []Key
	lease             kv.LeaseID
	compared          kv.Revision
	revision          kv.Revision
	invoked, returned microseconds
	deletedCount      int
	kind              OperationType
	outcome           Outcome
}

// claimsRevision reports whether w's reply says that w created w.revision.
// A Revoke claims none, because its reply does not say whether it deleted a key.
func (w *write) claimsRevision() bool {
	return w.outcome == OutcomeOK && w.kind != Revoke && (w.kind != Delete || w.deletedCount != 0)
}

func (w *write) getSubject(revision kv.Revision) subject {
	return subject{client: w.client, keys: w.keys, revision: revision, time: w.returned}
}

// sitePart is what one shard knows about one site.
type sitePart struct {
	writes []write
	leases map[kv.LeaseID]*lease
	tokens []presentation
	// highestRevision is the highest one in any record, up to now in the second pass.
	highestRevision kv.Revision
	seenSpans       spanTable
	// unclaimed holds what clients saw of the revisions that no acknowledged write claims.
	unclaimed map[revisionKey]Item
}

type revisionKey struct {
	revision kv.Revision
	key      Key
}

func (s *shard) getClient(id ClientID) *client { return s.clients[id-1] }

// showsRevision reports whether op's reply tells its client that a revision exists.
func (op *operation) showsRevision() bool {
	return op.reply.Outcome.hasRevision() && op.call.Type != Renew
}

// collectRecord is the first pass.
func (s *shard) collectRecord(r *record) {
	switch r.kind {
	case recordStartClient:
		s.clients = append(s.clients, &client{
			shard: s.index, id: ClientID(len(s.clients) + 1), site: s.sites[r.site], groupName: r.text, crashed: never,
			stopped: never,
		})
	case recordCrashClient:
		c := s.getClient(r.client)
		c.crashed = min(c.crashed, r.time)
	case recordStopClient:
		c := s.getClient(r.client)
		c.stopped = min(c.stopped, r.time)
	case recordBeginFault:
		c := s.getClient(r.client)
		c.faults = append(c.faults, clientFault{r.fault, period{r.time, never}})
	case recordEndFault:
		s.getClient(r.client).endFault(r.fault, r.time)
	case recordReturn:
		s.collectOperation(r.operation)
	case recordOpenWatch:
		s.watches = append(s.watches, watch{
			id: WatchID(len(s.watches) + 1), client: s.getClient(r.client), scope: s.Keyspaces.normalizeScope(r.scope),
			after: r.revision, cursor: r.revision, through: r.revision, opened: r.time, isSlowConsumer: r.flag,
		})
	case recordEvents:
		w := &s.watches[r.watch-1]
		for i := range r.items {
			w.through = max(w.through, r.items[i].ModRevision)
			s.collectRevision(w.client.site, r.items[i].ModRevision)
		}
	case recordEndWatch:
		if w := &s.watches[r.watch-1]; r.reason == WatchDrained {
			w.through = max(w.through, r.revision)
		}
	case recordLeaseLost:
		l := s.getLease(s.getClient(r.client), r.lease)
		l.abandoned = min(l.abandoned, r.time)
	case recordFirstRenewalTimeout:
		// Only simultaneous faults may cause an outage of this length. With fewer, the store has made the client give
		// the lease up.
		if c := s.getClient(r.client); !c.site.doubleFaults.overlaps(
			period{r.time - microseconds(FirstRenewalTimeout.Microseconds()), r.time}) {
			l := s.getLease(c, r.lease)
			l.abandoned = min(l.abandoned, r.time)
		}
	case recordToken:
		c := s.getClient(r.client)
		part := &s.parts[c.site.index]
		part.tokens = append(part.tokens, presentation{c, revisionKey{r.revision, r.key}, r.time})
	case recordAnomaly:
		s.addViolation(RuleAnomaly, subject{site: s.sites[r.site], time: r.time}, "%s", r.text)
	case recordBeginScan:
		s.scans = append(s.scans, &scan{
			Scan: Scan{r.site, kv.ClusterName(r.text), r.revision, r.flag}, started: r.time,
		})
		s.collectRevision(s.sites[r.site], r.revision)
	case recordScanItems:
		s.collectItems(s.sites[s.scans[r.scan-1].Site], r.items)
	}
}

func (s *shard) collectRevision(at *site, revision kv.Revision) {
	part := &s.parts[at.index]
	part.highestRevision = max(part.highestRevision, revision)
	part.addSeenRevision(revision)
}

// collectItems notes the revisions of items, which may be the only evidence of a write next to a gap.
func (s *shard) collectItems(at *site, items []Item) {
	for i := range items {
		s.parts[at.index].addSeenRevision(items[i].ModRevision)
	}
}

func (s *shard) collectOperation(op *operation) {
	c := s.getClient(op.call.Client)
	if op.showsRevision() {
		s.collectRevision(c.site, op.reply.Revision)
		s.collectItems(c.site, op.reply.Items)
	}
	if op.call.Type.isRead() {
		return
	}
	s.collectLeaseOperation(op, c)
	if op.call.Type == Grant || op.call.Type == Renew {
		return
	}
	keys := slices.Clone(op.call.Keys)
	slices.Sort(keys)
	part := &s.parts[c.site.index]
	part.writes = append(part.writes, write{
		id: op.id, client: c, keys: slices.Compact(keys), lease: op.call.Lease, compared: op.call.Revision,
		revision: op.reply.Revision, invoked: op.invoked, returned: op.returned,
		deletedCount: op.reply.DeletedCount, kind: op.call.Type, outcome: op.reply.Outcome,
	})
}

// visitWrites is an iterator over the writes of s, in no useful order.
func (s *site) visitWrites(yield func(*write) bool) {
	for _, source := range s.shards {
		writes := source.parts[s.index].writes
		for i := range writes {
			if !yield(&writes[i]) {
				return
			}
		}
	}
}
