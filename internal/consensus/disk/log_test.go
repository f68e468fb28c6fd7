package disk_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

// TestLogMatchesModel runs random appends, overwrites, truncations, resets and restarts.
// Every restart begins a new segment, so the runs also recycle files.
func TestLogMatchesModel(t *testing.T) {
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		directory := t.TempDir()
		rapid.Check(t, func(t *rapid.T) {
			testsupport.RequireNoError(t, os.RemoveAll(filepath.Join(directory, backend.LogDirectory)))
			store := openStore(t, backend, directory)
			defer func() { closeStore(t, store) }()
			var model []*raftpb.Entry
			var state *raftpb.HardState
			var term, truncated, last uint64
			for _, action := range rapid.SliceOfN(rapid.IntRange(0, 7), 1, 25).Draw(t, "actions") {
				switch action {
				case 0:
					truncated = rapid.Uint64Range(truncated, last).Draw(t, "throughIndex")
					testsupport.RequireNoError(t, store.TruncateLog(truncated))
				case 1:
					testsupport.RequireNoError(t, store.ResetLog())
					last = rapid.Uint64Range(truncated, last+5).Draw(t, "snapshotIndex")
					model, truncated = nil, last
				case 2, 3:
					closeStore(t, store)
					store = openStore(t, backend, directory)
					log, err := store.ReadLog()
					testsupport.RequireNoError(t, err)
					requireHardState(t, log.HardState, state)
					if len(log.Entries) > len(model) || uint64(len(log.Entries)) < last-truncated {
						t.Fatalf("recovered %d entries, expected %d to %d", len(log.Entries), last-truncated,
							len(model))
					}
					requireEntries(t, log.Entries, model[len(model)-len(log.Entries):])
				default:
					term++
					first := rapid.Uint64Range(truncated+1, last+1).Draw(t, "firstIndex")
					last = first + rapid.Uint64Range(0, 3).Draw(t, "extraCount")
					entries := newEntries(first, last, term, rapid.IntRange(0, 300).Draw(t, "size"))
					var changed *raftpb.HardState
					if action == 4 {
						state = newHardState(term, truncated)
						changed = state
					}
					testsupport.RequireNoError(t, store.AppendLog(changed, entries, action == 5))
					model = append(slices.DeleteFunc(model, func(entry *raftpb.Entry) bool {
						return entry.GetIndex() >= first
					}), entries...)
				}
			}
		})
	})
}

// crashImage is a directory whose one segment has four records, each with one entry.
type crashImage struct {
	directory, segmentPath string
	data                   []byte
	// recordEnds[i] is the size of the segment after i records; recordEnds[0] is the header's.
	recordEnds []int
	entries    []*raftpb.Entry
}

func newCrashImage(t *testing.T, backend disk.Backend, syncedCount int) crashImage {
	directory := t.TempDir()
	store := openStore(t, backend, directory)
	defer closeStore(t, store)
	testsupport.RequireNoError(t, store.ResetLog())
	path := listLogFiles(t, backend, directory, ".log")[0]
	image := crashImage{entries: newEntries(1, 4, 1, 10), recordEnds: []int{store.GetSegmentSize()}}
	for i := range image.entries {
		testsupport.RequireNoError(t,
			store.AppendLog(newHardState(1, uint64(i)), image.entries[i:i+1], i < syncedCount))
		image.recordEnds = append(image.recordEnds, store.GetSegmentSize())
	}
	image.directory, image.data = copyDirectory(t, directory), readFile(t, path)[:store.GetSegmentSize()]
	image.segmentPath = listLogFiles(t, backend, image.directory, ".log")[0]
	return image
}

// countWholeRecords returns the number of records that end at or before offset, or -1 inside the header.
func (c *crashImage) countWholeRecords(offset int) int {
	count, _ := slices.BinarySearch(c.recordEnds, offset+1)
	return count - 1
}

func TestTailTruncatedAtEveryByteIsDropped(t *testing.T) {
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		image := newCrashImage(t, backend, 4)
		for size := image.recordEnds[0]; size <= len(image.data); size++ {
			writeFile(t, image.segmentPath, image.data[:size])
			log, err := recoverLog(backend, image.directory)
			testsupport.RequireNoError(t, err)
			requireEntries(t, log.Entries, image.entries[:image.countWholeRecords(size)])
		}
	})
}

func TestBitFlipIsCorruptionOnlyInSyncedRecords(t *testing.T) {
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		const syncedCount = 2
		image := newCrashImage(t, backend, syncedCount)
		for offset := range image.data {
			writeFile(t, image.segmentPath, flipBit(image.data, offset))
			log, err := recoverLog(backend, image.directory)
			if intactCount := image.countWholeRecords(offset); intactCount < syncedCount {
				requireError(t, err, disk.ErrCorrupt)
			} else {
				testsupport.RequireNoError(t, err)
				requireEntries(t, log.Entries, image.entries[:intactCount])
			}
		}
	})
}

func TestRecordsAfterTornWriteNeverReappear(t *testing.T) {
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		image := newCrashImage(t, backend, 2)
		writeFile(t, image.segmentPath, flipBit(image.data, image.recordEnds[2]))
		store := openStore(t, backend, image.directory)
		replacement := newEntries(3, 3, 2, 10)
		testsupport.RequireNoError(t, store.AppendLog(newHardState(1, 2), replacement, true))
		log, err := recoverLog(backend, copyDirectory(t, image.directory))
		testsupport.RequireNoError(t, err)
		requireEntries(t, log.Entries, slices.Concat(image.entries[:2], replacement))
		closeStore(t, store)
	})
}

// newSegmentedLog returns a closed directory with one entry in each of segmentCount segments.
func newSegmentedLog(
	t *testing.T, backend disk.Backend, segmentCount uint64,
) (directory string, entries []*raftpb.Entry) {
	directory, entries = t.TempDir(), newEntries(1, segmentCount, 1, 100)
	for i := range entries {
		store := openStore(t, backend, directory)
		testsupport.RequireNoError(t, store.AppendLog(nil, entries[i:i+1], true))
		closeStore(t, store)
	}
	return directory, entries
}

func TestDamagedSegmentsAreCorruption(t *testing.T) {
	damages := map[string]func(t *testing.T, paths []string){
		"missing segment": func(t *testing.T, paths []string) { testsupport.RequireNoError(t, os.Remove(paths[1])) },
		"truncated segment": func(t *testing.T, paths []string) {
			testsupport.RequireNoError(t, os.Truncate(paths[1], 100))
		},
		"empty last": func(t *testing.T, paths []string) {
			testsupport.RequireNoError(t, os.Truncate(paths[2], 0))
		},
		"misdirected write": func(t *testing.T, paths []string) { writeFile(t, paths[2], readFile(t, paths[1])) },
		"last record before a clean close": func(t *testing.T, paths []string) {
			writeFile(t, paths[2], flipBit(readFile(t, paths[2]), 100))
		},
	}
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		for name, damage := range damages {
			t.Run(name, func(t *testing.T) {
				directory, _ := newSegmentedLog(t, backend, 3)
				damage(t, listLogFiles(t, backend, directory, ".log"))
				_, err := recoverLog(backend, directory)
				requireError(t, err, disk.ErrCorrupt)
			})
		}
	})
}

func TestCrashBetweenStepsOfReset(t *testing.T) {
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		directory, entries := newSegmentedLog(t, backend, 3)
		before := copyDirectory(t, directory)
		store := openStore(t, backend, directory)
		testsupport.RequireNoError(t, store.ResetLog())
		newSegment := listLogFiles(t, backend, directory, ".log")[0]
		header := readFile(t, newSegment)[:store.GetSegmentSize()]
		closeStore(t, store)

		spare := filepath.Join(before, backend.LogDirectory, "0.spare")
		for _, size := range []int{0, len(header) / 2, len(header)} {
			writeFile(t, spare, header[:size])
			log, err := recoverLog(backend, before)
			testsupport.RequireNoError(t, err)
			requireEntries(t, log.Entries, entries)
		}
		oldSegments := listLogFiles(t, backend, before, ".log")
		testsupport.RequireNoError(t,
			os.Rename(spare, filepath.Join(before, backend.LogDirectory, filepath.Base(newSegment))))
		for i, path := range oldSegments {
			log, err := recoverLog(backend, before)
			testsupport.RequireNoError(t, err)
			requireEntries(t, log.Entries, nil)
			testsupport.RequireNoError(t, os.Rename(path, fmt.Sprintf("%s.%d.spare", path, i)))
		}
	})
}

func TestSegmentsRollOverAndAreRecycled(t *testing.T) {
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		directory := t.TempDir()
		store := openStore(t, backend, directory)
		defer closeStore(t, store)
		entries := newEntries(1, 13, 1, 2<<20)
		for i := range entries {
			testsupport.RequireNoError(t, store.AppendLog(nil, entries[i:i+1], true))
			testsupport.RequireNoError(t, store.TruncateLog(uint64(i)))
		}
		if files := listLogFiles(t, backend, directory, ""); len(files) != 2 {
			t.Fatalf("the log has the files %v, expected one segment and one spare", files)
		}
		log, err := recoverLog(backend, copyDirectory(t, directory))
		testsupport.RequireNoError(t, err)
		requireEntries(t, log.Entries, entries[12:])
	})
}

func TestExcessSparesAreDeleted(t *testing.T) {
	backend := backends[1]
	directory, _ := newSegmentedLog(t, backend, 15)
	store := openStore(t, backend, directory)
	defer closeStore(t, store)
	testsupport.RequireNoError(t, store.TruncateLog(15))
	testsupport.WaitUntil(t, testTimeout, "10 spares remain", func() bool {
		return len(listLogFiles(t, backend, directory, ".spare")) == 10
	})
}

// After a failed sync Linux keeps the pages readable, marks them clean, and lets the next sync succeed.
func TestRecordsOfFailedSyncAreNotRecovered(t *testing.T) {
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		directory, entries := t.TempDir(), newEntries(1, 3, 1, 100)
		store := openStore(t, backend, directory)
		testsupport.RequireNoError(t, store.AppendLog(nil, entries[:1], true))
		testsupport.RequireNoError(t, store.AppendLog(nil, entries[1:2], false))
		// A pipe cannot be synced.
		reader, writer, err := os.Pipe()
		testsupport.RequireNoError(t, err)
		testsupport.RequireNoError(t, errors.Join(store.ReplaceLogFile(writer), reader.Close()))
		syncError := store.AppendLog(nil, nil, true)
		if syncError == nil {
			t.Fatal("the sync succeeded, expected an error")
		}
		requireError(t, store.AppendLog(nil, entries[2:], true), errors.Unwrap(syncError))
		closeStore(t, store)
		log, err := recoverLog(backend, directory)
		testsupport.RequireNoError(t, err)
		requireEntries(t, log.Entries, entries[:1])
	})
}
