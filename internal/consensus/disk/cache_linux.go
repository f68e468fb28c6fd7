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

// PunchHole returns the blocks of a range of file to the file system, if that supports it.
func PunchHole(file *os.File, offset, byteCount int64) {
	_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, byteCount)
}

// allocateBlocks extends file to byteCount allocated bytes, if the file system supports that and has the space.
func allocateBlocks(file *os.File, byteCount int64) {
	_ = unix.Fallocate(int(file.Fd()), 0, 0, byteCount)
}
