# Stalled target disks caused no rollback

**Found by** a model tester of the migration.

**Symptom.** After a promote, every `fsync` of the target hung. With client timeouts of 2 s no write succeeded for 60 s, and `status` looked healthy. With 20 s the forced rollback came.

**Cause.** The only evidence was one write that had waited 3 s on one node, and a client's timeout ends that wait.

**Fix.** The age of the log writes that every quorum includes counts too, and `status` reports it as the reason for blocked writes. A hung apply loop has no log write,
so 3 s of writes that each wait 400 ms also count, if the target answers no `Confirm` in that time. Without that last condition, slow writes that change nothing would look the same.
On real processes a put now succeeds 3.2 s after the stall.

**Cost.** A target whose disks alone stall for 3 s is given up even if no client is waiting.

**Tests.** `TestStalledTargetDisksNeedNoWaitingClient`, `TestHungTargetIsRecoveredUnderShortClientTimeouts`; `TestPartialEvidenceCausesNoRecovery` for the opposite error.
