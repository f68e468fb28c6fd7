package mvcc

import "github.com/zorvanne/cutover/kv"

const (
	// minVisitCountForLists is the number of keys that a write visits before it lists any.
	minVisitCountForLists = 1 << 10
	// maxListedCount bounds the records that are listed for a scan which then ends at the first.
	maxListedCount = 1 << 10
)

// listLiveRecords returns the live records of subtree at revision, or nil if a scan must descend into it. A write keeps
// each list for its later ranges, because among old deletes every key costs a leaf of its own. See
// journal/bugs/bug-repeated-scans-refused.md.
func (e *execution) listLiveRecords(subtree *node, revision kv.Revision) []*record {
	// Only an exclusive execution sees no concurrent change, and only a subtree that it has not changed is the same at
	// each revision.
	revision = min(revision, e.base)
	if !e.isExclusive || e.visitCount < minVisitCountForLists {
		return nil
	}
	count, isUnchanged := subtree.getCountAt(revision)
	if !isUnchanged || count > maxListedCount {
		return nil
	}
	records := e.liveRecords[subtree]
	if records == nil {
		records = collectLiveRecords(subtree, make([]*record, 0, count))
		if e.liveRecords == nil {
			e.liveRecords = map[*node][]*record{}
		}
		e.liveRecords[subtree] = records
	}
	return records
}

func collectLiveRecords(subtree *node, records []*record) []*record {
	mask := subtree.liveMask.Load()
	for index := range subtree.width {
		switch {
		case mask>>index&1 == 0:
		case subtree.isLeaf():
			records = append(records, subtree.records[index].Load())
		default:
			records = collectLiveRecords(subtree.getChild(index), records)
		}
	}
	return records
}
