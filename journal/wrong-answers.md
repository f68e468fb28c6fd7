# What became of the wrong answers of v0.2.0

## Problem

v0.2.0 listed 47 known issues. 27 could lose data, give a wrong answer or lose a live lease, and its manual admitted eight more. Fixing them one by one had stopped converging:
the last three batches of fixes each found about as many new ones. Most had one of two causes. A restore looked like a restart, and `retire` guessed about stock clients.

## Decision

Remove both causes, and state what no protocol can know as [assumptions](../docs/guarantees.md#assumptions) A1 to A5.
Keeping every write on the source until the retire would have removed the detach and its loss, at the price of an outage whenever the source loses its quorum. It was not built.

A test marked * exercises a new command or API, so it could not be run on v0.2.0. Most others were seen to fail before their fix; the rest record specified behaviour, or are backed by a mutation.

| Trigger in v0.2.0 | Now | Test or record |
|---|---|---|
| A source is restored from before its migration | Copies are detected, and `restore` asks the other cluster. A1 for a volume snapshot. | TestBackupFromBeforeMigrationMakesNoSecondPrimary* |
| An override behind a partition, with or without the orchestrator | Needs `--destroyed`; A2 | TestOverrideBesideAnUnreachablePrimaryNeedsTheStatement, TestOverrideBesideAPartitionedPrimaryIsRefused |
| Several old disks; a node misses a restore | Fixed | TestWriteSurvivesWhileOneDiskHoldsIt |
| A detached target is destroyed | A1 | [destroyed-statement.md](destroyed-statement.md) |
| A backup holds uncommitted writes | Fixed; A1 for a volume snapshot | TestBackupWaitsForRelease*, TestUncommittedWritesOfDirectoryGetNewRevisions*, TestSeedKeepsWritesThatAnOutdatedBackupLacks |
| A restore with a clock set back; one clock a year ahead | Refused; the median clock; A3 | TestUnsafeRestoreIsRefused*, TestOneWrongClockMovesNoRestart |
| A restore or takeover loses a lock's key | Leases are revoked and locks delayed; A1 for a volume snapshot | TestDeclaredLossesKeepTheOtherPromises, TestLossyTakeoverEndsEveryLeaseAndDelaysLocks |
| A restored primary serves while its standby is down | Fixed | TestRestoredPrimaryWaitsWhileItsStandbyIsDown |
| A lease id is reused at feature version 2 | No cluster serves at that version | TestRestartUpgradesOutdatedClustersInEitherOrder*, TestHolderDoesNotAdoptALaterLeaseWithItsID |
| `Campaign` deletes a stock candidate's key | Fixed | TestUnknownOutcomeSparesAStockCandidateWithTheSameLeaseAndValue |
| A client meets another keyspace; `init` after a wipe | Fixed with a pin; A2 without | TestPinnedClientUsesOnlyItsKeyspace*, [keyspace-pin.md](keyspace-pin.md) |
| A stock client repeats a write, resumes early, or stays with a silent server (four issues) | A4: etcd shows each | TestClientLimitsAreTheSameAsWithEtcd, [stock-client-limits.md](stock-client-limits.md) |
| `Client.Revoke` of a reused id | Specified | TestRevokeByIDEndsTheSameClientsLatestLease |
| Goroutines share an `Election` | Fixed for `Acquire`. **Open** for `Campaign` and `Resign`, whose documented order has the same calls. | TestFormerLeadershipSparesTheNextOfASharedElection*, [shared-election-holds.md](shared-election-holds.md) |
| A lost orchestrator log forgets a pause or a baseline | Fixed; A1 for a volume snapshot | TestLostLogPausesTheSite, TestRunDoesNotRetireWithoutItsBaseline |
| `retire` cuts off a stock or an offline library client; `keepaliveOnce` after it | Fixed while the old addresses are served | TestRetiredNodesServeClientsThatWereOffline, TestSourceOnlyNpmThroughMigration |
| An overload loses a lease | A5 | [bug-overload-loses-live-lease.md](bugs/bug-overload-loses-live-lease.md) |
| A TTL of 2 s, also behind a slow follower; npm `etcd3` in an outage | Fixed | TestShortestTTLIsTheSameForEveryLibrary, TestNpmKeepalivesAndCallsLeaveAServerWithAnOutage |
| A stock client's new keepalive stream waits behind its own calls | A5, and **open**: the fix lost more leases than the fault | [stock-call-shedding.md](stock-call-shedding.md#reverted) |
| The bridges lose the source | A5; narrowed by forwarding | [destroyed-statement.md](destroyed-statement.md) |
| Unrequested progress; a stale gateway watch | Fixed | TestEndOfAStreamSendsProgressOnlyToWatchesThatAskedForIt, TestGatewayWatchEndsAsCompactedWhenTheReserveIsFull |
| `kv lock` overlaps the next holder; a clock step ends locks | Fixed | TestLockCommandIsKilledBeforeItsLeaseCanExpire, TestWallClockStepEndsNoLease |

For the cases left to A1, A2 and A5, two runs look the same to every party. [assumption-attempts.md](assumption-attempts.md) has the variants that were built for them, and what each broke.

## What it cost

| Users gain | They pay |
|---|---|
| A write survives while one disk holds it | A power loss that destroys a machine needs one command. |
| No automatic step loses a write | A source that loses all its disks just before a rollback needs an override. |
| One lock holder across a restore | Every lease ends, and locks wait two minutes by default. |
| No unrequested response | An idle stock watch can end as compacted when its server stops. |

## How the new code was checked

Model testers who had written none of it read it and aimed faults at real processes. Their finds are in the `bugs/` entries; the worst were an override through a node of v0.2.0, which delayed no lock,
and requests that kept waiting in a node after it had begun to forward, which lost 5 of 8 leases. The simulation found two more, and a scenario the cost of shedding.
Another model read every replaced test, and restored four that had become weaker without need.
