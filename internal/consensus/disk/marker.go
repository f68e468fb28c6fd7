package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/zorvanne/cutover/internal/base/version"
)

const (
	// The format marker is an empty file named markerPrefix + "<format>.<feature version>", so it changes atomically
	// and has no contents that could be damaged. The feature version is the lowest that a build needs to read the
	// directory.
	markerPrefix = "CUTOVER-"
	// lostAndFoundName is present in an otherwise empty mount point.
	lostAndFoundName = "lost+found"
)

func (s *Store) getMarkerName(number version.Number) string {
	return fmt.Sprintf("%s%s.%d", markerPrefix, s.backend.Format, number)
}

// claimMarker creates or checks the format marker. It modifies nothing in a directory that it refuses.
func (s *Store) claimMarker() error {
	stored, err := s.readMarker()
	if err != nil {
		return err
	}
	// A restore from a backup may have widened the mode.
	if err := os.Chmod(s.directory, 0o700); err != nil {
		return err
	}
	s.requiredVersion.Store(uint32(stored))
	// An unchanged marker is synced too: a crashed process may have left it in the page cache.
	return s.setMarker(max(stored, version.Oldest))
}

// readMarker returns the feature version in the marker's name, or 0 if the directory is empty.
func (s *Store) readMarker() (version.Number, error) {
	entries, err := os.ReadDir(s.directory)
	if err != nil {
		return 0, err
	}
	var highest version.Number
	var foreignName string
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), markerPrefix+"v") || !entry.Type().IsRegular() {
			if entry.Name() != lostAndFoundName {
				foreignName = entry.Name()
			}
			continue
		}
		marker := strings.TrimPrefix(entry.Name(), markerPrefix)
		_, digits, _ := strings.Cut(marker, ".")
		number, err := strconv.ParseUint(digits, 10, 32)
		if err != nil || number == 0 || entry.Name() != s.getMarkerName(version.Number(number)) {
			return 0, fmt.Errorf("%w: it holds format %s, and this node reads format %s", ErrWrongVersion, marker,
				s.backend.Format)
		}
		if err := version.CheckSupported("format "+marker, version.Number(number)); err != nil {
			return 0, fmt.Errorf("%w: a newer release wrote it: %w", ErrWrongVersion, err)
		}
		highest = max(highest, version.Number(number))
	}
	if highest == 0 && foreignName != "" {
		return 0, fmt.Errorf("%w: it holds %q", ErrNotDataDirectory, foreignName)
	}
	return highest, nil
}

// GetRequiredVersion returns the lowest feature version of a build that may open the directory. It takes no lock.
func (s *Store) GetRequiredVersion() version.Number { return version.Number(s.requiredVersion.Load()) }

// RequireVersion durably raises GetRequiredVersion to number, if it is lower.
func (s *Store) RequireVersion(number version.Number) error {
	s.markerMutex.Lock()
	defer s.markerMutex.Unlock()
	if number <= s.GetRequiredVersion() {
		return nil
	}
	return s.writeOrWait(func() error { return s.setMarker(number) })
}

func (s *Store) setMarker(number version.Number) (err error) {
	if previous := s.GetRequiredVersion(); previous == 0 {
		err = createEmptyFile(s.directory, s.getMarkerName(number))
	} else if previous != number {
		err = os.Rename(filepath.Join(s.directory, s.getMarkerName(previous)),
			filepath.Join(s.directory, s.getMarkerName(number)))
	}
	if err == nil {
		err = SyncDirectory(s.directory)
	}
	if err == nil {
		s.requiredVersion.Store(uint32(number))
	}
	return err
}
