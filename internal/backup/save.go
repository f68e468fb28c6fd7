package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zorvanne/cutover/internal/consensus/disk"
)

// Save creates or replaces the file at path with the output of write, with mode 0600. The file appears only once it is
// durable and verified.
func Save(path string, write func(io.Writer) error) (Summary, error) {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return Summary{}, fmt.Errorf("%s has the mode %v, expected a regular file or none", path, info.Mode())
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Summary{}, err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.part")
	if err != nil {
		return Summary{}, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(io.NewOffsetWriter(file, 0)); err != nil {
		return Summary{}, err
	}
	if err := file.Sync(); err != nil {
		return Summary{}, err
	}
	a := &Archive{file: file}
	if err := a.readFile(); err != nil {
		return Summary{}, err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return Summary{}, err
	}
	return a.Summary, disk.SyncDirectory(filepath.Dir(path))
}
