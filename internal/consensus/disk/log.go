package disk

import (
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// maxRetainedBufferBytes bounds the encoding buffers that are kept for reuse.
	maxRetainedBufferBytes = 8 << 20
	// maxWriteBytes bounds one write to a segment. Linux caches a large write in a large folio, which
	// outlives the segment's reuse and slows each small append to it (journal/disk-pacing.md).
	maxWriteBytes = 64 << 10
)

// writeAheadLog is a sequence of segment files, of which only the last is written.
type writeAheadLog struct {
	backend   *Backend
	directory string

	// truncateMutex serializes the removal of segments. It is taken before mutex,
	// and keeps that I/O from blocking appends.
	truncateMutex sync.Mutex

	mutex     sync.Mutex
	recovered *Log
	state     hardState
	// segments has consecutive sequence numbers.
	segments []segment
	// sparePaths are the files of dropped segments, which new segments overwrite.
	sparePaths []string
	// file is the last segment, or nil before the first write. A segment from before
	// Open is never extended, because valid unsynced records may follow its torn tail.
	file *os.File
	salt uint64
	// identities is the directory's record, or zero while the files do not match one.
	identities identityRecord
	// Invariant: syncedSize <= size, the valid bytes of the last segment.
	size, syncedSize int64
	// paddedSize is a lower bound on the size of file.
	paddedSize int64
	// truncation, unless nil, says that the last segment was shorter at Open than its node has left it.
	truncation error
	record     logRecord
	buffer     []byte
	// failure is permanent. After a failed sync the page cache and the device may differ.
	failure error
}

// ReadLog returns the log that Open found, without its torn tail. It may be called once.
func (s *Store) ReadLog() (Log, error) {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	recovered := s.log.recovered
	if recovered == nil {
		return Log{}, errors.New("ReadLog may be called only once, before the log is modified")
	}
	s.log.recovered = nil
	return *recovered, nil
}

// AppendLog appends entries and state, which is nil if unchanged, atomically. The entries
// replace earlier ones of the same or a higher index. With sync, all appends so far are
// durable on return. After an error the unsynced appends may or may not survive; synced ones are intact.
func (s *Store) AppendLog(state *raftpb.HardState, entries []*raftpb.Entry, sync bool) error {
	var keptStepCount int64
	if len(entries) > 0 {
		keptStepCount = electionStepCount
	}
	write := func() error { return s.appendOnce(state, entries, sync) }
	if err := s.writeAboveReserve(keptStepCount, write); err != nil {
		return fmt.Errorf("append %d entries to the log: %w", len(entries), err)
	}
	return nil
}

func (s *Store) appendOnce(state *raftpb.HardState, entries []*raftpb.Entry, sync bool) error {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	writtenBytes, err := s.log.appendRecord(state, entries)
	if err == nil && sync && s.log.syncedSize < s.log.size {
		start := time.Now()
		err = s.log.syncSegment(writtenBytes)
		s.pacer.observeLogSync(start, writtenBytes)
	}
	return err
}

// TruncateLog drops the leading segments that hold no entry above throughIndex.
func (s *Store) TruncateLog(throughIndex uint64) error {
	if err := s.log.dropSegments(throughIndex); err != nil {
		return fmt.Errorf("truncate the log through index %d: %w", throughIndex, err)
	}
	return nil
}

// ResetLog durably drops all entries and keeps the hard state.
func (s *Store) ResetLog() error {
	err := s.writeOrWait(func() error {
		s.log.mutex.Lock()
		defer s.log.mutex.Unlock()
		return s.log.startSegment(true)
	})
	if err != nil {
		return fmt.Errorf("reset the log: %w", err)
	}
	return s.TruncateLog(0)
}

func (l *writeAheadLog) appendRecord(state *raftpb.HardState, entries []*raftpb.Entry) (writtenBytes int, err error) {
	if l.failure != nil || state == nil && len(entries) == 0 {
		return 0, l.failure
	}
	if l.file == nil || l.size >= segmentBytes || l.segments[len(l.segments)-1].identityRecordID != l.identities.ID {
		if err := l.startSegment(false); err != nil {
			return 0, err
		}
	}
	record, maxIndex := &l.record, uint64(0)
	*record = logRecord{Entries: record.Entries[:0]}
	if state != nil {
		record.State = &hardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()}
	}
	for _, entry := range entries {
		record.Entries = append(record.Entries,
			logEntry{Index: entry.GetIndex(), Term: entry.GetTerm(), Type: entry.GetType(), Data: entry.GetData()})
		maxIndex = max(maxIndex, entry.GetIndex())
	}
	defer clear(record.Entries)
	previousSize := l.size
	if err := l.writeRecord(record); err != nil {
		return 0, err
	}
	if record.State != nil {
		l.state = *record.State
	}
	last := &l.segments[len(l.segments)-1]
	last.maxIndex = max(last.maxIndex, maxIndex)
	return int(l.size - previousSize), nil
}

// writeRecord leaves size unchanged if it fails, so the next record overwrites the partial one.
func (l *writeAheadLog) writeRecord(record *logRecord) error {
	record.SyncedSize = l.syncedSize
	frame := l.backend.sealMessage(l.buffer, record, l.salt)
	if uint64(len(frame)) > math.MaxUint32 {
		return fmt.Errorf("record of %d bytes exceeds the limit of 4 GiB", len(frame))
	}
	if cap(frame) <= maxRetainedBufferBytes {
		l.buffer = frame
	}
	if end := l.size + int64(len(frame)); end > l.paddedSize {
		paddedSize, err := padFile(l.file, end)
		if err != nil {
			return err
		}
		l.paddedSize = paddedSize
	}
	for offset := 0; offset < len(frame); offset += maxWriteBytes {
		if _, err := l.file.WriteAt(frame[offset:min(offset+maxWriteBytes, len(frame))],
			l.size+int64(offset)); err != nil {
			return err
		}
	}
	l.size += int64(len(frame))
	return nil
}

// syncSegment discards the unsynced records if it fails. That is permanent unless the cause is a
// lack of space and they are only the last repeatableBytes, which the caller will write again.
func (l *writeAheadLog) syncSegment(repeatableBytes int) error {
	if l.syncedSize == l.size {
		return nil
	}
	err := syncData(l.file)
	if err == nil {
		l.syncedSize = l.size
		return nil
	}
	// Linux keeps the unwritten pages readable and reports the error only once,
	// so the next sync or the next Open would take these records for durable.
	truncateError := os.Truncate(l.getSegmentPath(l.segments[len(l.segments)-1].sequence), l.syncedSize)
	l.paddedSize, _ = padFile(l.file, 0) // Without the padding, a restore asks for consent.
	if IsFullError(err) && truncateError == nil && l.size-l.syncedSize == int64(repeatableBytes) {
		l.size = l.syncedSize
		return err
	}
	l.failure = MarkPermanent(err)
	return l.failure
}

// close ends the segment with an empty record, whose SyncedSize covers all the others.
func (l *writeAheadLog) close() error {
	l.truncateMutex.Lock()
	defer l.truncateMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var err error
	if l.file != nil && l.failure == nil {
		// Both records are optional, so their failure is not an error.
		if err = l.syncSegment(0); err == nil {
			_ = l.recordEnd()
			if l.writeRecord(&logRecord{}) == nil {
				_ = l.syncSegment(0)
			}
		}
	}
	if l.file != nil {
		err = errors.Join(err, l.file.Close())
	}
	l.failure = ErrClosed
	return err
}
