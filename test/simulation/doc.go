// Package simulation tests a whole migration deterministically, from a seed.
//
// It runs the production state machines (state.Machine, state.View, lease.Ticker
// and the orchestrator's core) on a virtual clock. Raft is modelled as one committed
// log per cluster. The drivers in packages store and bridge are concurrent, so the
// simulation has single-threaded equivalents, which must follow changes to them.
// See docs/testing.md.
package simulation
