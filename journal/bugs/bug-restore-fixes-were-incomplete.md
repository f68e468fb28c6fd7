# Four gaps in the fixes of backups and overrides

**Found by** a model tester of those fixes, and the last by an existing test.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| After a retire the source's machines held another keyspace. Once the target was down, `backup` replaced the site's file with it. | A sole keyspace at the source's addresses won before the orchestrator was asked. | The record decides, unless it has the source as the standalone primary. | `TestBackupChoosesTheKeyspaceOfTheSite` |
| After any later epoch, an override with a longer `--longest-ttl` answered "already done". | Each epoch cleared the TTL that the delay had covered. | It stays until the next delay. The test had required the old rule. | `TestViewHasTheLongestTTLOfTheLeasesAndOfTheLockDelay` |
| 40,000 leased puts that waited for the lock delay held other puts for 9.9 s on 4 cores. | Since the delay covers every leased put, all of them were sent through the log each second. | A call sleeps for the remaining delay, at most a minute. | `TestWriteSleepsThroughALockDelayOfKnownLength` |
| `recover --without-orchestrator` answered "already done" on a primary that had never been overridden. | Being the standalone primary counted as the override's effect. | The cluster must have had a lock delay. | `TestRecoverWithoutOrchestratorLeavesTheMigration` |

**Cost.** A backup without a pin waits up to 2 s for an orchestrator that does not answer. With neither, nothing can tell a reused source from the site's.

The tester also noticed that a new test file had replaced three unrelated tests of the same name. They are back, in `restored_primary_test.go`.
