package state

import (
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

// Both are sums of getChangeSize. See journal/retained-changes.md.
const (
	// maxRecentBytes is what a current standby may lack without any change being packed: 0.1 s at 40,000 writes a
	// second.
	maxRecentBytes = 4 << 20
	// segmentBytes take the apply goroutine about 0.1 ms to pack.
	segmentBytes = 256 << 10
)

// changeLog holds the changes from sequence first through last. Elements are never overwritten, so a copy of the struct
// is a snapshot. The zero value is empty.
type changeLog struct {
	// Invariant: first and last are 0 if the log is empty. Otherwise first is in segments[0], or else is recent[0].
	first, last replication.Sequence
	segments    []*changeSegment
	recent      []*replication.Change
	// byteCount sums getChangeSize over all changes, and recentBytes over recent.
	byteCount, recentBytes int64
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

func (l *changeLog) add(change *replication.Change) {
	l.last = change.Position.Sequence
	if l.first == 0 {
		l.first = l.last
	}
	size := int64(getChangeSize(change))
	l.recent = append(l.recent, change)
	l.byteCount, l.recentBytes = l.byteCount+size, l.recentBytes+size
	for l.recentBytes > maxRecentBytes {
		l.packOldestRecent()
	}
}

// packOldestRecent moves about segmentBytes of l.recent to a new segment.
func (l *changeLog) packOldestRecent() {
	const putEntryCount, putEncodedBytes = 512, 32 << 10
	first := l.recent[0].Position.Sequence
	entries, encoded := make([]segmentEntry, 0, putEntryCount), make([]byte, 0, putEncodedBytes)
	var bare replication.Change
	for packedBytes := int64(0); packedBytes < segmentBytes; l.recent = l.recent[1:] {
		change := l.recent[0]
		bare = *change
		bare.Position, bare.Digest, bare.Events = replication.Position{}, 0, nil
		encoded = codec.V2.Append(encoded, &bare)
		size := int64(getChangeSize(change))
		entries = append(entries, segmentEntry{
			change.Position.Revision, change.Digest, size, uint32(len(encoded)), uint32(len(change.Events)),
		})
		packedBytes, l.recentBytes = packedBytes+size, l.recentBytes-size
	}
	l.segments = append(l.segments, &changeSegment{first, slices.Clone(entries), slices.Clone(encoded)})
}

func (l *changeLog) dropThrough(sequence replication.Sequence) {
	if sequence >= l.last {
		*l = changeLog{}
		return
	}
	for ; l.first <= sequence && len(l.segments) > 0; l.first++ {
		segment := l.segments[0]
		index := int(l.first - segment.first)
		l.byteCount -= segment.entries[index].size
		if index == len(segment.entries)-1 {
			l.segments = l.segments[1:]
		}
	}
	if len(l.segments) == 0 {
		l.segments = nil
	}
	for ; l.first <= sequence; l.first++ {
		size := int64(getChangeSize(l.recent[0]))
		l.recent, l.byteCount, l.recentBytes = l.recent[1:], l.byteCount-size, l.recentBytes-size
	}
}

// getFirstRecent returns the sequence that follows the segments.
func (l *changeLog) getFirstRecent() replication.Sequence {
	return l.last + 1 - replication.Sequence(len(l.recent))
}

// findSegment returns the index of the segment that holds sequence.
func (l *changeLog) findSegment(sequence replication.Sequence) int {
	return sort.Search(len(l.segments), func(index int) bool { return l.segments[index].first > sequence }) - 1
}

// holdsChange reports whether the log has a change with position and digest.
func (l *changeLog) holdsChange(position replication.Position, digest replication.Digest) bool {
	fingerprint, found := l.findFingerprint(position.Sequence)
	return found && fingerprint == replication.Fingerprint{Position: position, Digest: digest}
}

func (l *changeLog) findFingerprint(sequence replication.Sequence) (replication.Fingerprint, bool) {
	switch {
	case l.first == 0 || sequence < l.first || sequence > l.last:
		return replication.Fingerprint{}, false
	case sequence >= l.getFirstRecent():
		return l.recent[sequence-l.getFirstRecent()].GetFingerprint(), true
	}
	segment := l.segments[l.findSegment(sequence)]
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

// readPage returns about maxBytes of the changes in (after, through]. The first len(eventCounts) of them lack that many
// events.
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
	var segment *changeSegment
	for firstRecent := l.getFirstRecent(); next <= through && maxBytes > 0; next++ {
		page = append(page, replication.Change{})
		change := &page[len(page)-1]
		if next >= firstRecent {
			*change = *l.recent[next-firstRecent]
			maxBytes -= getChangeSize(change)
		} else {
			if segment == nil || int(next-segment.first) == len(segment.entries) {
				segment = l.segments[l.findSegment(next)]
			}
			index := int(next - segment.first)
			segment.decodeChange(index, change)
			eventCounts = append(eventCounts, segment.entries[index].eventCount)
			maxBytes -= int(segment.entries[index].size)
		}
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
