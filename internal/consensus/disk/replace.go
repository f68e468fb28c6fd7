package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// copyPrefix starts the name of a subdirectory that holds a data directory's corrupt contents.
	copyPrefix = "corrupt-"
	// partialCopyName is that subdirectory until the new contents are initialized.
	partialCopyName = "corrupt.partial"
)

// ReplaceCorrupt moves the contents of a directory for which Open returned ErrCorrupt to the subdirectory copyPath,
// and opens an empty store, to which it applies initialize. It writes nothing outside directory, which may be a
// mount point or have a read-only parent. After a crash or an error, Open returns ErrCorrupt or the initialized store.
// Of the earlier copies it keeps the largest.
func ReplaceCorrupt(
	directory string, backend Backend, initialize func(*Store) error,
) (store *Store, copyPath string, err error) {
	partialPath := filepath.Join(directory, partialCopyName)
	copyPath = filepath.Join(directory, copyPrefix+time.Now().UTC().Format("20060102T150405.000000"))
	store, err = openStore(directory, backend, func(s *Store) error { return s.moveContents(partialPath) })
	if err != nil {
		return nil, "", err
	}
	if err = initialize(store); err == nil {
		err = os.Rename(partialPath, copyPath)
	}
	if err == nil {
		err = SyncDirectory(directory)
	}
	if err != nil {
		return nil, "", errors.Join(fmt.Errorf("replace the contents of %s: %w", directory, err), store.Close())
	}
	return store, copyPath, nil
}

// checkNoPartialCopy detects an interrupted ReplaceCorrupt.
func (s *Store) checkNoPartialCopy() error {
	_, err := os.Lstat(filepath.Join(s.directory, partialCopyName))
	if err == nil {
		return NewCorruptError("the replacement of its contents was interrupted")
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// moveContents leaves other files alone, so that none of the operator's is deleted with an old copy.
func (s *Store) moveContents(partialPath string) error {
	if err := deleteExcessCopies(s.directory); err != nil {
		return err
	}
	if err := CreateDirectory(partialPath); err != nil {
		return err
	}
	for _, name := range append([]string{s.backend.LogDirectory, primaryMarkerName, IdentitiesName},
		s.backend.BlobNames...) {
		from, to := filepath.Join(s.directory, name), filepath.Join(partialPath, name)
		_, err := os.Lstat(to)
		if err == nil {
			err = os.RemoveAll(from) // An interrupted attempt created it, after it had moved the original.
		} else if errors.Is(err, fs.ErrNotExist) {
			err = os.Rename(from, to)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	// The marker makes the copy a data directory of its own.
	if err := createEmptyFile(partialPath, s.getMarkerName(s.GetRequiredVersion())); err != nil {
		return err
	}
	return SyncDirectory(partialPath)
}

// deleteExcessCopies keeps the largest copy, because the later ones of a node that never caught up hold nothing.
func deleteExcessCopies(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	var paths []string
	for _, entry := range entries {
		if entry.IsDir() && strings.HasPrefix(entry.Name(), copyPrefix) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	slices.SortStableFunc(paths, func(a, b string) int { return cmp.Compare(sumFileSizes(a), sumFileSizes(b)) })
	for ; len(paths) > 1 && err == nil; paths = paths[1:] {
		err = os.RemoveAll(paths[0])
	}
	return err
}

// sumFileSizes counts the files under directory that can be read.
func sumFileSizes(directory string) (byteCount int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
