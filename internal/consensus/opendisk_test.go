package consensus

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/zorvanne/cutover/internal/codec"
	"github.com/zorvanne/cutover/internal/testsupport"
)

// newLinkedDirectory returns the path of a missing data directory, and a relative symbolic link to it.
func newLinkedDirectory(t *testing.T) (link, directory string) {
	parent := t.TempDir()
	link, directory = filepath.Join(parent, "link"), filepath.Join(parent, "volume", "data")
	testsupport.RequireNoError(t, os.Mkdir(filepath.Dir(directory), 0o700))
	testsupport.RequireNoError(t, os.Symlink(filepath.Join("volume", "data"), link))
	return link, directory
}

// requireDamageMark opens link, and checks that the store is in directory and marked as damaged.
func requireDamageMark(t *testing.T, link, directory string) {
	store, err := OpenDisk(codec.V2, link, slog.New(slog.DiscardHandler))
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, store.Close())
	if _, err := os.Readlink(link); err != nil {
		t.Fatalf("the symbolic link has been replaced: %v", err)
	}
	store, err = openStore(codec.V2, directory)
	testsupport.RequireNoError(t, err)
	defer store.Close()
	if stored, err := loadStoredState(store); err != nil || !stored.identity.IsDamaged {
		t.Fatalf("identity = %+v with error %v, expected IsDamaged", stored.identity, err)
	}
}

func TestCorruptDirectoryIsReplacedAtTargetOfLink(t *testing.T) {
	link, directory := newLinkedDirectory(t)
	store, err := openStore(codec.V2, directory)
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, store.Close())
	testsupport.RequireNoError(t, os.WriteFile(filepath.Join(directory, "roots", "identity.root"), []byte("damaged"), 0o600))
	requireDamageMark(t, link, directory)
}

func TestInterruptedReplacementIsCompletedAtTargetOfLink(t *testing.T) {
	link, directory := newLinkedDirectory(t)
	store, err := openStore(codec.V2, directory+".replacement")
	testsupport.RequireNoError(t, err)
	testsupport.RequireNoError(t, errors.Join(saveIdentity(store, identity{IsDamaged: true}), store.Close()))
	requireDamageMark(t, link, directory)
}

// The link may point into a volume that is not mounted.
func TestMissingTargetOfLinkIsNotCreated(t *testing.T) {
	link, _ := newLinkedDirectory(t)
	if _, err := OpenDisk(codec.V2, link, nil); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("error = %v, expected fs.ErrNotExist", err)
	}
}
