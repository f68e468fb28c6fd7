# Who creates a keyspace, and which one a client believes

## Problem

A node that started with `--role primary` on an empty disk created a keyspace. A source whose five disks were lost after a promote
therefore came back as a second primary. New clients used it: 26 of 100 acknowledged writes never reached the real cluster, and a held
lock was granted again. With v0.1.0, wiping the source of a `dev up` topology and writing again printed `written at revision 2` for the
second time, and `preflight` was all `ok`.

## Creation

| Option | Result |
|---|---|
| Keep `--role`, and have a new primary ask the other cluster first | A node knows no plan, and after a retire there may be nobody to ask. Not built. |
| An `Init` command in the log, sent by an operator | Chosen. The flags of a process no longer decide its state, so the rule that peers must agree on a role went too. |

An operator's certificate could call only `GetStatus`. Allowing `Execute` would have let it change epochs past the audit log, so `Init` has a
wire method of its own. Between its start and its replay a node's state machine is empty, so it passes a read barrier before it
tells a client that the cluster is.

`--assume-empty` waits out the whole timeout. A target that is replaying its log looks empty, and a shortcut would have skipped it.

## Data of v0.1.0

A v0.1.0 primary logged nothing about its initial state.

| Option | Result |
|---|---|
| Infer it from the first unversioned command that only a primary logs | The first plan. By reading, the log is ambiguous: a primary logs a `BeginSeed` that it refuses and that an empty cluster would execute, an empty standby can log a refused `Attach`, and an unused primary logs nothing. |
| Read the `ROLE-primary` file, which we had wrongly believed not to exist | Exact, but a replaced node has no file and receives the log from index 1. |
| The file, passed on in the poll and stored with the instance id | Chosen. |

The file counts only beside an identity record of v0.1.0. That release wrote it before the node joined, so a directory that never
joined would otherwise turn a new cluster into a primary at its second start.

## Clients

A client pins the first keyspace that it sees. It used to start on whichever cluster answered first, so with two keyspaces the pin would be a race.

| Wait for the other cluster's first notice | Result |
|---|---|
| None | Fails to detect the conflict whenever one cluster is faster. |
| The first handshake's duration again, plus 5 ms | Failed `TestStartIsNotSlowedByTheOtherCluster`: over 30 ms with a silent host. It is also too short for a busy host that is up. |
| 5 ms for the TCP connection, and only then that duration plus 100 ms | Chosen. A refusal costs nothing, and a dead host 5 ms. A paused process, whose kernel still accepts, costs 100 ms. |

One node of each cluster is compared. If that node is down, the conflict is found later and logged, and the client keeps its first keyspace.

A source that is restored to before the migration has the right keyspace, and is a primary. A client that has seen a higher assignment epoch
for the other cluster never uses it. The first version also counted the epoch of a fenced write, and failed `TestFencedWriteDoesNotWaitForWatches`:
the fence can arrive before the notice that the source is linked. Only notices count now.
