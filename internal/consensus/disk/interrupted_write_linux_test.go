package disk_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/crashfs"
	"github.com/zorvanne/cutover/test/testsupport"
)

// A full disk stops the append after some of its writes, which leaves the same file as SIGKILL does.
func TestInterruptedAppendKeepsEarlierRecords(t *testing.T) {
	crashfs.RunIsolated(t, func() {
		for _, backend := range backends {
			w := startWorkload(t, backend, openStep)
			entries := newEntries(1, 2, 1, 10)
			testsupport.RequireNoError(t, w.store.AppendLog(nil, entries, true))
			w.files.SetFreeBytes(300_000)
			if err := w.store.AppendLog(nil, newEntries(3, 3, 1, 1_000_000), true); !disk.IsFullError(err) {
				t.Fatalf("error = %v, expected a full disk", err)
			}
			log, err := recoverLog(backend, copyDirectory(t, w.files.GetPath(dataDirectoryName)))
			testsupport.RequireNoError(t, err)
			closeStore(t, w.store)
			requireEntries(t, log.Entries, entries)
		}
	})
}
