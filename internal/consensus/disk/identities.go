package disk

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// IdentitiesName is the file that lets Open tell a copy of a data directory from the original.
// A directory without it is taken as it is.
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
// with ID, so that starting a segment needs no further sync, and a segment of an earlier release is not checked.
type identityRecord struct {
	// ID is random and not 0.
	ID     uint64       `field:"1"`
	Marker fileIdentity `field:"2"`
	// Blobs has an element for each of Backend.BlobNames.
	Blobs []fileIdentity `field:"3"`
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
// A snapshot of the whole volume, and files that were overwritten in place, are not detected.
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
	record.ID = rand.Uint64() | 1
	if err := s.SaveFile(IdentitiesName, s.backend.sealMessage(nil, &record, identitiesSalt)); err != nil {
		return err
	}
	s.identities = identitiesMatch
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	s.log.identityRecordID = record.ID
	return nil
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
	frame, err := os.ReadFile(filepath.Join(s.directory, IdentitiesName))
	if errors.Is(err, fs.ErrNotExist) {
		return identitiesUnrecorded, nil
	} else if err != nil {
		return 0, err
	}
	var stored identityRecord
	frameSize, err := s.backend.parseMessage(frame, &stored, identitiesSalt)
	if frameSize == 0 {
		return identitiesDiffer, err // A damaged record cannot show that the files are the originals.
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
	switch {
	case slices.EqualFunc(stored.Blobs, current.Blobs, fileIdentity.matches):
		s.log.identityRecordID = stored.ID
		return identitiesMatch, nil
	case isLogRecorded:
		return identitiesDiffer, nil
	}
	// An earlier release has replaced corrupt contents, and has left the record behind.
	return identitiesUnrecorded, nil
}
