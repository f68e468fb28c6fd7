//go:build race

package gcpace

// UseHugePages does nothing with the race detector, which would initialize its own memory for the whole range.
func UseHugePages(uint64) {}
