package disk

import (
	"fmt"
	"os"

	"go.etcd.io/raft/v3/raftpb"
)

// segmentContents is the valid part of a segment file.
type segmentContents struct {
	header  segmentHeader
	records []logRecord
	size    int64
}

// parseSegment returns the records of data up to the first invalid frame.
func parseSegment(backend *Backend, data []byte, sequence uint64) (segmentContents, error) {
	var contents segmentContents
	frameSize, err := backend.parseMessage(data, &contents.header, sequence)
	if frameSize == 0 && err == nil {
		// A segment gets its name only after its header is durable.
		err = NewCorruptError("the header has an invalid checksum")
	}
	for frameSize > 0 {
		contents.size += int64(frameSize)
		var record logRecord
		if frameSize, err = backend.parseMessage(data[contents.size:], &record, contents.header.Salt); frameSize > 0 {
			contents.records = append(contents.records, record)
		}
	}
	return contents, err
}

// checkTail tells a torn write from corruption in the last segment. Unsynced writes reach
// the device in any order, so a valid record after the damage proves nothing by itself:
// it must also state that the damaged offset had been synced.
func checkTail(backend *Backend, data []byte, contents *segmentContents) error {
	var record logRecord
	for offset := contents.size + 1; offset < int64(len(data)); {
		frameSize, err := backend.parseMessage(data[offset:], &record, contents.header.Salt)
		if err != nil {
			return err
		}
		if frameSize > 0 && record.SyncedSize > contents.size {
			return NewCorruptError("the record at offset %d is invalid, but %d bytes had been synced", contents.size,
				record.SyncedSize)
		}
		offset += int64(max(frameSize, 1))
	}
	return nil
}

// mergeEntry adds entry to the consecutive entries. It replaces those of the same
// or a higher index. After a gap, which only a snapshot leaves, it replaces them all.
func mergeEntry(entries []*raftpb.Entry, entry *raftpb.Entry) []*raftpb.Entry {
	keptCount := uint64(0)
	if len(entries) > 0 {
		if first := entries[0].GetIndex(); entry.GetIndex() >= first && entry.GetIndex()-first <= uint64(len(entries)) {
			keptCount = entry.GetIndex() - first
		}
	}
	return append(entries[:keptCount], entry)
}

// replay reads the segments with the given ascending sequence numbers.
func (l *writeAheadLog) replay(sequences []uint64) error {
	recovered := &Log{HasSegments: len(sequences) > 0}
	for i, sequence := range sequences {
		path := l.getSegmentPath(sequence)
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		contents, err := parseSegment(l.backend, data, sequence)
		if err == nil && i > 0 {
			err = l.checkContinuity(sequence, &contents.header)
		}
		if err == nil && i == len(sequences)-1 {
			err = checkTail(l.backend, data, &contents)
			if size := int64(len(data)); contents.header.IsPadded && size != getPaddedSize(size) {
				l.truncation = fmt.Errorf("log segment %016x has %d bytes, expected at least %d", sequence, size,
					getPaddedSize(size))
			}
		}
		if err != nil {
			return fmt.Errorf("log segment %s: %w", path, err)
		}
		l.replaySegment(recovered, sequence, &contents)
	}
	l.recovered, recovered.HardState = recovered, l.state.convertToRaft()
	return nil
}

func (l *writeAheadLog) checkContinuity(sequence uint64, header *segmentHeader) error {
	if previous := l.segments[len(l.segments)-1].sequence; sequence != previous+1 {
		return NewCorruptError("segment %d is missing", previous+1)
	}
	if header.PreviousSize != l.size {
		return NewCorruptError("the previous segment has %d valid bytes, expected %d", l.size, header.PreviousSize)
	}
	return nil
}

func (l *writeAheadLog) replaySegment(recovered *Log, sequence uint64, contents *segmentContents) {
	if contents.header.Reset {
		recovered.Entries, recovered.WriteTerms = nil, nil
		l.markSegmentsObsolete()
	}
	l.state, l.size = contents.header.State, contents.size
	current := segment{
		sequence: sequence, identity: contents.header.Identity, identityRecordID: contents.header.IdentityRecordID,
	}
	for _, record := range contents.records {
		if record.State != nil {
			l.state = *record.State
		}
		for i := range record.Entries {
			recovered.Entries = mergeEntry(recovered.Entries, record.Entries[i].convertToRaft())
			recovered.WriteTerms = append(recovered.WriteTerms[:len(recovered.Entries)-1], l.state.Term)
			current.maxIndex = max(current.maxIndex, record.Entries[i].Index)
		}
	}
	l.segments = append(l.segments, current)
}
