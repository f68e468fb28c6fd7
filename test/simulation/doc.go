// Package simulation tests a whole migration deterministically, from a seed.
//
// It runs the production state machines (state.Machine, state.View, lease.Ticker
// and the orchestrator's core) on a virtual clock. Raft is modelled as one committed
// log per cluster. The drivers in packages store and bridge are concurrent, so the
// simulation has single-threaded equivalents, which must follow changes to them.
//
// One seed is a migration of about 20 simulated seconds, in which an operator takes steps at random. Messages are lost,
// duplicated, delayed and reordered. Processes crash, the link is cut, and whole groups are stopped, wiped, reverted or
// restored. Some seeds stay at feature version 3 for a while, use gateways, or batch relayed writes. Disks, the watch
// hub and the client library are not run.
//
// These properties are checked at every step:
//
//   - Each epoch has one configuration, and only its primary makes changes.
//   - Nothing visible is discarded or renumbered, and a linearizable read includes all that was visible before it.
//   - A write takes effect at most once, never after a reported failure, and never past its group's fence.
//   - No lease ends within the TTL of an acknowledged renewal, and a lock has one holder, also across a loss of writes.
//   - Replicas agree, also after a restart from a checkpoint.
//
// After the faults end, writes must resume without the operator, dead leases must expire, and the migration must
// finish. Some seeds may destroy the only copy of a write. There no revision may be reused, no seed may erase a visible
// change, and the overrides that the status names must end every alert.
package simulation
