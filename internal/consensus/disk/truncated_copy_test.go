package disk_test

import (
	"os"
	"testing"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

// copyRunningStore returns a directory as a crash leaves it, and its last segment, which has grown several times.
func copyRunningStore(t *testing.T, backend disk.Backend) (directory, segmentPath string) {
	original := t.TempDir()
	store := openStore(t, backend, original)
	defer closeStore(t, store)
	testsupport.RequireNoError(t, store.RecordIdentities())
	for index := uint64(1); index <= 20; index++ {
		testsupport.RequireNoError(t, store.AppendLog(nil, newEntries(index, index, 1, 3000), true))
	}
	directory = copyDirectory(t, original)
	return directory, listLogFiles(t, backend, directory, ".log")[0]
}

func checkComplete(t *testing.T, backend disk.Backend, directory string) error {
	store := openStore(t, backend, directory)
	defer closeStore(t, store)
	return store.CheckComplete()
}

func TestTruncatedCopyOfACrashedNodeIsIncomplete(t *testing.T) {
	runForEachBackend(t, func(t *testing.T, backend disk.Backend) {
		directory, segmentPath := copyRunningStore(t, backend)
		testsupport.RequireNoError(t, checkComplete(t, backend, directory))
		for _, size := range []int64{60_000, 48 << 10, 32 << 10, 12_345, 512} {
			testsupport.RequireNoError(t, os.Truncate(segmentPath, size))
			if checkComplete(t, backend, directory) == nil {
				t.Errorf("CheckComplete returned nil for a segment of %d bytes", size)
			}
		}
	})
}

// A tool that sets the size before it copies leaves zeros, as does a power loss before the writes were synced.
func TestKnownIssueZeroFilledCopyCountsAsComplete(t *testing.T) {
	directory, segmentPath := copyRunningStore(t, backends[0])
	data := readFile(t, segmentPath)
	clear(data[32<<10:])
	writeFile(t, segmentPath, data)
	testsupport.ExpectFailure(t, "bug-truncated-copy-of-crashed-node",
		checkComplete(t, backends[0], directory) == nil, "a copy without its last synced records counts as complete")
}
