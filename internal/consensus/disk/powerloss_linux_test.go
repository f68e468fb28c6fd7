package disk_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/crashfs"
	"github.com/zorvanne/cutover/test/testsupport"
)

// startWorkload runs steps on a new file system.
func startWorkload(t *testing.T, backend disk.Backend, steps ...step) *workload {
	t.Helper()
	w := newWorkload(crashfs.New(t), backend, storeState{}.String())
	testsupport.RequireNoError(t, w.runSteps(steps...))
	return w
}

func TestPowerLossKeepsAcknowledgedWrites(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		for _, backend := range backends {
			w := startWorkload(t, backend, slices.Concat(setupSteps, mainSteps, []step{closeStep})...)
			w.files.CheckPowerLosses(0, w.checkCrash)
		}
	})
}

// A restarted process reads writes that are still only in the page cache, and then relies on them.
func TestPowerLossAfterProcessCrashKeepsWhatWasRecovered(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		for _, backend := range backends {
			first := startWorkload(t, backend,
				slices.Concat(setupSteps, mainSteps[:len(mainSteps)-1], []step{closeStep})...)
			for _, point := range first.files.ListPoints(0) {
				second := newWorkload(first.files.KillProcess(point), backend, first.listPossibleStates(point)...)
				testsupport.RequireNoError(t, second.runSteps(openStep))
				testsupport.RequireNoError(t, first.checkState(point, second.state))
				openedPoint := second.files.GetPoint()
				nextIndex := second.state.checkpointIndex + 1
				testsupport.RequireNoError(t, second.runSteps(newAppendStep(nextIndex, nextIndex, 9, true)))
				for _, point := range []crashfs.Point{openedPoint, second.files.GetPoint()} {
					if err := second.checkCrash(point, second.files.CutPower(point, crashfs.Loss{})); err != nil {
						t.Fatal(crashfs.DescribeLoss(point, crashfs.Loss{}), err)
					}
				}
				closeStore(t, second.store)
			}
		}
	})
}

// findInLog returns the segment that holds the data of the workload's entry at index, and the data's offset.
func findInLog(t *testing.T, backend disk.Backend, directory string, index, term uint64) (path string, offset int) {
	t.Helper()
	for _, path := range listLogFiles(t, backend, directory, ".log") {
		if offset := bytes.Index(readFile(t, path), newEntries(index, index, term, 700)[0].GetData()); offset >= 0 {
			return path, offset
		}
	}
	return "", 0
}

func TestPowerLossAfterCloseKeepsLastRecordVerifiable(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		for _, backend := range backends {
			w := startWorkload(t, backend, openStep, newAppendStep(1, 1, 1, false), closeStep)
			directory := w.files.CutPower(w.files.GetPoint(), crashfs.Loss{}).GetPath(dataDirectoryName)
			if path, offset := findInLog(t, backend, directory, 1, 1); path != "" {
				writeFile(t, path, flipBit(readFile(t, path), offset))
			}
			if _, err := readState(directory, backend); !errors.Is(err, disk.ErrCorrupt) {
				t.Fatal(crashfs.DescribeLoss(w.files.GetPoint(), crashfs.Loss{}), "expected ErrCorrupt, got", err)
			}
		}
	})
}

func TestPowerLossKeepsSavedFile(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		const name = "saved"
		w := startWorkload(t, backends[1], openStep)
		defer closeStore(t, w.store)
		testsupport.RequireNoError(t, w.store.SaveFile(name, []byte("old")))
		start := w.files.GetPoint()
		testsupport.RequireNoError(t, w.store.SaveFile(name, []byte("new")))
		end := w.files.GetPoint()
		w.files.CheckPowerLosses(start, func(point crashfs.Point, crashed *crashfs.FileSystem) error {
			actual, err := os.ReadFile(filepath.Join(crashed.GetPath(dataDirectoryName), name))
			if string(actual) != "new" && (string(actual) != "old" || point == end) {
				return errors.Join(fmt.Errorf("the file holds %q", actual), err)
			}
			return w.checkCrash(point, crashed)
		})
	})
}

func replaceStep(w *workload) (isDurable bool, err error) {
	w.store, _, err = disk.ReplaceCorrupt(w.files.GetPath(dataDirectoryName), w.backend, func(empty *disk.Store) error {
		w.store, w.state = empty, storeState{}
		_, err := newCheckpointStep(100)(w)
		return err
	})
	return true, err
}

func TestPowerLossDuringReplacementKeepsCopyAndMark(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		for _, backend := range backends {
			original := startWorkload(t, backend, openStep, newAppendStep(1, 3, 1, true), newCheckpointStep(1),
				closeStep)
			path, offset := findInLog(t, backend, original.files.GetPath(dataDirectoryName), 2, 1)
			intact := readFile(t, path)
			testsupport.RequireNoError(t, disk.WriteFile(path, flipBit(intact, offset)))
			w, start := newWorkload(original.files, backend), original.files.GetPoint()
			testsupport.RequireNoError(t, w.runSteps(replaceStep, newAppendStep(101, 101, 2, true), closeStep))
			w.files.CheckPowerLosses(start, func(point crashfs.Point, crashed *crashfs.FileSystem) error {
				directory := crashed.GetPath(dataDirectoryName)
				if _, err := readState(directory, backend); errors.Is(err, disk.ErrCorrupt) {
					testsupport.RequireNoError(t, newWorkload(crashed, backend).runSteps(replaceStep, closeStep))
				}
				if err := w.checkCrash(point, crashed); err != nil {
					return err
				}
				copies, err := filepath.Glob(filepath.Join(directory, "corrupt*"))
				if err != nil || len(copies) != 1 {
					return errors.Join(fmt.Errorf("copies = %q, expected one", copies), err)
				}
				writeError := os.WriteFile(filepath.Join(copies[0], backend.LogDirectory, filepath.Base(path)), intact,
					0o600)
				repaired, err := readState(copies[0], backend)
				return errors.Join(writeError, err, original.checkState(start, repaired))
			})
		}
	})
}

// Each sync in turn fails once. A step that then succeeds, at once or when it is repeated, must be durable.
func TestFailedSyncIsNeverTakenForSuccess(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		for _, backend := range backends {
			setup := startWorkload(t, backend, setupSteps[:len(setupSteps)-1]...)
			recoveredCount := 0
			for failingNumber, hasFailed := 1, true; hasFailed; failingNumber++ {
				w := newWorkload(setup.files.KillProcess(setup.files.GetPoint()), backend)
				testsupport.RequireNoError(t, w.runSteps(openStep))
				syncCount := 0
				w.files.SetSyncErrors(func(string) unix.Errno {
					syncCount++
					if syncCount == failingNumber {
						return unix.ENOSPC
					}
					return 0
				})
				var err error
				for index := 0; index < len(mainSteps) && err == nil; index++ {
					if err = w.runSteps(mainSteps[index]); err != nil {
						err = w.runSteps(mainSteps[index])
					}
					point := w.files.GetPoint()
					if err := w.checkCrash(point, w.files.CutPower(point, crashfs.Loss{})); err != nil {
						t.Fatalf("after sync %d failed: %v", failingNumber, err)
					}
				}
				w.files.SetSyncErrors(nil)
				hasFailed = syncCount >= failingNumber
				if hasFailed && err == nil {
					recoveredCount++
				}
				closeStore(t, w.store)
			}
			if recoveredCount == 0 {
				t.Fatalf("%s: every failed sync was permanent, expected those of repeatable writes not to be",
					backend.Format)
			}
		}
	})
}
