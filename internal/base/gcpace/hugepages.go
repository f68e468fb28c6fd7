//go:build !race

package gcpace

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// UseHugePages asks the kernel to back the next maxBytes of heap with huge pages, which
// saves page faults and TLB misses on a large heap. It takes no memory by itself: the
// runtime keeps the address range of a freed allocation, and reuses it first.
func UseHugePages(maxBytes uint64) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	// A mapping near the size of the machine's memory would be refused, which is fatal.
	//nolint:unconvert // Totalram is narrower on 32-bit systems.
	byteCount := min(maxBytes, uint64(system.Totalram)*uint64(system.Unit)/8)
	// The allocation would start a collection of its own, on every thread.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	adviseHugePages(int(byteCount))
	debug.FreeOSMemory()
}

// adviseHugePages allocates through a Builder because make may clear, and so touch, every page.
func adviseHugePages(byteCount int) {
	var builder strings.Builder
	builder.Grow(byteCount)
	builder.WriteByte(0)
	// A kernel without transparent huge pages refuses the advice, which changes nothing.
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(builder.String()), byteCount), unix.MADV_HUGEPAGE)
}
