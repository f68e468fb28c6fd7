// Package crashfs is a file system for tests that loses unsynced writes, fills up and fails syncs.
//
// It records the system calls of its own process on a real directory, so it covers
// libraries such as bbolt, and production code has no hook for it. A crash is a
// new directory, built from the recorded operations that survive. Code under test
// overwrites with pwrite(2): of write(2), only what extends a file is recorded.
//
// It needs Linux 5.19 for its seccomp filter, and no privileges. It models these faults:
//
//   - Power loss: a sync covers one file's contents and size, or one directory's entries. Any subset of the rest
//     survives, and writes tear at sectors. A rename is atomic, and operations on one name stay in order.
//   - Process crash: everything survives, and is as unsynced as before.
//   - Failed sync: its writes stay readable, and no later sync makes them durable.
//   - Full disk: a write that needs more blocks than are free fails with ENOSPC.
package crashfs
