package disk_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/crashfs"
	"github.com/zorvanne/cutover/test/testsupport"
)

func readIsCopy(t *testing.T, backend disk.Backend, directory string) bool {
	t.Helper()
	store := openStore(t, backend, directory)
	defer closeStore(t, store)
	return store.IsCopy()
}

// extendLog opens directory and starts a segment, which reuses a dropped one if there is any.
func extendLog(t *testing.T, backend disk.Backend, directory string, recordsIdentities bool) {
	t.Helper()
	store := openStore(t, backend, directory)
	defer closeStore(t, store)
	if recordsIdentities {
		testsupport.RequireNoError(t, store.RecordIdentities())
	}
	testsupport.RequireNoError(t, store.ResetLog())
	testsupport.RequireNoError(t, store.AppendLog(newHardState(1, 0), newEntries(1, 2, 1, 10), true))
}

// restoreEntries deletes the entries of directory that match pattern, and copies those of backup.
func restoreEntries(t *testing.T, directory, backup, pattern string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(backup, pattern))
	testsupport.RequireNoError(t, err)
	// A file system may reuse the inode, and birth times advance with the kernel's tick.
	time.Sleep(20 * time.Millisecond)
	for _, path := range paths {
		destination := filepath.Join(directory, filepath.Base(path))
		testsupport.RequireNoError(t, os.RemoveAll(destination))
		if contents, err := os.ReadFile(path); err == nil {
			writeFile(t, destination, contents)
		} else {
			testsupport.RequireNoError(t, os.CopyFS(destination, os.DirFS(path)))
		}
	}
}

func TestRestoredFilesAreACopy(t *testing.T) {
	for _, backend := range backends {
		for _, pattern := range append([]string{"*", "CUTOVER-*", backend.LogDirectory}, backend.BlobNames...) {
			directory := t.TempDir()
			extendLog(t, backend, directory, true)
			backup := copyDirectory(t, directory)
			extendLog(t, backend, directory, true)
			restoreEntries(t, directory, backup, pattern)
			for range 2 { // Open alone must not make it an original.
				if !readIsCopy(t, backend, directory) {
					t.Errorf("%s: IsCopy is false after a restore of %s", backend.Format, pattern)
				}
			}
			extendLog(t, backend, directory, true)
			if readIsCopy(t, backend, directory) {
				t.Errorf("%s: IsCopy is true after a restore of %s and RecordIdentities", backend.Format, pattern)
			}
		}
	}
}

// A tool such as rsync skips the files that have not changed since the backup, and deletes the newer ones.
func TestRestoreOfOnlyTheChangedFilesIsACopy(t *testing.T) {
	for _, backend := range backends {
		for name, restoreRecord := range map[string]func(directory, backup string){
			"skipped":  func(string, string) {},
			"replaced": func(directory, backup string) { restoreEntries(t, directory, backup, disk.IdentitiesName) },
			"overwritten": func(directory, backup string) {
				contents, err := os.ReadFile(filepath.Join(backup, disk.IdentitiesName))
				testsupport.RequireNoError(t, err)
				writeFile(t, filepath.Join(directory, disk.IdentitiesName), contents)
			},
			"deleted": func(directory, _ string) {
				testsupport.RequireNoError(t, os.Remove(filepath.Join(directory, disk.IdentitiesName)))
			},
		} {
			directory := t.TempDir()
			extendLog(t, backend, directory, true)
			backup := copyDirectory(t, directory)
			time.Sleep(20 * time.Millisecond) // as in restoreEntries
			store := openStore(t, backend, directory)
			testsupport.RequireNoError(t, store.AppendLog(nil, newEntries(3, 4, 1, 10), true))
			closeStore(t, store)
			segments, err := filepath.Glob(filepath.Join(directory, backend.LogDirectory, "*.log"))
			testsupport.RequireNoError(t, err)
			testsupport.RequireNoError(t, os.Remove(segments[len(segments)-1]))
			restoreRecord(directory, backup)
			if !readIsCopy(t, backend, directory) {
				t.Errorf("%s: IsCopy is false without the last segment, and with the record %s", backend.Format, name)
			}
		}
	}
}

func TestMaintainedDirectoryIsNotACopy(t *testing.T) {
	// runEarlierRelease hides the record from change, whose segments then have no identity.
	runEarlierRelease := func(directory string, change func()) {
		path, hiddenPath := filepath.Join(directory, disk.IdentitiesName), filepath.Join(directory, "hidden")
		testsupport.RequireNoError(t, os.Rename(path, hiddenPath))
		change()
		testsupport.RequireNoError(t, os.Rename(hiddenPath, path))
	}
	for _, backend := range backends {
		directory := filepath.Join(t.TempDir(), "data")
		replaceContents := func() {
			store, _, err := disk.ReplaceCorrupt(directory, backend, func(*disk.Store) error { return nil })
			testsupport.RequireNoError(t, err)
			closeStore(t, store)
			extendLog(t, backend, directory, false)
		}
		for name, change := range map[string]func(){
			"a move": func() {
				moved := filepath.Join(t.TempDir(), "moved")
				testsupport.RequireNoError(t, os.Rename(directory, moved))
				directory = moved
			},
			"chown": func() {
				testsupport.RequireNoError(t,
					filepath.WalkDir(directory, func(path string, _ os.DirEntry, err error) error {
						return errors.Join(err, os.Chown(path, os.Getuid(), os.Getgid()))
					}))
			},
			"the reuse of segments": func() { extendLog(t, backend, directory, false) },
			"corruption":            replaceContents,
			"a downgrade": func() {
				runEarlierRelease(directory, func() { extendLog(t, backend, directory, false) })
			},
			"corruption during a downgrade": func() { runEarlierRelease(directory, replaceContents) },
		} {
			extendLog(t, backend, directory, true)
			extendLog(t, backend, directory, true)
			change()
			if readIsCopy(t, backend, directory) {
				t.Errorf("%s: IsCopy is true after %s", backend.Format, name)
			}
		}
	}
}

func recordIdentitiesStep(w *workload) (bool, error) { return false, w.store.RecordIdentities() }

func TestPowerLossIsNeverTakenForACopy(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		defer disk.ReplaceInodeReader(crashfs.GetFileID)()
		checkOriginal := func(backend disk.Backend) func(crashfs.Point, *crashfs.FileSystem) error {
			return func(_ crashfs.Point, crashed *crashfs.FileSystem) error {
				if readIsCopy(t, backend, crashed.GetPath(dataDirectoryName)) {
					return fmt.Errorf("%s: IsCopy is true", backend.Format)
				}
				return nil
			}
		}
		for _, backend := range backends {
			w := startWorkload(t, backend, openStep, recordIdentitiesStep, newAppendStep(1, 2, 1, true), resetStep,
				resetStep, closeStep)
			w.files.CheckPowerLosses(0, checkOriginal(backend))

			path := filepath.Join(w.files.GetPath(dataDirectoryName), disk.IdentitiesName)
			testsupport.RequireNoError(t, disk.WriteFile(path, slices.Repeat([]byte{1}, 64)))
			testsupport.RequireNoError(t, w.runSteps(openStep))
			if !w.store.IsCopy() {
				t.Fatalf("%s: IsCopy is false with a damaged record", backend.Format)
			}
			testsupport.RequireNoError(t, w.runSteps(recordIdentitiesStep, closeStep))
			w.files.CheckPowerLosses(w.files.GetPoint(), checkOriginal(backend))
		}
	})
}
