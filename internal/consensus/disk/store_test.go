package disk_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/consensus/disk/diskv2"
	"github.com/zorvanne/cutover/test/testsupport"
)

func writeChunk(t testsupport.Failer, store *disk.Store, data []byte) disk.ChunkID {
	t.Helper()
	id, err := store.WriteChunk(context.Background(), data)
	testsupport.RequireNoError(t, err)
	return id
}

func requireChunk(t testsupport.Failer, store *disk.Store, id disk.ChunkID, expected []byte) {
	t.Helper()
	actual, err := store.ReadChunk(id)
	testsupport.RequireNoError(t, err)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("chunk %d has %d bytes that differ from the %d expected", id, len(actual), len(expected))
	}
}

// observedBlobs gives a test access to the store's Blobs, and runs a hook before each write.
type observedBlobs struct {
	disk.Blobs
	beforeWrite func()
}

func (o *observedBlobs) WriteChunk(id disk.ChunkID, frame []byte) error {
	o.beforeWrite()
	return o.Blobs.WriteChunk(id, frame)
}

func (o *observedBlobs) WriteRoot(name string, frame []byte) error {
	o.beforeWrite()
	return o.Blobs.WriteRoot(name, frame)
}

func openObservedStore(t *testing.T, backend disk.Backend, directory string) (*disk.Store, *observedBlobs) {
	observed, openBlobs := &observedBlobs{beforeWrite: func() {}}, backend.OpenBlobs
	backend.OpenBlobs = func(directory string) (_ disk.Blobs, err error) {
		observed.Blobs, err = openBlobs(directory)
		return observed, err
	}
	store := openStore(t, backend, directory)
	t.Cleanup(func() { closeStore(t, store) })
	return store, observed
}

func waitUntilStored(t *testing.T, blobs disk.Blobs, expected ...disk.ChunkID) {
	t.Helper()
	testsupport.WaitUntil(t, testTimeout, "only the expected chunks are stored", func() bool {
		stored, err := blobs.ListChunks()
		testsupport.RequireNoError(t, err)
		return slices.Equal(stored, expected)
	})
}

func TestChunkLivesWhileRootOrReferenceNamesIt(t *testing.T) {
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		directory := t.TempDir()
		store, blobs := openObservedStore(t, backend, directory)
		rooted, retained, released := writeChunk(t, store, newData(1, 1<<20)), writeChunk(t, store, nil),
			writeChunk(t, store, []byte("x"))
		root := disk.Root{Data: []byte("data"), Chunks: []disk.ChunkID{rooted, rooted}}
		testsupport.RequireNoError(t, store.SaveRoot("first", root))
		testsupport.RequireNoError(t, store.SaveRoot("second", root))
		store.Retain([]disk.ChunkID{retained})
		store.Release([]disk.ChunkID{rooted, rooted, retained, released})
		testsupport.RequireNoError(t, store.SaveRoot("first", disk.Root{}))
		waitUntilStored(t, blobs, rooted, retained)
		requireChunk(t, store, retained, nil)
		_, err := store.ReadChunk(released)
		requireError(t, err, disk.ErrChunkNotFound)
		requireError(t, store.SaveRoot("second", disk.Root{Chunks: []disk.ChunkID{released}}), disk.ErrChunkNotFound)
		closeStore(t, store)

		store, blobs = openObservedStore(t, backend, directory)
		waitUntilStored(t, blobs, rooted)
		requireChunk(t, store, rooted, newData(1, 1<<20))
		if _, found, err := store.LoadRoot("first"); found || err != nil {
			t.Fatalf("deleted root: found = %t, error = %v", found, err)
		}
		loaded, found, err := store.LoadRoot("second")
		if !found || err != nil || !bytes.Equal(loaded.Data, root.Data) || !slices.Equal(loaded.Chunks, root.Chunks) {
			t.Fatalf("LoadRoot = %v, %t, %v; expected %v", loaded, found, err, root)
		}
		testsupport.RequireNoError(t, store.SaveRoot("second", disk.Root{Data: []byte("no chunks")}))
		waitUntilStored(t, blobs)
	})
}

func TestChunksOfAlignedAndUnalignedSizesSurviveReopening(t *testing.T) {
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		directory, headerSize := t.TempDir(), backend.Framing.GetHeaderSize()
		store := openStore(t, backend, directory)
		sizes := []int{
			0, 1, 1<<20 + 1, 4096 - headerSize, 4097 - headerSize, 32<<10 - headerSize, 32<<10 + 1, 1<<20 - headerSize,
		}
		var root disk.Root
		for index, size := range sizes {
			root.Chunks = append(root.Chunks, writeChunk(t, store, newData(uint64(index), size)))
		}
		testsupport.RequireNoError(t, store.SaveRoot("root", root))
		closeStore(t, store)
		store, _ = openObservedStore(t, backend, directory)
		for index, size := range sizes {
			requireChunk(t, store, root.Chunks[index], newData(uint64(index), size))
		}
	})
}

func TestDeletionKeepsUpWithChunkWrites(t *testing.T) {
	// The collector's timer alone would need over two minutes for these, which exceeds the timeout of waitUntil.
	const chunkCount = 1000
	store, blobs := openObservedStore(t, backends[1], t.TempDir())
	for range chunkCount {
		store.Release([]disk.ChunkID{writeChunk(t, store, nil)})
	}
	waitUntilStored(t, blobs)
}

func TestAppendLogDoesNotWaitForChunksOrRoots(t *testing.T) {
	store, blobs := openObservedStore(t, backends[1], t.TempDir())
	entered, release := make(chan struct{}), make(chan struct{})
	blobs.beforeWrite = func() { entered <- struct{}{}; <-release }
	var group sync.WaitGroup
	var chunkError, rootError error
	group.Go(func() { _, chunkError = store.WriteChunk(t.Context(), nil) })
	group.Go(func() { rootError = store.SaveRoot("root", disk.Root{Data: []byte("x")}) })
	<-entered
	<-entered
	testsupport.RequireNoError(t, store.AppendLog(nil, newEntries(1, 1, 1, 1), true))
	ctx, cancel := context.WithTimeout(t.Context(), 1e6)
	defer cancel()
	_, err := store.WriteChunk(ctx, nil)
	requireError(t, err, context.DeadlineExceeded)
	close(release)
	group.Wait()
	testsupport.RequireNoError(t, errors.Join(chunkError, rootError))
}

func TestOpenRefusesOtherDirectories(t *testing.T) {
	for i, backend := range backends {
		directory := filepath.Join(t.TempDir(), "parent", "data")
		closeStore(t, openStore(t, backend, directory))
		testsupport.RequireNoError(t, os.Chmod(directory, 0o755))
		store := openStore(t, backend, directory)
		_, err := disk.Open(directory, backend)
		requireError(t, err, disk.ErrLocked)
		if info, err := os.Stat(directory); err != nil || info.Mode().Perm() != 0o700 || store.GetFreeBytes() <= 0 {
			t.Fatalf("directory = %v, error = %v, free bytes = %d", info, err, store.GetFreeBytes())
		}
		closeStore(t, store)
		requireError(t, store.AppendLog(newHardState(1, 0), nil, true), disk.ErrClosed)
		requireError(t, store.SaveRoot("root", disk.Root{}), disk.ErrClosed)

		_, err = disk.Open(directory, backends[1-i])
		requireError(t, err, disk.ErrWrongVersion)
		marker := filepath.Join(directory, "CUTOVER-"+backend.Format.String())
		testsupport.RequireNoError(t, os.Rename(fmt.Sprint(marker, ".", version.Oldest), marker+".1000"))
		_, err = disk.Open(directory, backend)
		requireError(t, err, disk.ErrWrongVersion)

		unrelated := filepath.Join(t.TempDir(), "notes.txt")
		writeFile(t, unrelated, []byte("keep"))
		_, err = disk.Open(filepath.Dir(unrelated), backend)
		requireError(t, err, disk.ErrNotDataDirectory)
		if actual := readFile(t, unrelated); string(actual) != "keep" {
			t.Fatalf("unrelated file holds %q", actual)
		}
	}
}

// damageFile applies damage to the one file under directory that contains content.
func damageFile(t *testing.T, directory string, content []byte, damage func(file *os.File, offset int64) error) {
	testsupport.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !bytes.Contains(readFile(t, path), content) {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		testsupport.RequireNoError(t, err)
		return errors.Join(damage(file, int64(bytes.Index(readFile(t, path), content))), file.Close())
	}))
}

func TestDamagedChunksAndRootsAreCorruption(t *testing.T) {
	damages := map[string]func(file *os.File, offset int64) error{
		"overwritten": func(file *os.File, offset int64) error {
			_, err := file.WriteAt([]byte("damage"), offset)
			return err
		},
		"truncated": func(file *os.File, offset int64) error { return file.Truncate(offset) },
		"page header overwritten": func(file *os.File, offset int64) error {
			_, err := file.WriteAt(bytes.Repeat([]byte{0xee}, 64), offset&^4095)
			return err
		},
	}
	chunkData, rootData := newData(1, 100_000), newData(2, 20_000)
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		for name, damage := range damages {
			t.Run(name, func(t *testing.T) {
				directory := t.TempDir()
				store := openStore(t, backend, directory)
				id := writeChunk(t, store, chunkData)
				testsupport.RequireNoError(t,
					store.SaveRoot("root", disk.Root{Data: rootData, Chunks: []disk.ChunkID{id}}))
				withDamagedRoot := copyDirectory(t, directory)
				damageFile(t, withDamagedRoot, rootData, damage)
				damageFile(t, directory, chunkData, damage)
				_, err := store.ReadChunk(id)
				requireError(t, err, disk.ErrCorrupt)
				closeStore(t, store)
				for _, damaged := range []string{directory, withDamagedRoot} {
					// The second attempt finds the directory locked unless the first has released it.
					for range 2 {
						_, err = disk.Open(damaged, backend)
						requireError(t, err, disk.ErrCorrupt)
					}
				}
			})
		}
	})
}

// TestFailedWritesDamageNothing makes writes fail partway, as on a full disk, with a file size limit.
func TestFailedWritesDamageNothing(t *testing.T) {
	if !isChildProcess(t) {
		return
	}
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		directory, entries := t.TempDir(), newEntries(1, 2, 1, 100)
		store := openStore(t, backend, directory)
		defer closeStore(t, store)
		root := disk.Root{Chunks: []disk.ChunkID{writeChunk(t, store, []byte("chunk"))}}
		testsupport.RequireNoError(t, store.SaveRoot("root", root))
		testsupport.RequireNoError(t, store.AppendLog(nil, entries[:1], true))

		restoreLimit := limitFileSize(t, 2<<20)
		_, chunkError := store.WriteChunk(t.Context(), newData(1, 3<<20))
		rootError := store.SaveRoot("root", disk.Root{Data: newData(1, 3<<20)})
		logError := store.AppendLog(newHardState(9, 9), newEntries(2, 2, 9, 3<<20), true)
		restoreLimit()
		for _, err := range []error{chunkError, rootError, logError} {
			requireError(t, err, unix.EFBIG)
		}

		testsupport.RequireNoError(t, store.AppendLog(nil, entries[1:], true))
		closeStore(t, store)
		store, _ = openObservedStore(t, backend, directory)
		log, err := store.ReadLog()
		testsupport.RequireNoError(t, err)
		requireEntries(t, log.Entries, entries)
		requireHardState(t, log.HardState, nil)
		requireChunk(t, store, root.Chunks[0], []byte("chunk"))
	})
}

func TestFailedCreationIsNotCorruption(t *testing.T) {
	if !isChildProcess(t) {
		return
	}
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		for _, limitBytes := range []uint64{100, 40 << 10, 70 << 10, 100 << 10} {
			directory := t.TempDir()
			restoreLimit := limitFileSize(t, limitBytes)
			store, err := disk.Open(directory, backend)
			restoreLimit()
			if err == nil {
				closeStore(t, store)
			} else {
				requireError(t, err, unix.EFBIG)
			}
			store = openStore(t, backend, directory)
			requireChunk(t, store, writeChunk(t, store, []byte("chunk")), []byte("chunk"))
			closeStore(t, store)
		}
	})
}

// isChildProcess runs the test again in a child process, unless this is one. A file size
// limit would otherwise apply to the log that go test has this process write.
func isChildProcess(t *testing.T) bool {
	const childVariable = "CUTOVER_TEST_FILE_SIZE_CHILD"
	if os.Getenv(childVariable) != "" {
		return true
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("child process: %v\n%s", err, output)
	}
	return false
}

// limitFileSize makes the process's writes past limitBytes fail, until the result is called.
func limitFileSize(t *testing.T, limitBytes uint64) (restoreLimit func()) {
	var original unix.Rlimit
	testsupport.RequireNoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &original))
	testsupport.RequireNoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limitBytes, Max: original.Max}))
	return func() { testsupport.RequireNoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &original)) }
}

// A directory that was emptied or restored must not take a chunk of its earlier contents for its own.
func TestChunkOfAnotherHistoryIsCorrupt(t *testing.T) {
	backend := diskv2.NewBackend()
	saveChunk := func(directory, contents string) (path string) {
		store := openStore(t, backend, directory)
		defer closeStore(t, store)
		id, err := store.WriteChunk(t.Context(), []byte(contents))
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, store.SaveRoot("root", disk.Root{Chunks: []disk.ChunkID{id}}))
		return filepath.Join(directory, "chunks", fmt.Sprintf("%016x.chunk", id))
	}
	backup := t.TempDir()
	for range 2 { // The backup is empty at first.
		lost, restored := copyDirectory(t, backup), copyDirectory(t, backup)
		writeFile(t, saveChunk(restored, "restored"), readFile(t, saveChunk(lost, "lost")))
		_, err := recoverLog(backend, restored)
		requireError(t, err, disk.ErrCorrupt)
		saveChunk(backup, "backup")
	}
}
