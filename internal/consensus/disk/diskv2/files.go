package diskv2

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/zorvanne/cutover/internal/consensus/disk"
)

const (
	chunkDirectoryName = "chunks"
	rootDirectoryName  = "roots"

	chunkSuffix     = ".chunk"
	rootSuffix      = ".root"
	temporarySuffix = ".tmp"
)

// files stores each chunk and root in a file of its own.
type files struct {
	chunkDirectory, rootDirectory string
}

func openFiles(directory string) (disk.Blobs, error) {
	chunkDirectory, err := disk.OpenSubdirectory(directory, chunkDirectoryName)
	if err != nil {
		return nil, err
	}
	rootDirectory, err := disk.OpenSubdirectory(directory, rootDirectoryName)
	if err != nil {
		return nil, err
	}
	return &files{chunkDirectory: chunkDirectory, rootDirectory: rootDirectory}, nil
}

func (f *files) getChunkPath(id disk.ChunkID) string {
	return filepath.Join(f.chunkDirectory, fmt.Sprintf("%016x%s", id, chunkSuffix))
}

func (f *files) WriteChunk(id disk.ChunkID, frame []byte) error {
	return disk.WriteFile(f.getChunkPath(id), frame)
}

func (f *files) ReadChunk(id disk.ChunkID) ([]byte, error) {
	frame, err := os.ReadFile(f.getChunkPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, disk.NewCorruptError("%s is missing", f.getChunkPath(id))
	}
	return frame, err
}

func (f *files) DeleteChunks(ids []disk.ChunkID) error {
	for _, id := range ids {
		if err := removeIfPresent(f.getChunkPath(id)); err != nil {
			return err
		}
	}
	return nil
}

// ReleaseSpace has nothing to do, because a chunk's space goes with its file.
func (*files) ReleaseSpace() error { return nil }

func (f *files) ListChunks() ([]disk.ChunkID, error) {
	names, err := listNames(f.chunkDirectory, chunkSuffix)
	var ids []disk.ChunkID
	for _, name := range names {
		if id, err := strconv.ParseUint(name, 16, 64); err == nil {
			ids = append(ids, disk.ChunkID(id))
		}
	}
	return ids, err
}

func (f *files) WriteRoot(name string, frame []byte) error {
	path := filepath.Join(f.rootDirectory, name+rootSuffix)
	var err error
	if frame == nil {
		err = removeIfPresent(path)
	} else {
		err = f.replaceRootFile(path, frame)
	}
	if err != nil {
		return err
	}
	return disk.SyncDirectory(f.rootDirectory)
}

// replaceRootFile syncs the names of the chunks before the root that refers to them can appear.
func (f *files) replaceRootFile(path string, frame []byte) error {
	if err := disk.SyncDirectory(f.chunkDirectory); err != nil {
		return err
	}
	if err := disk.WriteFile(path+temporarySuffix, frame); err != nil {
		return err
	}
	return os.Rename(path+temporarySuffix, path)
}

func (f *files) ReadRoots() (map[string][]byte, error) {
	names, err := listNames(f.rootDirectory, rootSuffix)
	if err != nil {
		return nil, err
	}
	frames := map[string][]byte{}
	for _, name := range names {
		if frames[name], err = os.ReadFile(filepath.Join(f.rootDirectory, name+rootSuffix)); err != nil {
			return nil, err
		}
	}
	return frames, nil
}

func (*files) Close() error { return nil }

// listNames returns the names in directory that end in suffix, without it.
func listNames(directory, suffix string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		if name, found := strings.CutSuffix(entry.Name(), suffix); found {
			names = append(names, name)
		}
	}
	return names, err
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
