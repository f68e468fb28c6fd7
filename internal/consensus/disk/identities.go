package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// IdentitiesName is the file that lets Open tell a copy of a data directory from the original.
// A directory without it is taken as it is, unless a log segment refers to it.
const IdentitiesName = "file-identities"

// identitiesSalt seals the frame in that file.
const identitiesSalt = 0x1de7

// fileIdentity survives a rename, a change of owner and a power loss, and no tool that copies files can set it.
// It has no device number, which can change at each boot.
type fileIdentity struct {
	Inode uint64 `field:"1"`
	// BirthTime is in Unix nanoseconds, or 0 if the file system does not report it.
	BirthTime int64 `field:"2"`
}

func (f fileIdentity) matches(other fileIdentity) bool {
	return f.Inode == other.Inode && (f.BirthTime == other.BirthTime || f.BirthTime == 0 || other.BirthTime == 0)
}

// identityRecord is the contents of IdentitiesName. Each log segment has its own identity in its header, together
// with ID, so that a segment of an earlier release is not checked.
type identityRecord struct {
	// ID is random and not 0.
	ID     uint64       `field:"1"`
	Marker fileIdentity `field:"2"`
	// Blobs has an element for each of Backend.BlobNames.
	Blobs []fileIdentity `field:"3"`
	// Own is the identity of the record's file, which is replaced whenever End changes. So a tool that restores only
	// the files that differ cannot keep it. Own and End are zero in a record of feature version 4.
	Own fileIdentity `field:"4"`
	// End is a position that the log has durably reached: the start of its last segment, or its end after Close.
	End logPosition `field:"5"`
}

// logPosition is an offset in a log segment.
type logPosition struct {
	Sequence uint64 `field:"1"`
	Offset   int64  `field:"2"`
}

func (p logPosition) isBefore(other logPosition) bool {
	return p.Sequence < other.Sequence || p.Sequence == other.Sequence && p.Offset < other.Offset
}

// identityState is the result of comparing a directory with its identityRecord.
type identityState uint8

const (
	identitiesUnrecorded identityState = iota
	identitiesMatch
	identitiesDiffer
)

// readFileIdentity is a variable for the tests that rebuild a directory to simulate a power loss.
var readFileIdentity = statFileIdentity

// IsCopy reports whether the directory, or part of it, has been copied since RecordIdentities, and so may be old.
// A snapshot of the whole volume is not detected, nor are files that were overwritten in place within one segment.
func (s *Store) IsCopy() bool { return s.identities == identitiesDiffer }

// RecordIdentities durably makes the directory's current files the originals. It must not run concurrently with IsCopy.
func (s *Store) RecordIdentities() error {
	if s.identities == identitiesMatch {
		return nil
	}
	record, err := s.readCurrentIdentities()
	if err != nil {
		return err
	}
	record.ID = generateRecordID()
	err = s.writeOrWait(func() error {
		s.log.mutex.Lock()
		defer s.log.mutex.Unlock()
		return s.log.saveIdentities(record)
	})
	if err == nil {
		s.identities = identitiesMatch
	}
	return err
}

func generateRecordID() uint64 { return rand.Uint64() | 1 }

// CheckComplete returns an error if Open found that the end of the log is missing, or the record of that end.
func (s *Store) CheckComplete() error { return s.incompleteness }

func (l *writeAheadLog) getDurableEnd() logPosition {
	if len(l.segments) == 0 {
		return logPosition{}
	}
	return logPosition{Sequence: l.segments[len(l.segments)-1].sequence, Offset: l.syncedSize}
}

func (l *writeAheadLog) saveIdentities(record identityRecord) error {
	record.End = l.getDurableEnd()
	if err := writeIdentities(filepath.Dir(l.directory), l.backend, record); err != nil {
		return err
	}
	l.identities = record
	return nil
}

// recordEnd stores the durable end of the log. On a full disk the earlier end stays, which is a valid lower bound.
func (l *writeAheadLog) recordEnd() error {
	if l.identities.ID == 0 {
		return nil
	}
	if err := l.saveIdentities(l.identities); !IsFullError(err) {
		return err
	}
	return nil
}

// writeIdentities completes record with the identity of a new file, and replaces IdentitiesName by that file.
func writeIdentities(directory string, backend *Backend, record identityRecord) (err error) {
	temporaryName := IdentitiesName + temporarySuffix
	if err := createEmptyFile(directory, temporaryName); err != nil {
		return err
	}
	if record.Own, err = readFileIdentity(filepath.Join(directory, temporaryName)); err != nil {
		return err
	}
	return replaceFile(directory, IdentitiesName, backend.sealMessage(nil, &record, identitiesSalt))
}

func (s *Store) readCurrentIdentities() (record identityRecord, err error) {
	s.markerMutex.Lock()
	defer s.markerMutex.Unlock()
	record.Marker, err = readFileIdentity(filepath.Join(s.directory, s.getMarkerName(s.GetRequiredVersion())))
	for _, name := range s.backend.BlobNames {
		blob, blobError := readFileIdentity(filepath.Join(s.directory, name))
		record.Blobs, err = append(record.Blobs, blob), errors.Join(err, blobError)
	}
	return record, err
}

// compareIdentities follows the replay of the log, and writes nothing.
func (s *Store) compareIdentities() (identityState, error) {
	path := filepath.Join(s.directory, IdentitiesName)
	frame, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if slices.ContainsFunc(s.log.segments, func(replayed segment) bool { return replayed.identityRecordID != 0 }) {
			s.incompleteness = fmt.Errorf("the file %s is missing", IdentitiesName)
			return identitiesDiffer, nil
		}
		return identitiesUnrecorded, nil
	} else if err != nil {
		return 0, err
	}
	var stored identityRecord
	frameSize, err := s.backend.parseMessage(frame, &stored, identitiesSalt)
	if frameSize == 0 {
		return identitiesDiffer, err // A damaged record cannot show that the files are the originals.
	}
	if end := s.log.getDurableEnd(); end.isBefore(stored.End) {
		s.incompleteness = fmt.Errorf("the log ends at offset %d of segment %016x, expected offset %d of segment %016x",
			end.Offset, end.Sequence, stored.End.Offset, stored.End.Sequence)
	}
	// A node's own segment that has only lost its padding is no copy. The node recovers it as a torn write.
	isLogShort := s.incompleteness != nil
	s.incompleteness = cmp.Or(s.incompleteness, s.log.truncation)
	own, err := readFileIdentity(path)
	if err != nil || stored.Own != (fileIdentity{}) && !stored.Own.matches(own) {
		return identitiesDiffer, err
	}
	current, err := s.readCurrentIdentities()
	if err != nil || !stored.Marker.matches(current.Marker) {
		return identitiesDiffer, err
	}
	isLogRecorded := false
	for _, replayed := range s.log.segments {
		if replayed.identityRecordID != stored.ID {
			continue
		}
		isLogRecorded = true
		actual, err := readFileIdentity(s.log.getSegmentPath(replayed.sequence))
		if err != nil || !actual.matches(replayed.identity) {
			return identitiesDiffer, err
		}
	}
	switch hasSameBlobs := slices.EqualFunc(stored.Blobs, current.Blobs, fileIdentity.matches); {
	case hasSameBlobs && !isLogShort:
		s.log.identities = stored
		return identitiesMatch, nil
	case hasSameBlobs || isLogRecorded:
		return identitiesDiffer, nil
	}
	// An earlier release has replaced corrupt contents, and has left the record behind.
	return identitiesUnrecorded, nil
}
