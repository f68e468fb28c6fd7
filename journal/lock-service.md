# The Lock and Election services

## Problem

HTTP clients cannot run clientv3's lock recipe, and use etcd's services instead. They must keep one holder through a migration, a failed server and the lock delay.

## Options

| Option | Verdict |
|---|---|
| etcd's own `v3lock` and `v3election`, on an in-process clientv3 | The least code. Rejected after reading 3.7.4, for the two faults below. |
| Our own, on `kv.Service` | It would not work in front of stock etcd, and would repeat the handling of outages, groups and the lock delay. |
| Our own, as a client of the same server's KV and Watch services (kept) | About 300 lines. The JSON gateway needed that local client anyway. |

1. `Election.Campaign` waits for the older keys, and does not check its own afterwards. A candidate whose lease has ended is told that it leads, beside the next one.
   Ours decides from one transaction that shows its key and no older one. The watch only says when to ask again, so a compaction or a revision jump cannot make it wrong.
2. A cancelled `Mutex.Lock` deletes its key unconditionally. The client may have repeated the call with the same lease on another server, and hold the lock when that delete arrives.
   Ours deletes the key only while an older one exists. The cost is that a call cancelled at the instant of its success leaves the lock held, as a lost reply does.

**Considered:** rewriting the key in each call, and deleting it only at that revision. Two waiting calls with one lease break that: the first can succeed after the second has written.

**That cost cannot be removed.** A client can cancel while the successful reply is on its way. The server then sees the same messages as for a client that has got the reply and lost its connection, and that one holds the lock.
etcd 3.7's `Mutex.Lock` also keeps the key if its first transaction ends with an error, which is the case of `TestKnownIssueLockCancelledAtItsSuccessStaysHeld`. Ours differs only for a waiter whose predecessor leaves just before its removal.
That could be closed if each repeated call rewrote the key on success, and the key's creator deleted it only unchanged. But a server of v0.3.0 does not rewrite it, so an upgrade would trade this wait for a second holder. Not built.

## Tests

`TestCandidateWhoseLeaseEndsIsNotElected` and `TestCancelledLockDoesNotReleaseWhatItsRepetitionHolds` in `internal/wire/etcdapi`. Neither was run against etcd's implementation.
