package state

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/dedup"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// The sizes of the two arrays that segments are cut from. The changes of plain puts fill both at about the same time.
const segmentEntryCount, segmentEncodedBytes = 512, 32 << 10

// changeLog holds the changes from sequence first through last. Elements are never overwritten, so a copy of the struct
// is a snapshot. The zero value is empty. See journal/retained-changes.md.
type changeLog struct {
	// Invariant: first and last are 0 if the log is empty. Otherwise first is in the first of segments and open.
	first, last replication.Sequence
	segments    []*changeSegment
	// open follows segments, and takes the next change in its spare capacity.
	open changeSegment
	// byteCount sums getChangeSize over all changes.
	byteCount int64
}

// changeSegment holds consecutive changes in two allocations that the collector does not scan. It lacks their events,
// which the history keeps until the standby has acknowledged them.
type changeSegment struct {
	first   replication.Sequence
	entries []segmentEntry
	encoded []byte
}

type segmentEntry struct {
	revision kv.Revision
	digest   replication.Digest
	// size is getChangeSize, and encodedEnd an offset in changeSegment.encoded.
	size                   int64
	encodedEnd, eventCount uint32
}

// add encodes change, and clears the fields of it that a segment holds otherwise.
func (l *changeLog) add(change *replication.Change) {
	// A change of more than minSpareBytes may make append copy the open segment.
	const maxRenewalBytes = 40
	open, minSpareBytes := &l.open, 1<<10+maxRenewalBytes*len(change.Renewed)
	if len(open.entries) == cap(open.entries) || cap(open.encoded)-len(open.encoded) < minSpareBytes ||
		len(open.encoded) >= segmentEncodedBytes {
		if len(open.entries) > 0 {
			l.segments = append(l.segments, new(*open))
		}
		*open = open.getSuccessor()
		if cap(open.entries) == 0 {
			open.entries = make([]segmentEntry, 0, segmentEntryCount)
		}
		if cap(open.encoded) < minSpareBytes {
			open.encoded = make([]byte, 0, max(segmentEncodedBytes, minSpareBytes))
		}
	}
	l.last = change.Position.Sequence
	l.first, open.first = cmp.Or(l.first, l.last), cmp.Or(open.first, l.last)
	entry := segmentEntry{
		revision: change.Position.Revision, digest: change.Digest, size: int64(getChangeSize(change)),
		eventCount: uint32(len(change.Events)),
	}
	change.Position, change.Digest, change.Events = replication.Position{}, 0, nil
	open.encoded = codec.V2.Append(open.encoded, change)
	entry.encodedEnd = uint32(len(open.encoded))
	open.entries, l.byteCount = append(open.entries, entry), l.byteCount+entry.size
}

// getSuccessor returns an empty segment in the spare capacity of s, unless that would keep a large change in memory.
func (s *changeSegment) getSuccessor() changeSegment {
	successor := changeSegment{entries: s.entries[len(s.entries):]}
	if cap(s.encoded) <= segmentEncodedBytes {
		successor.encoded = s.encoded[len(s.encoded):]
	}
	return successor
}

func (l *changeLog) dropThrough(sequence replication.Sequence) {
	if sequence >= l.last {
		*l = changeLog{open: l.open.getSuccessor()}
		return
	}
	for ; l.first <= sequence; l.first++ {
		segment := &l.open
		if len(l.segments) > 0 {
			segment = l.segments[0]
		}
		index := int(l.first - segment.first)
		l.byteCount -= segment.entries[index].size
		// The open segment holds l.last.
		if index == len(segment.entries)-1 {
			l.segments = l.segments[1:]
		}
	}
	if len(l.segments) == 0 {
		l.segments = nil
	}
}

// findSegment returns the segment that holds sequence.
func (l *changeLog) findSegment(sequence replication.Sequence) *changeSegment {
	if sequence >= l.open.first {
		return &l.open
	}
	following := sort.Search(len(l.segments), func(index int) bool { return l.segments[index].first > sequence })
	return l.segments[following-1]
}

// holdsChange reports whether the log has a change with position and digest.
func (l *changeLog) holdsChange(position replication.Position, digest replication.Digest) bool {
	fingerprint, found := l.findFingerprint(position.Sequence)
	return found && fingerprint == replication.Fingerprint{Position: position, Digest: digest}
}

func (l *changeLog) findFingerprint(sequence replication.Sequence) (replication.Fingerprint, bool) {
	if l.first == 0 || sequence < l.first || sequence > l.last {
		return replication.Fingerprint{}, false
	}
	segment := l.findSegment(sequence)
	entry := &segment.entries[sequence-segment.first]
	return replication.Fingerprint{
		Position: replication.Position{Sequence: sequence, Revision: entry.revision}, Digest: entry.digest,
	}, true
}

// decodeChange sets change to the one at index, without its events.
func (s *changeSegment) decodeChange(index int, change *replication.Change) {
	entry, start, sequence := &s.entries[index], uint32(0), s.first+replication.Sequence(index)
	if index > 0 {
		start = s.entries[index-1].encodedEnd
	}
	if err := codec.V2.Unmarshal(s.encoded[start:entry.encodedEnd], change); err != nil {
		panic(fmt.Sprintf("state: decode retained change %d: %v", sequence, err))
	}
	change.Position, change.Digest = replication.Position{Sequence: sequence, Revision: entry.revision}, entry.digest
}

// readPage returns about maxBytes of the changes in (after, through]. Each lacks as many events as
// eventCounts says.
func (l *changeLog) readPage(
	after, through replication.Sequence, maxBytes int,
) (page []replication.Change, eventCounts []uint32) {
	through = min(through, l.last)
	if after >= through {
		return nil, nil
	}
	const putBytes = 640
	next := max(after+1, l.first)
	page = make([]replication.Change, 0, min(uint64(through-after), uint64(maxBytes/putBytes)))
	eventCounts = make([]uint32, 0, cap(page))
	var segment *changeSegment
	for ; next <= through && maxBytes > 0; next++ {
		page = append(page, replication.Change{})
		change := &page[len(page)-1]
		if segment == nil || int(next-segment.first) == len(segment.entries) {
			segment = l.findSegment(next)
		}
		index := int(next - segment.first)
		segment.decodeChange(index, change)
		eventCounts = append(eventCounts, segment.entries[index].eventCount)
		maxBytes -= int(segment.entries[index].size)
		// Before feature version 3, OmittedBytes lacks the results.
		if change.OmittedBytes == 0 && change.Reply != nil && change.Reply.Response != nil {
			maxBytes -= getResultOverhead(&change.Reply.Response.Result)
		}
	}
	return page, eventCounts
}

// getPage returns about maxBytes of the changes that follow after, with their events.
func (l *changeLog) getPage(keys *mvcc.Store, after replication.Sequence, maxBytes int) ([]replication.Change, error) {
	page, eventCounts := l.readPage(after, l.last, maxBytes)
	for start := 0; start < len(eventCounts); {
		// One scan serves the changes between two that omit their events, of which there may be millions.
		end := start
		for end < len(eventCounts) && !page[end].OmitsEvents {
			end++
		}
		if err := restoreEvents(keys, page[start:end], eventCounts[start:end]); err != nil {
			return nil, err
		}
		start = end + 1
	}
	return page, nil
}

// restoreEvents gives each of the consecutive changes, none of which has OmitsEvents, its events from the history.
func restoreEvents(keys *mvcc.Store, changes []replication.Change, eventCounts []uint32) error {
	first := slices.IndexFunc(eventCounts, func(count uint32) bool { return count > 0 })
	if first < 0 {
		return nil
	}
	events, _, err := keys.ScanHistory(changes[first].Position.Revision-1, changes[len(changes)-1].Position.Revision,
		math.MaxInt)
	if err != nil {
		return fmt.Errorf("restore the events of change %d: %w", changes[first].Position.Sequence, err)
	}
	for index, count := range eventCounts {
		if count > 0 {
			changes[index].Events, events = events[:count:count], events[count:]
		}
	}
	return nil
}

// getChangeSize returns what change counts towards the retention limit. That includes its events, because no node frees
// them until the standby has acknowledged it. Replicas break the link by this value, so it must not change.
func getChangeSize(change *replication.Change) int {
	const changeOverheadBytes, renewalBytes = 128, 32
	size := changeOverheadBytes + renewalBytes*len(change.Renewed) + getEventsSize(change.Events) +
		int(change.OmittedBytes)
	if change.Operation != nil && change.OmittedBytes == 0 {
		size += (&kv.Request{Op: *change.Operation}).GetSize()
	}
	if change.Reply != nil {
		size += dedup.GetReplySize(change.Reply)
	}
	return size
}

func getEventsSize(events []kv.Event) int {
	size := 0
	for i := range events {
		size += mvcc.GetEventSize(&events[i])
	}
	return size
}
