# A delete of a million keys delays writes by over 2 s (open)

**Found in** the measurements of [large revisions](../large-revisions.md#the-apply-itself).

**Symptom.** In one run in sync mode on a busy machine, the revocation of a lease with 1,000,000 keys took 3.0 s, and the longest other write 1.6 s.

**Cause.** The delete is one revision, whose apply takes about 1.2 µs a key. In sync mode, writes wait for the applies of both clusters.

**Tried.** The mirror carries the request instead of its events, and a node reports the progress of a long apply. That ended the forced rollbacks, but not the wait.

**Rejected.** A faster delete only moves the threshold. With a delete in slices, the entries in between would have to see the revision either whole or not at all.

**Test.** None limits the wait, which depends on the machine. `go test ./internal/mvcc -run '^$' -bench BulkDelete` measures one apply.
