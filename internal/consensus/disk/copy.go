package disk

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
)

// CopyDirectory copies a data directory that no process has open, and returns its format and the latest modification time of its entries.
func CopyDirectory(directory, copyPath string) (format codec.Format, modifiedAt time.Time, err error) {
	lockFile, err := lockDirectory(directory)
	if err != nil {
		return 0, time.Time{}, err
	}
	defer func() { err = errors.Join(err, unlockDirectory(lockFile)) }()
	files := os.DirFS(directory)
	for _, candidate := range []codec.Format{codec.V1, codec.V2} {
		if markers, _ := fs.Glob(files, markerPrefix+candidate.String()+".*"); len(markers) > 0 { // The pattern is valid.
			format = candidate
		}
	}
	if format == 0 {
		return 0, time.Time{}, errors.New("it has no format marker, so it is not a node's data directory")
	}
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
