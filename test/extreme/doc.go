// Package extreme tests that the largest legal requests, and clients that never read, cannot stop a
// migration. Its tests run real processes and need the build tag faults; see docs/testing.md.
package extreme
