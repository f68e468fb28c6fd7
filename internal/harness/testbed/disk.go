package testbed

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/zorvanne/cutover/internal/consensus"
)

const corruptionBytes = 64

func (processes Processes) selectWithDisks() Processes {
	return slices.DeleteFunc(slices.Clone(processes), func(p *Process) bool { return p.DataDirectory == "" })
}

// EraseDisks removes the data directories of processes that are down.
func (processes Processes) EraseDisks() error {
	var problems []error
	for _, process := range processes.selectWithDisks() {
		problems = append(problems, os.RemoveAll(process.DataDirectory))
	}
	return errors.Join(problems...)
}

// DirectoryCopies holds a crash-consistent copy of the data directory of each of some processes.
type DirectoryCopies struct {
	processes Processes
	// Paths is parallel to the processes that have a data directory.
	Paths []string
}

// CopyDirectories copies each data directory, for which it pauses the processes.
func (processes Processes) CopyDirectories() (*DirectoryCopies, error) {
	copies := &DirectoryCopies{processes: processes.selectWithDisks()}
	defer copies.processes.Pause()()
	for _, process := range copies.processes {
		process.waitUntilStopped()
		path, err := os.MkdirTemp(filepath.Dir(process.DataDirectory), process.Name+"-copy-")
		if err != nil {
			return nil, err
		}
		// A directory that another event has erased is copied as an empty one.
		if err := os.CopyFS(path, os.DirFS(process.DataDirectory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		copies.Paths = append(copies.Paths, path)
	}
	return copies, nil
}

// ReplaceOriginals replaces each data directory by its copy while the processes are down. It may be repeated.
func (c *DirectoryCopies) ReplaceOriginals() error {
	problems := []error{c.processes.EraseDisks()}
	for index, process := range c.processes {
		problems = append(problems, os.CopyFS(process.DataDirectory, os.DirFS(c.Paths[index])))
	}
	return errors.Join(problems...)
}

// CopyDisks emulates a snapshot of each process's volume: restore is ReplaceOriginals with copies that a node
// cannot tell from its original files.
func (processes Processes) CopyDisks() (restore func() error, err error) {
	copies, err := processes.CopyDirectories()
	if err != nil {
		return nil, err
	}
	return func() error {
		problems := []error{copies.ReplaceOriginals()}
		for _, process := range copies.processes {
			problems = append(problems, consensus.AdoptDiskCopy(process.DataDirectory))
		}
		return errors.Join(problems...)
	}, nil
}

// CorruptDisks inverts up to corruptionBytes bytes in each large file of
// processes that are down. The offset is random within the file's data: it
// ignores the zeros of preallocated space, where nothing could detect a change.
func (processes Processes) CorruptDisks(random *rand.Rand) error {
	for _, process := range processes.selectWithDisks() {
		err := filepath.WalkDir(process.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			return corruptFile(path, random)
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func corruptFile(path string, random *rand.Rand) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	dataLength := len(data)
	for dataLength > 0 && data[dataLength-1] == 0 {
		dataLength--
	}
	// Short files identify the format. A node refuses, by design, to erase a directory that it does not recognize.
	if dataLength <= 4*corruptionBytes {
		return nil
	}
	offset := random.IntN(dataLength - corruptionBytes)
	damaged := data[offset : offset+corruptionBytes]
	for i := range damaged {
		damaged[i] = ^damaged[i]
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(damaged, int64(offset))
	return errors.Join(err, file.Close())
}
