// Package history records what clients sent and received, and checks the record
// against promises P1 to P7 and a scenario's limits. It shares no code with the store.
//
// A history is a directory with one Manifest and one record file per Writer. Each
// generator process has a Writer, and so has the harness, for its scans.
//
// The generator must follow these rules:
//
//  1. Record every request of every client, preload and renewals included: call
//     Writer.Invoke before the client library gets it, and Writer.Return after the
//     library returns. Retries inside the library are not recorded; a request that the
//     generator itself repeats is a new Invoke. Compactions are not recorded.
//  2. Put the OperationID that Invoke returned in each value of that write. Verify each
//     received value against its ID, and record CorruptValue if the bytes differ.
//  3. Run one observer per site: an ordinary client without a group, never crashed or
//     paused, with a ScopeKeyspace watch on every keyspace. It needs no initial read.
//     Open it before the first lease is granted, reopen it after a compacted error,
//     and end it with WatchDrained at the revision of the final scans. It is what shows
//     lease expiries and writes of unknown outcome; without it the check is still sound,
//     but weaker (see Result.UnresolvedRevisionCount).
//  4. At the end: stop the arrivals, wait up to DrainTimeout for outstanding requests,
//     read the current revision, drain the watches to it and scan the clusters. Keep
//     renewing leases until StopClient.
//
// # Files
//
// manifest.json ends with a CRC-32C of its other fields. Each shard-NNNN.history has varint records in blocks, each
// with the CRC-32C of all records so far; shard 0 is the harness. Keys are stored as numbers, and values as the ID of
// their write. Version 1, which lacks those two checksums, is still read. A missing or damaged file is an error, not a
// verdict.
//
// # Revisions without a write
//
// A revision that no acknowledged write claims must be exactly one write of unknown outcome, or exactly the keys of one
// lease. There are two exceptions.
//
//   - A gap: clients saw two revisions at least 65,536 apart and none between them, and the later one, read as a time,
//     is within a day of the load. It needs a fault that ended at most 60 s earlier, or a rollback step after one. The
//     model carries every key across the gap, so no rule is relaxed.
//   - A reserved revision of unmodified etcd, which the manifest lists, if no client saw a change in it.
//
// # What the checker cannot see
//
//   - If the observer gets a compacted error, keys that the unresolved revisions may have changed may from then on be
//     absent, or have any version, create revision and comparison result. A returned value must still be the latest
//     known one.
//   - Two times from different processes are ordered only if they differ by more than 50 µs plus the clock error.
//     Staleness and expiry delay are reduced by the same amount.
//   - The last events of a watch whose client crashed are checked only against the staleness limit.
//
// # Figures
//
// Requests before or after the load, initial reads of watches, and the harness's own client are checked against the
// invariants but not the limits. A request that overlaps its group's overload, or the 5 s after it, is left out of the
// latencies, the counts and RuleFailedRead. Percentiles are rounded up by at most 0.1%, and those of the timeline by
// 1%, but limits are judged by exact counts. The expiry delay runs from the last renewal that may have taken effect,
// plus the TTL, to the last time at which the lease certainly had a key; a revision bump restarts the TTL.
package history
