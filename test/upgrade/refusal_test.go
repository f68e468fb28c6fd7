package upgrade_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/consensus/disk/diskv1"
	"github.com/zorvanne/cutover/internal/consensus/disk/diskv2"
	"github.com/zorvanne/cutover/test/testsupport"
)

var backends = map[codec.Format]disk.Backend{codec.V1: diskv1.NewBackend(), codec.V2: diskv2.NewBackend()}

// requireRefusal requires that "cutover serve" of this build exits with an error that contains expected.
func requireRefusal(t *testing.T, arguments []string, expected string) {
	t.Helper()
	testsupport.SkipIfShort(t)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, os.Args[0], append([]string{"serve"}, arguments...)...).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(output), expected) {
		t.Fatalf("error = %v, expected an exit with %q:\n%s", err, expected, output)
	}
}

// describeFiles returns the mode, modification time and hash of each file in directory.
func describeFiles(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	testsupport.RequireNoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		descriptions[path] = fmt.Sprint(info.Mode(), info.ModTime())
		if !info.IsDir() {
			descriptions[path] += fmt.Sprintf(" %x", sha256.Sum256(readFile(t, path)))
		}
		return nil
	}))
	return descriptions
}

// runWithReleasedNode gives test a node on the release's directory with a checkpoint, in each format.
func runWithReleasedNode(t *testing.T, hostPrefix string, test func(t *testing.T, n node)) {
	t.Parallel()
	for _, format := range formats {
		t.Run(format.String(), func(t *testing.T) {
			host := fmt.Sprint(hostPrefix, uint8(format))
			reserveHost(t, host)
			test(t, node{
				format, "source", filepath.Join(extractFixture(t, firstRelease, "primary-checkpoint-"+format.String()),
					"data"), host, 7100,
			})
		})
	}
}

func (n node) getMarkerPath(number version.Number) string {
	return filepath.Join(n.directory, fmt.Sprintf("CUTOVER-%s.%d", n.format, number))
}

func TestNewerDirectoryIsRefusedAndUntouched(t *testing.T) {
	runWithReleasedNode(t, "127.77.4.", func(t *testing.T, n node) {
		// The older marker stays, as after a backup was copied over a newer directory.
		testsupport.RequireNoError(t, os.WriteFile(n.getMarkerPath(version.Current+1), nil, 0o600))
		testsupport.RequireNoError(t, os.Chmod(n.directory, 0o750))
		before := describeFiles(t, n.directory)
		requireRefusal(t, n.listArguments(), "a newer release wrote it")
		requireEqual(t, "the directory", before, describeFiles(t, n.directory))
	})
}

// Release v0.1.0 refuses each marker but its own.
func TestOpeningReplacesTheReleasedMarker(t *testing.T) {
	runWithReleasedNode(t, "127.77.5.", func(t *testing.T, n node) {
		n.start(t)
		n.waitUntilServing(t)
		if _, err := os.Stat(n.getMarkerPath(1)); !os.IsNotExist(err) {
			t.Fatalf("stat of the released marker = %v, expected that it does not exist", err)
		}
		testsupport.WaitUntil(t, waitTimeout, "only the marker of this build remains", func() bool {
			markers, err := filepath.Glob(filepath.Join(n.directory, "CUTOVER-*"))
			return err == nil && slices.Equal(markers, []string{n.getMarkerPath(version.Current)})
		})
	})
}

func useStore(t *testing.T, n node, use func(store *disk.Store)) {
	store, err := disk.Open(n.directory, backends[n.format])
	testsupport.RequireNoError(t, err)
	use(store)
	testsupport.RequireNoError(t, store.Close())
}

func replaceRoot(t *testing.T, n node, name string, edit func(*disk.Store, *disk.Root)) {
	useStore(t, n, func(store *disk.Store) {
		root, _, err := store.LoadRoot(name)
		testsupport.RequireNoError(t, err)
		root.Chunks = append([]disk.ChunkID(nil), root.Chunks...)
		edit(store, &root)
		testsupport.RequireNoError(t, store.SaveRoot(name, root))
	})
}

// Each edit leaves valid checksums. A node discards its data only after an error that says "corrupt".
func TestUndecodableDataIsNotCorruption(t *testing.T) {
	garbage := []byte{0xff, 0xff, 0xff}
	replaceChunk := func(encode func(codec.Format) []byte) func(*testing.T, node) {
		return func(t *testing.T, n node) {
			replaceRoot(t, n, "checkpoint", func(store *disk.Store, root *disk.Root) {
				id, err := store.WriteChunk(t.Context(), encode(n.format))
				testsupport.RequireNoError(t, err)
				root.Chunks[0] = id
			})
		}
	}
	for index, test := range []struct {
		name string
		edit func(t *testing.T, n node)
	}{
		{"root", func(t *testing.T, n node) {
			replaceRoot(t, n, "checkpoint", func(_ *disk.Store, root *disk.Root) { root.Data = garbage })
		}},
		{"chunk", replaceChunk(func(codec.Format) []byte { return garbage })},
		{"chunk of unknown fields", replaceChunk(func(format codec.Format) []byte {
			return format.Marshal(&struct {
				Unknown string `field:"63"`
			}{"keys"})
		})},
		{"log segment", func(t *testing.T, n node) {
			backend := backends[n.format]
			frame := append(make([]byte, backend.Framing.GetHeaderSize()), garbage...)
			backend.Framing.SealFrame(frame, 2)
			testsupport.RequireNoError(t,
				os.WriteFile(filepath.Join(n.directory, backend.LogDirectory, "0000000000000002.log"), frame, 0o600))
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithReleasedNode(t, fmt.Sprint("127.77.6.", index+1), func(t *testing.T, n node) {
				test.edit(t, n)
				// The second start finds the same data.
				for range 2 {
					requireRefusal(t, n.listArguments(), disk.ErrUndecodable.Error())
				}
			})
		})
	}
}
