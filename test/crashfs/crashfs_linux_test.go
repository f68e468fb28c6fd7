package crashfs

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/test/testsupport"
)

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func overwriteFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}

// describeFiles lists the files a and b.
func describeFiles(f *FileSystem) (description string) {
	for _, name := range []string{"a", "b"} {
		if data, err := os.ReadFile(f.GetPath(name)); err == nil {
			description += fmt.Sprintf("%s=%s;", name, data)
		}
	}
	return description
}

func TestPowerLossKeepsWhatWasSyncedAndAnyOfTheRest(t *testing.T) {
	RunIsolated(t, func() {
		f := New(t)
		a, b, root := f.GetPath("a"), f.GetPath("b"), f.GetPath("")
		for index, step := range []struct {
			run      func() error
			expected []string
		}{
			{func() error { return overwriteFile(a, []byte("one")) }, []string{"", "a=;", "a=one;"}},
			{func() error { return syncPath(a) }, []string{"", "a=one;"}},
			{func() error { return syncPath(root) }, []string{"a=one;"}},
			{func() error { return os.Rename(a, b) }, []string{"a=one;", "b=one;"}},
			{func() error { return errors.Join(syncPath(root), os.Truncate(b, 2)) }, []string{"b=on;", "b=one;"}},
			{func() error { return errors.Join(syncPath(b), os.Remove(b)) }, []string{"", "b=on;"}},
			{func() error {
				return errors.Join(os.WriteFile(a, []byte("two"), 0o600), syncPath(a), syncPath(root))
			}, []string{"a=two;"}},
			{func() error {
				f.SetSyncErrors(func(string) unix.Errno { return unix.EIO })
				if err := errors.Join(overwriteFile(a, []byte("o")), syncPath(a)); !errors.Is(err, unix.EIO) {
					return errors.Join(errors.New("expected EIO"), err)
				}
				f.SetSyncErrors(nil)
				return syncPath(a)
			}, []string{"a=owo;", "a=two;"}},
		} {
			testsupport.RequireNoError(t, step.run())
			killed := f.KillProcess(f.GetPoint())
			if describeFiles(killed) != describeFiles(f) {
				t.Fatalf("step %d: files = %q after a process crash, expected %q", index, describeFiles(killed),
					describeFiles(f))
			}
			outcomes := map[string]bool{}
			for seed := range uint64(60) {
				outcomes[describeFiles(killed.CutPower(f.GetPoint(), Loss{Seed: seed}))] = true
			}
			if actual := slices.Sorted(maps.Keys(outcomes)); !slices.Equal(actual, step.expected) {
				t.Fatalf("step %d: outcomes = %q, expected %q", index, actual, step.expected)
			}
		}
	})
}

func TestWritesAreTornAndTakeSpace(t *testing.T) {
	RunIsolated(t, func() {
		f, data := New(t), bytes.Repeat([]byte{1}, 2*blockBytes)
		f.SetFreeBytes(3 * blockBytes)
		testsupport.RequireNoError(t, errors.Join(overwriteFile(f.GetPath("a"), data), syncPath(f.GetPath(""))))
		isTorn := false
		for seed := range uint64(20) {
			actual, err := os.ReadFile(f.CutPower(f.GetPoint(), Loss{Seed: seed}).GetPath("a"))
			testsupport.RequireNoError(t, err)
			isTorn = isTorn || bytes.Contains(actual, []byte{0, 1})
		}
		if err := overwriteFile(f.GetPath("b"), data); !isTorn || !errors.Is(err, unix.ENOSPC) {
			t.Fatalf("isTorn = %t and error = %v, expected true and ENOSPC", isTorn, err)
		}
		testsupport.RequireNoError(t, errors.Join(overwriteFile(f.GetPath("a"), data), os.Remove(f.GetPath("a")),
			overwriteFile(f.GetPath("b"), data)))
	})
}
