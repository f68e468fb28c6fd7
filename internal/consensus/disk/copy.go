package disk

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
)

// CopyDirectory copies a data directory that no process has open, and returns its format and the latest modification
// time of its entries.
func CopyDirectory(
	directory, copyPath string, backends map[codec.Format]Backend,
) (format codec.Format, modifiedAt time.Time, err error) {
	lockFile, err := lockDirectory(directory)
	if err != nil {
		return 0, time.Time{}, err
	}
	defer func() { err = errors.Join(err, unlockDirectory(lockFile)) }()
	files := os.DirFS(directory)
	if format = findFormat(files); format == 0 {
		return 0, time.Time{}, errors.New("it has no format marker, so it is not a node's data directory")
	}
	files = storeFiles{files, backends[format]}
	err = fs.WalkDir(files, ".", func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.ModTime().After(modifiedAt) {
			modifiedAt = info.ModTime()
		}
		return err
	})
	if err != nil {
		return 0, time.Time{}, err
	}
	return format, modifiedAt, os.CopyFS(copyPath, files)
}

// findFormat returns the format that a directory's marker names, or 0.
func findFormat(files fs.FS) (format codec.Format) {
	for _, candidate := range []codec.Format{codec.V1, codec.V2} {
		// The pattern is valid.
		if markers, _ := fs.Glob(files, markerPrefix+candidate.String()+".*"); len(markers) > 0 {
			format = candidate
		}
	}
	return format
}

// AdoptCopy records the files of a copied data directory as the originals. Rehearsals use it to emulate the revert of a
// volume. It does nothing in a directory without a marker or without chunk storage.
func AdoptCopy(directory string, backends map[codec.Format]Backend) error {
	format := findFormat(os.DirFS(directory))
	if format == 0 {
		return nil
	}
	s := &Store{backend: backends[format], directory: directory}
	number, err := s.readMarker()
	if err != nil {
		return err
	}
	s.requiredVersion.Store(uint32(number))
	record, err := s.readCurrentIdentities()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	record.ID = generateRecordID()
	return writeIdentities(directory, &s.backend, record)
}

// storeFiles omits the reserve and the subdirectories that Open does not read, such as corrupt contents or lost+found.
// It follows the root's symbolic links, because opening a copy that had one would modify the original.
type storeFiles struct {
	fs.FS
	backend Backend
}

// ReadDir implements fs.ReadDirFS.
func (f storeFiles) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(f.FS, name)
	for index, entry := range entries {
		if entry.Type() == fs.ModeSymlink && name == "." {
			target, err := fs.Stat(f.FS, entry.Name())
			if err != nil {
				return nil, err
			}
			entries[index] = fs.FileInfoToDirEntry(target)
		}
	}
	ownNames := append([]string{f.backend.LogDirectory, partialCopyName}, f.backend.BlobNames...)
	return slices.DeleteFunc(entries, func(entry fs.DirEntry) bool {
		return name == "." && (entry.IsDir() && !slices.Contains(ownNames, entry.Name()) || entry.Name() == ReserveName)
	}), err
}
