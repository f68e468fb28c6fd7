package disk_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestKnownIssueRenumberedInodesLookLikeACopy(t *testing.T) {
	var inodeOffset uint64
	defer disk.ReplaceInodeReader(func(path string) (uint64, error) {
		var status syscall.Stat_t
		err := os.NewSyscallError("stat", syscall.Stat(path, &status))
		return status.Ino + inodeOffset, err
	})()
	backend, directory := backends[0], t.TempDir()
	extendLog(t, backend, directory, true)
	if readIsCopy(t, backend, directory) {
		t.Fatal("IsCopy is true with unchanged inodes")
	}
	inodeOffset = 1 << 32 // The file system is mounted again.
	testsupport.ExpectFailure(t, "copy-detection", readIsCopy(t, backend, directory),
		"IsCopy is true for the original files")
}
