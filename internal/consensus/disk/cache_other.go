//go:build !linux

package disk

import "os"

// DropCachedPages does nothing on this system.
func DropCachedPages(*os.File, int64, int64) {}

// ReleaseMappedPages does nothing on this system.
func ReleaseMappedPages(uintptr, uintptr) {}

// PunchHole does nothing on this system.
func PunchHole(*os.File, int64, int64) {}

// allocateBlocks does nothing on this system.
func allocateBlocks(*os.File, int64) {}
