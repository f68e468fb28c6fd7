package simulation

import (
	"bytes"
	"slices"

	"github.com/google/go-cmp/cmp"

	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// revisionRecord is one visible revision. A revision bump has no events.
type revisionRecord struct {
	parent kv.Revision
	events []kv.Event
}

func isSamePair(a, b kv.KeyValue) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) &&
		a.CreateRevision == b.CreateRevision && a.ModRevision == b.ModRevision && a.Version == b.Version &&
		a.Lease == b.Lease
}

func isSameEvent(a, b kv.Event) bool { return a.Type == b.Type && isSamePair(a.KV, b.KV) }

// checkVisible receives what v has made visible after cursor, as a watch does, and returns the next cursor.
// Whatever was lost, a revision keeps its events and its predecessor, so no cursor can pass an event unnoticed.
func (c *checker) checkVisible(v *state.View, cursor kv.Revision) kv.Revision {
	visible := v.GetVisible()
	for cursor < visible.Revision {
		revision, record := cursor+1, revisionRecord{parent: cursor}
		if gaps := v.Keys.GetGaps(cursor); len(gaps) > 0 && gaps[0].From == cursor {
			revision = gaps[0].To
		} else {
			var err error
			record.events, _, err = v.Keys.ScanHistory(cursor, revision, 1<<20)
			requireNoError(err, "read released history")
		}
		if seen, found := c.revisions[revision]; !found {
			c.addRevision(v.Name, revision, record)
		} else if seen.parent != cursor || !slices.EqualFunc(seen.events, record.events, isSameEvent) {
			failf("visible state was discarded: cluster %s reuses revision %d:\n%s", v.Name, revision,
				cmp.Diff(seen.events, record.events))
		}
		cursor = revision
	}
	if visible.Revision >= c.rewoundAt {
		c.visibleSequence, c.visibleCompaction = max(c.visibleSequence, visible.Sequence),
			max(c.visibleCompaction, v.GetCompaction())
	}
	return cursor
}

func (c *checker) addRevision(cluster kv.ClusterName, revision kv.Revision, record revisionRecord) {
	isBump := len(record.events) == 0
	switch {
	case c.mayRewind && revision < c.head:
		// A copy that takes over releases its whole tail, together with a revision bump past c.head.
		c.revisions[revision] = record
		return
	case isBump && c.mayRewind:
		c.tracef("the history continues after revision %d at %d", record.parent, revision)
		c.mayRewind, c.rewoundAt, c.visibleSequence, c.visibleCompaction = false, revision, 0, 0
		c.forgetClients()
	case c.mayHaveTwoPrimaries:
	case record.parent != c.head:
		failf("visible state was discarded: cluster %s continues revision %d with %d, but clients saw %d", cluster,
			record.parent, revision, c.head)
	}
	if revision < c.head && !c.mayHaveTwoPrimaries {
		failf("cluster %s releases revision %d after %d", cluster, revision, c.head)
	}
	c.revisions[revision], c.head = record, revision
	for _, event := range record.events {
		if event.Type == kv.EventPut {
			c.recordValue(event.KV.Value, event.KV.ModRevision)
		} else if lease := c.leasesByKey[string(event.KV.Key)]; lease != nil {
			c.recordLeaseEnd(lease)
		}
	}
}

// isAncestor reports whether the history that ends at descendant includes revision.
func (c *checker) isAncestor(revision, descendant kv.Revision) bool {
	for descendant > revision {
		descendant = c.revisions[descendant].parent
	}
	return descendant == revision
}

// listPairs returns all keys at revision, in order.
func (c *checker) listPairs(revision kv.Revision) (pairs []kv.KeyValue) {
	var seenKeys [][]byte
	for ; revision > 1; revision = c.revisions[revision].parent {
		for _, event := range c.revisions[revision].events {
			if index, found := slices.BinarySearchFunc(seenKeys, event.KV.Key, bytes.Compare); !found {
				seenKeys = slices.Insert(seenKeys, index, event.KV.Key)
				if event.Type == kv.EventPut {
					pairs = append(pairs, event.KV)
				}
			}
		}
	}
	slices.SortFunc(pairs, func(a, b kv.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	return pairs
}
