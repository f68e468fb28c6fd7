package bench

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/zorvanne/cutover/internal/cluster/etcd/protocol"
	"github.com/zorvanne/cutover/kv"
)

const cursorKey = protocol.ReservedStart + "cursor"

var eventSeed = maphash.MakeSeed()

// etcdHistory holds the revisions that a direct watch saw on one etcd cluster, between two restores.
type etcdHistory struct {
	clusterID uint64
	// revisions is in order. It has a gap where a compaction overtook the watch.
	revisions []etcdRevision
}

type etcdRevision struct {
	number kv.Revision
	// digest covers the events of clients' keys in their order, and is 0 if there are none.
	digest uint64
	// isRecorded is false if the revision changes only reserved keys, or those of a bulk_delete.
	isRecorded bool
	// isReplayed is true if the revision puts the mirror's cursor, other than by starting or stopping it.
	isReplayed bool
}

func (h *etcdHistory) addEvent(event *mvccpb.Event) {
	pair := event.Kv
	if h.getLast() != kv.Revision(pair.ModRevision) {
		h.revisions = append(h.revisions, etcdRevision{number: kv.Revision(pair.ModRevision)})
	}
	revision := &h.revisions[len(h.revisions)-1]
	if protocol.IsReserved(pair.Key) {
		revision.isReplayed = revision.isReplayed ||
			string(pair.Key) == cursorKey && event.Type == mvccpb.PUT && !isOwnCursor(pair.Value)
		return
	}
	revision.isRecorded = revision.isRecorded || !bytes.HasPrefix(pair.Key, []byte(bulkPrefix))
	revision.digest = 1 | maphash.Comparable(eventSeed, [...]uint64{
		revision.digest, uint64(event.Type), maphash.Bytes(eventSeed, pair.Key), maphash.Bytes(eventSeed, pair.Value),
		uint64(pair.CreateRevision), uint64(pair.Version), uint64(pair.Lease),
	})
}

// isOwnCursor reports whether value starts or stops a cursor, which a cluster does in a revision of its own.
func isOwnCursor(value []byte) bool {
	var cursor protocol.Cursor
	size, err := binary.Decode(value, binary.BigEndian, &cursor)
	return err == nil && size == len(value) && cursor.Revision <= 0
}

// getLast returns 0 for an empty history.
func (h *etcdHistory) getLast() kv.Revision {
	if len(h.revisions) == 0 {
		return 0
	}
	return h.revisions[len(h.revisions)-1].number
}

// etcdComparison describes two histories up to the first revision at which they differ.
type etcdComparison struct {
	equalCount int64
	// difference is that revision, or 0 if there is none.
	difference kv.Revision
	// isFork is true if neither cluster replayed it. After a takeover, for example, the former primary keeps what
	// it never released. The checker judges whether a client saw any of that.
	isFork bool
}

func compareEtcdHistories(source, target *etcdHistory) (result etcdComparison) {
	remaining := target.revisions
	for _, first := range source.revisions {
		for len(remaining) > 0 && remaining[0].number < first.number {
			remaining = remaining[1:]
		}
		if len(remaining) == 0 || remaining[0].number != first.number {
			continue
		}
		if second := remaining[0]; first.digest != second.digest {
			result.difference, result.isFork = first.number, !first.isReplayed && !second.isReplayed
			return result
		}
		result.equalCount++
	}
	return result
}

// listReservedRevisions returns the ranges of the revisions without an event that a client records.
func listReservedRevisions(histories []*etcdHistory) (ranges [][2]kv.Revision) {
	var numbers []kv.Revision
	for _, history := range histories {
		for _, revision := range history.revisions {
			if !revision.isRecorded {
				numbers = append(numbers, revision.number)
			}
		}
	}
	slices.Sort(numbers)
	for _, number := range numbers {
		if last := len(ranges) - 1; last >= 0 && number <= ranges[last][1]+1 {
			ranges[last][1] = number
		} else {
			ranges = append(ranges, [2]kv.Revision{number, number})
		}
	}
	return ranges
}
