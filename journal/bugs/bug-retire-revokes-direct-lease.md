# A cancel or retire between etcd clusters deleted the keys of a client that bypassed the gateways

**Found by** a model tester, by reading `EndUnanchoredLeases` and then running `etcdctl` against a real source. `28d556fd` has it.

**Symptom.** After the seed had begun, a client granted a lease of an hour directly on the primary, and put a key with it. `cutover cancel` succeeded, and the key was gone without a report.
With `etcdctl lock --ttl 5` instead, the cancel never ended. A client that still bypasses the gateways is a likely reason for a cancel.

**Cause.** Every lease without an anchor counted as one that had ended while the cluster was the standby. It was revoked if its TTL exceeded 60 s, and awaited otherwise.

**Fix.** A lease with a client's key is skipped. No ended lease has one: its end deleted them in one revision, and a gateway's put needs the anchor.

**What remains.** A direct client's lease without keys looks like an ended one. etcd cannot make a revocation conditional, so a direct put between the check and the revocation is still deleted.

**Test.** `TestRetireKeepsKeysOfUnanchoredLeases` in `test/etcdmirror`, with the tag `external`.
