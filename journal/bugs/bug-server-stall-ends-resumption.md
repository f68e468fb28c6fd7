# A stall of the server ended a client's resumption

**Found by** two failures of `TestManyWatchesResumeDespiteACompaction` on a busy machine, each about 2 s slower than usual.

**Symptom.** A client that was resuming 300 watches had the later ones end as compacted.

**Cause.** A resumption ended after 1 s without a create. The client sends the next create only after the answer, so the server's own delay counted against it.

**Fix.** The second starts at the answer. Dropping the bound was rejected: an application's own later watch from a compacted revision must be refused, as by etcd.
A client that itself stalls for a second still gets the compacted error.

**Test.** That test now stalls the server for 1.5 s, and then failed without the fix.
