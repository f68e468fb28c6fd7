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

// temporarySuffix ends the name of a file until replaceFile has written it.
const temporarySuffix = ".tmp"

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

// CreateDirectory is os.MkdirAll, but it makes each new directory entry durable. It also
// syncs the last entry that exists already, because a crashed process may have created that.
func CreateDirectory(directory string) error {
	parent := filepath.Dir(filepath.Clean(directory))
	_, err := os.Stat(directory)
	isNew := errors.Is(err, fs.ErrNotExist) && directory != ""
	if isNew {
		if err = CreateDirectory(parent); err == nil {
			err = os.Mkdir(directory, 0o700)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if !isNew && unix.Access(parent, unix.R_OK|unix.W_OK) != nil {
		return nil // No process of this user has created and synced an entry there.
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

// createEmptyFile leaves the sync of directory to its caller.
func createEmptyFile(directory, name string) error {
	return os.WriteFile(filepath.Join(directory, name), nil, 0o600)
}

// WriteFile creates or replaces a file and syncs its contents, but not its directory entry.
// It then drops the contents from the page cache. If it fails it removes the file.
func WriteFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
		DropCachedPages(file, 0, 0)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		_ = os.Remove(path) // err is the more useful error.
	}
	return err
}

// SaveFile atomically and durably creates or replaces the file called name in the data directory.
// It waits on a full disk as AppendLog does.
func (s *Store) SaveFile(name string, contents []byte) error {
	return s.writeOrWait(func() error { return replaceFile(s.directory, name, contents) })
}

// replaceFile renames the file with temporarySuffix, whose inode it keeps if it exists.
func replaceFile(directory, name string, contents []byte) error {
	path := filepath.Join(directory, name)
	if err := WriteFile(path+temporarySuffix, contents); err != nil {
		return err
	}
	if err := os.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// SyncDirectory makes the entries of directory durable.
func SyncDirectory(directory string) error { return syncPath(directory) }

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(MarkPermanent(file.Sync()), file.Close())
}
