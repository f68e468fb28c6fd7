# The code against its libraries

## Problem

A fault test finds a wrong assumption about a library only if it produces the right timing, clock or device error.
A model that wrote none of the code therefore read it beside raft 3.7.0, bbolt 1.5.0, grpc-go 1.86.0, clientv3 3.7.4,
Go 1.26.8 and the Linux manual pages. The shorter comparison in [audit.md](audit.md) had missed the six mismatches below.
Each test in the first table failed before its fix.

## Mismatches

| Assumption | Where the library says otherwise | Verdict | Test |
|---|---|---|---|
| clientv3 never sends a write twice. | `unaryClientInterceptor` repeats any call that ends as `Canceled` or `DeadlineExceeded` while its context lasts. grpc-go's `operateHeaders` resets a stream at the server's deadline. | **Wrong answer.** With a client clock 0.1% slower, a write that timed out reached the store twice. It now times out 2% early, by at most 100 ms, with etcd's `request timed out`. | `TestWriteIsNotRepeatedWhenServerDeadlineExpiresFirst` |
| A context error from the store is the caller's own. | The same interceptor. | A mock's internal timeout gave 100 executions. No such path was found in the store or the gateway. It now gives `Unavailable`. | `TestWriteIsNotRepeatedAfterInternalContextError` |
| A sync at the next start makes the log's tail durable. | After a failed sync Linux does not write the pages again, and the next sync succeeds (PostgreSQL's "fsyncgate" thread). | **Could lose data.** A restarted node could acknowledge records that only the page cache held. They are now truncated when the sync fails. The test injects the error; no failing device was used. | `TestRecordsOfFailedSyncAreNotRecovered` |
| bbolt creates its file atomically. | README, "Caveats & Limitations"; `DB.init`. | A full disk at the first start left a "corrupt" directory, whose node never helps to create a cluster. The file is now created under another name. | `TestFailedCreationIsNotCorruption` |
| Renaming the data directory moves its data. | rename(2) renames a symbolic link itself. | After corruption the node continued on the link's file system, not its volume. The target is now renamed. | superseded: `TestCorruptContentsAreSetAsideInsideTheDirectory` |
| A synced and renamed key is durable. | fsync(2): the directory needs its own sync. | A power loss could keep a certificate without its key or authority. Each file is now followed by a directory sync. | `TestPowerLossLeavesTreeThatCanBeCompleted` |

The first was almost left as a documented limit, because a server cannot know the client's clock. It need not: it only has to
answer before its own timer. The cost is that such a write fails with `rpctypes.ErrTimeout` instead of `context.DeadlineExceeded`.
A server that is descheduled for the whole margin still loses that race, which matters only if the client's clock is also behind.

## Assumptions that hold

"Read" means that no test isolates the assumption.

| Assumption | Where it is stated | Verdict | Test |
|---|---|---|---|
| Storage messages are handled in order, and their responses follow the sync. | raft `Config.AsyncStorageWrites` | Holds, also for a message with nothing to write. `Advance` is never called. | `TestStallOfEveryDiskKeepsLeaderAndAcknowledgesNothing` |
| A commit index need not be written. | raft `MustSync`, `loadState` | Holds: membership is fixed, and a node restarts at its checkpoint. | `TestOneNodeRestartsFromCheckpointAndLog` |
| Only durable entries are applied, so no checkpoint is ahead of the log. | raft `applyUnstableEntries` | Holds. | `TestCheckpointRequired` |
| A snapshot is durable, after its term, before it is acknowledged. | raft `newStorageAppendMsg`, `handleSnapshot` | Holds. | `TestInterruptedSnapshotInstallation` |
| Raft needs a snapshot's data only if it is past the commit index. | raft `restore` | Holds. | `TestLaggingFollowerFetchesOneCheckpointUnderLoad` |
| A read index waits for a commit in the leader's term. | raft `stepLeader` | Not with one voter, which `canReadIndex` handles. | `TestDeposedLeaderServesNoStaleRead` |
| A new term discards pending reads. | raft `reset` | `pendingReadIndexMessages` survives, but its round numbers match no later round. | read |
| A local configuration change commits nothing. | raft `switchToConfig` calls `maybeCommit` | Holds: with the placeholder, each intermediate quorum contains a real one. | `TestModel` |
| A heartbeat's commit index is within the follower's log. | raft `sendHeartbeat`, `handleHeartbeat` | Holds, because that of an earlier generation is removed. | `TestFollowerWithEmptyDiskCausesNoElection` |
| Raft copies a proposal and keeps a received entry; the storage may change concurrently. | raft `appendEntry`, `MemoryStorage` | Holds: each frame owns its memory, and the storage locks. | read |
| bbolt's slices end with their transaction; a stored value must last until then. | `Bucket.Get`, `Bucket.Put` | Holds: reads copy. | read |
| Each commit is synced, with its free list. | `Options`, `Tx.writeMeta` | Holds: no `NoSync` option is set. | `TestKilledProcessLosesNothingSynced` |
| A segment's header precedes its name, chunks precede their root, and each rename is synced. | fsync(2), rename(2) | Holds. `fallocate` is not used. | read; `TestCrashBetweenStepsOfReset` |
| A graceful GOAWAY fails no call, and only unprocessed streams are sent again. | grpc-go `outgoingGoAwayHandler`, `Server.stop` | Holds. | `TestShutdownFailsNoCall` |
| The direct HTTP/2 path follows both windows, padding, `CONTINUATION`, `SETTINGS` and `PING`. | compared with the protocol as the reviewer knows it; the RFC was not opened | Holds. It takes any GOAWAY for a failure, which costs a reconnection. | `TestMessageSpansPaddedFrames`, `TestStockGRPCClient` |
| clientv3 resumes after the last event or progress response, and reopens a stream after `Unavailable`. | `serveSubstream`, `isHaltErr` | Holds, on nodes and gateways. | `TestProgressNeverMovesResumePoint`, `TestWatchSurvivesNodeThatStopsServing` |
| clientv3 has one fragment buffer for each stream. | `watchGRPCStream.run` | Holds: fragments are adjacent. | `TestFragmentsSplitOneRevision` |
| clientv3 repeats unanswered keepalives on its next stream. | `sendKeepAliveLoop` | Holds, after 500 ms. | `TestDrainMovesStreamsAndServesClientsWithoutAGateway` |
| `VerifyConnection` always sees a certificate, and the key is still proven. | crypto/tls `processCertsFromClient`, `readClientCertificate` | Holds; resumption is off. | `TestListenerRefusesUnauthenticatedClients` |
| Collected TLS records keep their order, also with a key update. | crypto/tls `handleKeyUpdate` | Holds: both writers hold the same lock. | `TestTryWriteKeepsOrderThroughFullSocket` |

## Left as they are

| Behavior | Where it is stated | Why | Test |
|---|---|---|---|
| A gRPC proxy with a shorter timeout can make clientv3 repeat a write. | `unaryClientInterceptor` | The copy has no identity, as with etcd. It is documented. | read |
| A watch from revision 0 whose connection breaks before any response resumes one revision early. | `serveSubstream` | It is the same with etcd, and documented. A drain sends a progress response first. | read |
| clientv3 repeats `LeaseGrant` and `LeaseRevoke`. | `retry.go` | An extra lease expires; a second revocation reports that the lease is gone. | read |
| A damaged meta page silently undoes bbolt's last commit. | `DB.mmap` | The node has an old disk or a gap before its log, and recovers from either. | [fixed later](bugs/bug-damaged-log-counts-as-intact.md): `TestDamagedMetaPageIsCorruption` |
| After a failed sync of its meta page, bbolt reuses pages that the durable one names. | `Tx.rollback` | A crash then can damage chunks, which their checksums expose. | read |
| bbolt can be corrupted by ext4's fast commit before Linux 5.10.94 and 5.15.27. | README, "Known Issues" | The same checksums. | read |
| An append rewrites the sector that holds the end of the previous record. | nowhere; it depends on the device | A device that damages those bytes at a power loss leaves an old or corrupt disk. | read |
| `fdatasync` can fail with `EINTR`, and is not repeated. | fsync(2) | The node exits as after any failed sync, and has acknowledged nothing unsynced. | read |
