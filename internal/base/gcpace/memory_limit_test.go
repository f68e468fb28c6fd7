package gcpace

import (
	"runtime/debug"
	"runtime/metrics"
	"testing"
)

var lastAllocation []byte

func TestGarbageStaysWithinTheMemoryOfTheProcess(t *testing.T) {
	const memoryBytes = 256 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	// The runtime's own trigger is far away in a server too.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	debug.FreeOSMemory()
	LimitMemory(memoryBytes)
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	for range 2 * memoryBytes >> 20 {
		lastAllocation = make([]byte, 1<<20)
	}
	if metrics.Read(samples); samples[0].Value.Uint64() > memoryBytes {
		t.Fatalf("the heap has %d bytes, expected at most %d", samples[0].Value.Uint64(), memoryBytes)
	}
}
