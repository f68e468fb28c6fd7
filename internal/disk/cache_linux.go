package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// DropCachedPages frees the page cache of a synced range of file. A byteCount of 0 extends to its end.
func DropCachedPages(file *os.File, offset, byteCount int64) {
	// After a failure the pages stay cached, which is harmless.
	_ = unix.Fadvise(int(file.Fd()), offset, byteCount, unix.FADV_DONTNEED)
}

// ReleaseMappedPages removes byteCount bytes at address from the resident set; an access maps them again.
// The range must be inside a shared mapping of a file, because anonymous memory would be zeroed.
func ReleaseMappedPages(address, byteCount uintptr) {
	// After a failure the pages stay resident, which is harmless.
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, byteCount, unix.MADV_DONTNEED)
}
