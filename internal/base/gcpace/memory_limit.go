package gcpace

import "runtime/debug"

// LimitMemory makes the runtime collect and return memory before the process takes 7/8 of memoryBytes, because Run
// allows garbage without regard to that. It keeps a lower GOMEMLIMIT, and does nothing if memoryBytes is 0.
func LimitMemory(memoryBytes int64) {
	if memoryBytes > 0 {
		debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), memoryBytes-memoryBytes/8))
	}
}
