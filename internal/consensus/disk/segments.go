package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	// segmentBytes is the size past which the next append starts a new segment.
	segmentBytes = 8 << 20
	// maxSpareCount covers the log between two checkpoints. Overwriting a spare
	// allocates no blocks, which halves the cost of a sync (journal/v2-disk-format.md).
	maxSpareCount = 10

	// paddingStepBytes is the step in which a segment's file grows, ahead of its records.
	paddingStepBytes = 16 << 10

	segmentSuffix = ".log"
	spareSuffix   = ".spare"
)

type segment struct {
	sequence uint64
	// maxIndex is the highest entry index in the segment, or 0 if none is still needed.
	maxIndex uint64
	// identity and identityRecordID are those of the segmentHeader.
	identity         fileIdentity
	identityRecordID uint64
}

// getPaddedSize returns the least file size that holds size bytes. It is odd, and so no multiple of a block. A crash
// leaves such a size and a copy that ended early does not, although both may end in a partial record.
func getPaddedSize(size int64) int64 {
	return (size+paddingStepBytes-2)/paddingStepBytes*paddingStepBytes + 1
}

// padFile extends file to hold size bytes, without allocating blocks, and returns its new size.
func padFile(file *os.File, size int64) (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	if size = getPaddedSize(max(size, info.Size())); size != info.Size() {
		if err := file.Truncate(size); err != nil {
			return 0, err
		}
	}
	return size, nil
}

func openLog(dataDirectory string, backend *Backend) (*writeAheadLog, error) {
	directory, err := OpenSubdirectory(dataDirectory, backend.LogDirectory)
	if err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	l := &writeAheadLog{backend: backend, directory: directory}
	var sequences []uint64
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), spareSuffix) {
			l.sparePaths = append(l.sparePaths, filepath.Join(directory, entry.Name()))
			continue
		}
		sequence, err := strconv.ParseUint(strings.TrimSuffix(entry.Name(), segmentSuffix), 16, 64)
		if err == nil && entry.Name() == filepath.Base(l.getSegmentPath(sequence)) {
			sequences = append(sequences, sequence)
		}
	}
	if len(sequences) > 0 {
		// After a process crash the tail may exist only in the page cache, and the node is about to rely on it.
		if err := syncPath(l.getSegmentPath(sequences[len(sequences)-1])); err != nil {
			return nil, err
		}
	}
	if err := l.replay(sequences); err != nil {
		return nil, err
	}
	l.syncedSize = l.size
	return l, nil
}

func (l *writeAheadLog) getSegmentPath(sequence uint64) string {
	return filepath.Join(l.directory, fmt.Sprintf("%016x%s", sequence, segmentSuffix))
}

func (l *writeAheadLog) newSparePath() string {
	return filepath.Join(l.directory, fmt.Sprintf("%016x%s", rand.Uint64(), spareSuffix))
}

// startSegment syncs the last segment, syncs a new header into a spare file, and only then
// gives that file a segment's name. A crash before the rename leaves just another spare.
func (l *writeAheadLog) startSegment(reset bool) error {
	if l.failure != nil {
		return l.failure
	}
	if err := l.syncSegment(0); err != nil {
		return err
	}
	sequence := uint64(1)
	if len(l.segments) > 0 {
		sequence = l.segments[len(l.segments)-1].sequence + 1
	}
	if len(l.sparePaths) == 0 {
		l.sparePaths = append(l.sparePaths, l.newSparePath())
	}
	header := segmentHeader{
		Salt: rand.Uint64(), PreviousSize: l.size, Reset: reset, State: l.state, IdentityRecordID: l.identities.ID,
		IsPadded: true,
	}
	path := l.getSegmentPath(sequence)
	headerSize, err := l.installSegment(l.sparePaths[len(l.sparePaths)-1], sequence, header)
	if err != nil {
		return err
	}
	l.sparePaths = l.sparePaths[:len(l.sparePaths)-1]

	// The new header records the size of the old segment, so any failure from here on is permanent.
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if l.file != nil {
		err = errors.Join(err, l.file.Close())
	}
	l.file = file
	l.failure = MarkPermanent(errors.Join(err, SyncDirectory(l.directory)))
	if l.failure != nil {
		return l.failure
	}
	if reset {
		l.markSegmentsObsolete()
	}
	l.segments = append(l.segments, segment{sequence: sequence, identityRecordID: header.IdentityRecordID})
	l.salt, l.size, l.syncedSize, l.paddedSize, l.recovered = header.Salt, headerSize, headerSize, 0, nil
	return l.recordEnd()
}

// installSegment completes header with the spare's identity, and returns the size of its frame.
func (l *writeAheadLog) installSegment(sparePath string, sequence uint64, header segmentHeader) (int64, error) {
	file, err := os.OpenFile(sparePath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	header.Identity, err = readFileIdentity(sparePath)
	frame := l.backend.sealMessage(nil, &header, sequence)
	if err == nil {
		_, err = padFile(file, int64(len(frame)))
	}
	if err == nil {
		_, err = file.WriteAt(frame, 0)
	}
	if err == nil {
		err = syncData(file)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return 0, err
	}
	return int64(len(frame)), os.Rename(sparePath, l.getSegmentPath(sequence))
}

func (l *writeAheadLog) markSegmentsObsolete() {
	for i := range l.segments {
		l.segments[i].maxIndex = 0
	}
}

// dropSegments turns leading segments into spares. It syncs each rename, so a crash
// leaves no gap in the sequence numbers and no segment that has been partly overwritten.
func (l *writeAheadLog) dropSegments(throughIndex uint64) error {
	l.truncateMutex.Lock()
	defer l.truncateMutex.Unlock()
	for {
		sequence, found, err := l.findDroppableSegment(throughIndex)
		if !found {
			return err
		}
		sparePath := l.newSparePath()
		if err := os.Rename(l.getSegmentPath(sequence), sparePath); IsFullError(err) {
			return nil // The directory cannot grow, so the segment stays until the next call.
		} else if err != nil {
			return err
		}
		err = SyncDirectory(l.directory)
		l.mutex.Lock()
		l.segments = l.segments[1:]
		if err == nil {
			l.sparePaths = append(l.sparePaths, sparePath)
		} else {
			l.failure = err
		}
		l.mutex.Unlock()
	}
}

func (l *writeAheadLog) findDroppableSegment(throughIndex uint64) (sequence uint64, found bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil || len(l.segments) < 2 || l.segments[0].maxIndex > throughIndex {
		return 0, false, l.failure
	}
	return l.segments[0].sequence, true, nil
}

// takeSpare removes one spare past keptCount from the list, or returns "".
func (l *writeAheadLog) takeSpare(keptCount int) (path string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.sparePaths) > keptCount {
		path, l.sparePaths = l.sparePaths[0], l.sparePaths[1:]
	}
	return path
}
