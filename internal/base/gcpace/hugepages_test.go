//go:build !race

package gcpace

import (
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

var garbage strings.Builder

func TestUseHugePagesTakesNoMemoryOnUsedAddresses(t *testing.T) {
	// Unlike make, Grow never clears the range, which would touch it if it starts on used addresses.
	garbage.Grow(1200 << 20)
	garbage.Reset()
	runtime.GC()
	UseHugePages(1 << 30)
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	if usage.Maxrss > 400<<10 {
		t.Fatalf("peak resident memory is %d KiB; the advised range was touched", usage.Maxrss)
	}
}
