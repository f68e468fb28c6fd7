# Calls that an etcd gateway holds

## Problem

A gateway has 16 write slots while etcd answers nothing. Two kinds of call kept them for a minute:
[revocations in a drain](bugs/bug-drain-blocks-writes.md) that nobody ended, and
[writes to a former primary](bugs/bug-stalled-writes-block-gateway.md).

## The drain

| Option | Result |
|---|---|
| Fence a revocation, so that no drain is needed | Not possible in one revision: a transaction cannot name the keys of a lease, or compare that set. |
| The first revocation ends the drain | Not built. No handover would finish under load. |
| The director ends it after an error | Not built. It does nothing once the orchestrators have stopped. |
| A gateway ends it after it has held a call for 1.5 s | The first version. The script failed: a drain that was long abandoned still held the first call. |
| **A gateway that holds a call ends a drain that is 1.5 s old** | Built. |

The first analysis rejected this as a timer. But only availability depends on it: the gateway's step and the seal both
compare the epoch, so one of them fails. And nothing but time tells a stopped orchestrator from a slow one.

A handover whose drain takes over 1.5 s, while clients revoke, now drains again. If that takes a promote past 3 s, the
orchestrator undoes it.

## The slots

| Option | Result |
|---|---|
| A slot for each attempt, as first planned | Not built. A call that has had an effect could then be refused as if it had none. |
| A slot only for the call to etcd | Not built. In sync mode the wait for the standby is what paces the writes. |
| **Slots of their own for revocations** | Built. etcd can have twice the backlog. |
| Cancel the old primary's calls at each new tenure | Not built. A handover would turn writes that are merely repeated into unknown outcomes. |
| **Cancel them 1 s after a new tenure has left sync mode** | Built. In the script a put succeeded 1.6 s after the forced rollback, instead of 41 s. |

A write to v2 is repeated on another node, which would stall again, so that retry is cancelled too. Only the script covers
that path.

## Large replies

A gateway received a range of any size before it reserved memory. gRPC refuses a reply by its header, and its error has
the size, so a read is now repeated once, with a reservation.

| Limit of the first attempt on etcd | Result |
|---|---|
| 32 KiB, as on a node | Not built. etcd would build most pages twice. |
| **16 MiB** | Built. The slots bound what is not reserved: 256 MiB with 16 slots, and 4 GiB in a burst after many fast reads. |

etcd builds a reply above 16 MiB twice, and one above 512 MiB now fails, as on a node. v2 gets the reserved limit, as from
an ordinary gateway, so a reply above 32 KiB takes at least two more round trips. A write's reply cannot be refused.
