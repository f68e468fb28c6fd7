# A seed copied lease checkpoints to a cluster that never clears them

**Found by** a model tester, with `contracts/lease-checkpoint-shortens-lease`.

**Symptom.** The source ran with lease checkpoints, and the target without. After the promote a renewal answered 325 s, and the lock had a second holder after 25 s.

**Cause.** The snapshot has each lease's `RemainingTTL`. etcd's `lessor.Renew` clears it only if checkpoints are enabled, and otherwise renews for that long.

**Fix.** `cutover snapshot` overwrites each with a zero of the same length, and computes the hash again. A proposed checkpoint of 0 has no reply, and 3.5 forgets it at a restart.

**Cost.** One more pass over the file, if it has a checkpoint. A standby that v0.3.0 has seeded from such a source needs a new seed.

**Tests.** `TestCheckpointsAreCleared`, and `TestSeedClearsLeaseCheckpoints` in `test/etcdmirror` (`external`).
