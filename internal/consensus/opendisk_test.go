package consensus

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/test/testsupport"
)

// newLinkedDirectory returns the path of a missing data directory, and a relative symbolic link to it.
func newLinkedDirectory(t *testing.T) (link, directory string) {
	parent := t.TempDir()
	link, directory = filepath.Join(parent, "link"), filepath.Join(parent, "volume", "data")
	testsupport.RequireNoError(t, os.Mkdir(filepath.Dir(directory), 0o700))
	testsupport.RequireNoError(t, os.Symlink(filepath.Join("volume", "data"), link))
	return link, directory
}

// loadIdentity opens and closes the data directory at path.
func loadIdentity(t *testing.T, format codec.Format, path string) identity {
	t.Helper()
	store, err := OpenDisk(t.Context(), format, path, slog.New(slog.DiscardHandler))
	testsupport.RequireNoError(t, err)
	stored, err := loadStoredState(store)
	testsupport.RequireNoError(t, errors.Join(err, store.Close()))
	return stored.identity
}

// addInvalidSegment makes a closed data directory corrupt.
func addInvalidSegment(t *testing.T, format codec.Format, directory string, byteCount int) {
	path := filepath.Join(directory, backends[format].LogDirectory, "00000000000000ff.log")
	testsupport.RequireNoError(t, os.WriteFile(path, make([]byte, byteCount), 0o600))
}

// A parent that is never modified may be read-only, and a directory that is never renamed may be a mount point.
func TestCorruptContentsAreSetAsideInsideTheDirectory(t *testing.T) {
	runForBothFormats(t, func(t *testing.T, format codec.Format) {
		link, directory := newLinkedDirectory(t)
		loadIdentity(t, format, directory)
		notesPath, parentTime := filepath.Join(directory, "notes.txt"), time.Unix(1e9, 0)
		testsupport.RequireNoError(t, os.WriteFile(notesPath, nil, 0o600))
		testsupport.RequireNoError(t, os.Chtimes(filepath.Dir(directory), parentTime, parentTime))
		for _, byteCount := range []int{100, 32 << 20, 300, 200} {
			addInvalidSegment(t, format, directory, byteCount)
			for range 2 {
				if actual := loadIdentity(t, format, link); !actual.IsDamaged {
					t.Fatalf("identity = %+v, expected IsDamaged", actual)
				}
			}
		}
		if info, err := os.Stat(filepath.Dir(directory)); err != nil || !info.ModTime().Equal(parentTime) {
			t.Fatalf("the parent directory was modified: %v, error = %v", info.ModTime(), err)
		}
		paths, err := filepath.Glob(filepath.Join(directory, "corrupt*", "*", "00000000000000ff.log"))
		testsupport.RequireNoError(t, err)
		sizes := map[int64]bool{}
		for _, path := range append(paths, notesPath) {
			info, err := os.Stat(path)
			testsupport.RequireNoError(t, err)
			sizes[info.Size()] = true
		}
		if actual := slices.Sorted(maps.Keys(sizes)); !slices.Equal(actual, []int64{0, 200, 32 << 20}) {
			t.Fatalf("file sizes = %v, expected those of notes.txt, the newest copy and the largest", actual)
		}
	})
}

// The link may point into a volume that is not mounted.
func TestMissingTargetOfLinkIsNotCreated(t *testing.T) {
	link, _ := newLinkedDirectory(t)
	if _, err := OpenDisk(t.Context(), codec.V2, link, nil); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("error = %v, expected fs.ErrNotExist", err)
	}
}
