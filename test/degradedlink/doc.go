// Package degradedlink measures the waits of clients while one node's link is slow, loses packets or has a wrong MTU.
// Its tests run each node in a network namespace, so they need root, iproute2 and the build tag faults; see docs/testing.md.
package degradedlink
