// Package extreme tests that the largest legal requests, and clients that never read, cannot stop a
// migration. Its tests run real processes and need the build tag faults.
//
// No process may exit or pass 4 GiB of resident memory, no recovery may start, and no ordinary client's call may fail.
package extreme
