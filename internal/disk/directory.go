package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// primaryMarkerName is the empty file with which release v0.1.0 recorded that a node was created as a primary.
const primaryMarkerName = "ROLE-primary"

// HasPrimaryMarker reports whether release v0.1.0 created the directory for a node of a primary cluster.
func (s *Store) HasPrimaryMarker() (bool, error) {
	_, err := os.Stat(filepath.Join(s.directory, primaryMarkerName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func lockDirectory(directory string) (*os.File, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, ErrLocked
		}
		return nil, fmt.Errorf("lock directory: %w", err)
	}
	return file, nil
}

// unlockDirectory unlocks explicitly, because a child process shares the descriptor between fork and exec.
func unlockDirectory(lockFile *os.File) error {
	return errors.Join(unix.Flock(int(lockFile.Fd()), unix.LOCK_UN), lockFile.Close())
}

// CreateDirectory is os.MkdirAll, but it makes each new directory entry durable.
func CreateDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) || directory == "" {
		return err
	}
	parent := filepath.Dir(filepath.Clean(directory))
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDirectory(parent)
}

// OpenSubdirectory creates the subdirectory name of a data directory if necessary, and
// returns its path. It syncs the entries that an earlier process may have left in the page cache.
func OpenSubdirectory(directory, name string) (string, error) {
	path := filepath.Join(directory, name)
	if err := CreateDirectory(path); err != nil {
		return "", err
	}
	return path, SyncDirectory(path)
}

func createEmptyFile(directory, name string) error {
	if err := WriteFile(filepath.Join(directory, name), nil); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// WriteFile creates or replaces a file and syncs its contents, but not its directory entry.
// It then drops the contents from the page cache.
func WriteFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
		DropCachedPages(file, 0, 0)
	}
	return errors.Join(err, file.Close())
}

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(directory string) error { return syncPath(directory) }

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
