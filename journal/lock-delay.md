# Locks after a lost history

## Problem

A restore or an override continues from a copy that lacks acknowledged writes. Three reproductions on v0.2.0 each gave a lock two holders:

| The lost history had | The copy shows | Second holder |
|---|---|---|
| granted a lock | the lock free, and the holder's lease alive | The next contender. A stock holder never notices, because its renewals succeed. |
| released a lock and granted it to a waiter | the older key, with its lease alive | The older key's owner, with a lower token. |
| renewed a lease | the lease with its old deadline | The next contender, while the holder's last confirmed renewal is still valid. |

No server can list the holders of a history that it has lost.

## Options

| Option | Verdict |
|---|---|
| The library checks its key after it reconnects (v0.2.0) | Covers neither stock clients nor a holder that is cut off. Kept as a second line, for a reverted volume that nothing detects. |
| Revoke every lease | Every connected holder learns of it within a third of its TTL, and a cut-off one within its TTL. Until then the lock is free. Needed, but not enough. |
| Revoke, and refuse all writes for a TTL | Safe, but a restore would then take minutes for service discovery and configuration too. |
| Revoke, and refuse all puts with a lease | Service registrations stay away for the whole delay. |
| Revoke, and refuse only *transactions* that put a key with a lease | Built. The locks and elections of clientv3, npm `etcd3`, python-etcd3 and our library all acquire with one. A lock made of a plain put and a later read is not covered. |
| Hold those transactions instead of refusing them | Each would keep a credit and its memory for two minutes, and its client's other writes would wait behind it. |

The delay is twice the longest TTL, because npm `etcd3` gives a lease up only then. The operator states that TTL, since the lost history may have had any.
It runs on the replicated lease clock, so it survives elections, restarts, a seed and a promote, and never ends early. That clock used to stop without leases; it now also ticks during a delay.

The refusal is a recorded reply. A first version of the design answered at the node, without the log: a late copy of the same request could then have taken the lock after its client had been told "no effect".

## A whole TTL after every jump

A jump marks every point at which a history may have been lost, also where nobody can tell that it was: a reverted volume looks like a power loss.
Restarting all TTLs there closes the third row without any statement by the operator. A dead lease then lasts up to one TTL longer after a restart of a quorum or a forced rollback.

| Leases, each with one key | Restart of all TTLs | The same, and their revocation |
|---|---|---|
| 60,000 | 12, 13, 15 ms | 112, 112, 142 ms |
| 300,000 | 105, 108, 156 ms | 881, 890, 977 ms |

Three runs in the state machine alone, on three cores of a busy machine with 0.7% stolen. Writes wait that long, once.
A constant-time form would store the clock of the last jump, and take the later of each deadline and that reading plus the TTL. It was not built:
it splits a lease's deadline between the digest and the index, and a forced rollback takes about a second anyway.

**A wrong guess:** that the change was local to the lease table. Deadlines are part of the digest, and the description of a restarted copy relied on a jump keeping it.
The simulation found a healthy copy quarantined (seed 422). A restart now stores the digest from before its jump.

## The takeover raises the feature version

A site whose other cluster is dead cannot finish a rolling upgrade, and that is just when an override is needed. At feature version 3 the new field
would have been ignored without a word. So the takeover's log entry also carries the upgrade. A node of v0.2.0 refuses such an entry and exits, which costs a restart but no lock.

## Plain puts and waiting candidates

The first design left a lock of a plain put and a later read uncovered, for the sake of service registrations. From
feature version 5 the delay refuses every put with a lease. A server cannot tell the two apart: both put a leased key
and may then list its prefix.

| `--longest-ttl 15s`, three real nodes, one run each | Second holder after the first | A leased put waits |
|---|---|---|
| Only transactions are refused | 4.3 s, within the first one's TTL | 0.01 s |
| Every leased put is refused | 32.4 s | 29.1 s |

We chose the outage over the second holder. To keep it short, state the true `--longest-ttl`, and grant no lease that is
much longer than the others.

A waiter of clientv3 looks for an older key with one range: the last by create revision, below its own. No contender can
join during the delay, so whoever sends that range has lost its key, and gets the compacted error. Holding the read
until the delay ends would only postpone the false victory. Ending connections does nothing, because clientv3 repeats
reads and resumes watches. A waiter that is away for the whole delay has outlived its lease, as on etcd.

## Changing the delay

| Option for a corrected, longer TTL | Verdict |
|---|---|
| A command that extends the delay | It needs a new apply rule, which a site with a dead cluster may not reach, and leaves a lock that was granted too early. |
| Infer the covered TTL from the time of the last revision bump | A clock step would make it too long. |
| Repeat the takeover if the TTL exceeds the recorded one | Built. It works at version 4, and revokes those locks. |

Nothing shortens a delay. A lease without keys in this copy may hold a lock in the lost history, and its holder may
trust it for the whole TTL.
