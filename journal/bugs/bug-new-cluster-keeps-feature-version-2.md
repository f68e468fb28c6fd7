# A new keyspace started at feature version 2 (partly fixed)

**Found by** a model tester of the clients, on real processes.

**Symptom.** With one node down at `init`, or not yet connected, grants had [no identity](bug-lease-id-reuse.md). A revoked lease stayed valid beside a later one with its id and TTL.

**Cause.** `init` raised the version only if the node that executed it knew every member's build.

**Fix.** That node first waits until all members are connected. Their last announced versions were rejected as proof: a node may return with an older build.

**Cost.** `init` times out while a node is down. The cluster needed all of them to form anyway.

**Still open.** A lease that is granted at version 2, as before an upgrade has finished or between the two log entries of `init`, has no identity. Older builds could not store one.

**Tests.** `TestInitWaitsForEveryNode` in `internal/store`. `TestReplacedLeaseEndsAtFeatureVersion2` in `client` is expected to fail.

**Superseded for leases.** No cluster serves below feature version 3, so every grant of a chosen id has a grant id. `TestHolderDoesNotAdoptALaterLeaseWithItsID`
no longer waits for that version, and replaces the expected failure. The library's comparison of TTLs is gone.
