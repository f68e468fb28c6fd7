# A wrong `--peers` or `--cluster` forked the keyspace or lost writes

**Found by** a model tester of the operator's tools. `f45320d` has both.

**Symptom.** One node restarted on its own directory with only itself in `--peers`. It served stale reads and acknowledged a put. Once the flag was corrected, its higher term
made every intact peer exit as if it had missed a restore. Separately, a whole cluster ran for 45 s under another `--cluster`. Each node replayed its log as that of a cluster
that is not the primary, refused the writes, and took a checkpoint of the result. An orchestrator also appended to a node's directory.

**Cause.** Only the handshake compared the cluster's name and members, and it finds nothing if there is no peer or all are equally wrong.

**Fix.** The identity record holds the cluster's name and its number of members, and `consensus.Open` refuses any other before it replays or joins.
The members' names are not recorded: a node with other names reaches no quorum, and renaming all of them for a restore on other machines is harmless.

**Cost.** A cluster can no longer be renamed or resized by restarting it on its directories. A directory of an earlier release records the flags with which this build
first joins a cluster, so a wrong flag at that start is not detected, and is then the only one accepted. In a rolling upgrade, only a node that lists no peer can join with one.

**Test.** `TestDirectoryIsRefusedUnderAnotherClusterNameOrSize` in `internal/consensus`.

## Directories without that record

They are now refused if their contents contradict the flags: an owner or a vote above the configured size, or a checkpoint whose primary and link do not name `--cluster`. Both checks precede the record.

The rest cannot be detected. The directory of the first member, after a vote for itself, has the same fields as that of a one-node cluster, which must open. A log without a checkpoint does not name its own cluster.

**Tests.** `consensus` TestDirectoryWithoutAGroupIsRefusedUnderTooFewPeers; `checkpoint` TestCheckpointIsRefusedUnderAnotherClusterName. TestKnownIssueFirstMembersDirectoryWithoutAGroupOpensAlone is an expected failure.
