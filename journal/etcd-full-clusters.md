# Steps on a full cluster, in a migration from etcd

## Problem

Every step puts the epoch key, and a full cluster refuses every put. In sync mode all reads and renewals wait for the
standby, so a full primary that could not detach it served nothing. Model testers showed that
[three ways](bugs/bug-full-cluster-blocks-etcd-steps.md).

etcd refuses in two places. The member that gets a call compares its file with the quota, and the `NOSPACE` alarm fails
the entry. Without the alarm, an entry over the quota is applied, and then raises it.

## Options on etcd

| Option | Result |
|---|---|
| Gateways refuse puts below the quota, as first planned | Not built. No margin is enough: each gateway has up to 256 writes of 1.5 MiB in progress, etcd learns its size only at a commit, and deletes, expiries and direct writes grow the file too. Clients would also lose part of their quota. |
| Nest the put | 3.4.23 and 3.5.21 accept that, and 3.6.17 and 3.7.4 do not. |
| Detach by a delete, which always passes | Not built. It covers one step of many, and gateways of v0.3.0 would not follow it. |
| Force the rollback from a full target | Not built. It costs a seed, and does nothing for a detach. |
| Disarm the alarm through the API | The member still compares its file. |
| **One Raft proposal: disarm, the step, and arm again** | Built. It passes on 3.4.23, 3.5.21, 3.6.17 and 3.7.4, with files of over twice the quota. |

The entries of one proposal are adjacent, so no other write passes: in the test, four clients that put all the time
gained no revision. The proposal has no reply. A read of the alarms follows it through the log, and then a read of the
epoch. Replays are not sent that way, because a standby would then grow past its quota without bound.

Before 3.6 the end of the last `NOSPACE` alarm also ends the effect of a `CORRUPT` alarm, so a frozen cluster gets no such
proposal.

## On v2

The node that proposes a write names its limit. It names none for a migration's transaction that puts only reserved
keys, so no apply rule changes.

## Costs and limits

- The orchestrators need the peer addresses, and with TLS the plan's `peer_tls`, for a step on a full etcd. Without them
  such a step fails as before. The only other channel that a full etcd offers to a bridge is an alarm's member id or a
  role's name, and the bridges may be what has failed.
- A proposal that is delayed within its term can raise an alarm again that the operator has just disarmed.
- The puts that are no step still need space: the anchors of a seed, the tombstones of a retire, the revert of a
  misplaced replay, and the repair of deleted reserved keys.
- A source that fills between the check of a rollback and its seal takes over by force, which costs a seed.
