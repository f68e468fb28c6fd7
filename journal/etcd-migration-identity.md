# An identity for the clusters of a migration from etcd

## Problem

An epoch names its primary only as "source" or "target", and a source without an epoch was the primary. So a process
trusted whatever answered at an address. Testers showed an emptied source that granted a held lock again, gateways that
moved every client to a rehearsal's target, and leftover gateways and bridges that took the wrong side in the next
migration. A gateway that starts has only its plan and the clusters, so one of them must name the other.

## Options

Only the last was built. The others fail on a case that can be named.

| Option | Fails because |
|---|---|
| etcd's cluster id in the plan | It is a hash of the peer addresses and the token, so an emptied cluster keeps it. |
| Wait for the target's answer | The target does not run before the seed. |
| The keyspace id | It outlasts a migration, so it does not stop the previous one's processes. |
| A name that the operator chooses | A copied plan has the same name. |
| A field in `Epoch` | v0.3.0 refuses a value of another size, which would end a running migration at the upgrade. |
| A lease as the identity, which no delete removes | No transaction can compare it, and clients see it. |
| One key whose value is the id and the previous id | The fence would need the exact value, which `init` changes under running gateways. |
| **One key for each id** | |

## Decision

`cutover init` puts `identity/ID` on the source, and the operator copies the id into the plan. The snapshot carries the
key to the standby. `Site.ReadState` shows no reserved key of a cluster that lacks it, so no role can forget the check.

- The attach deletes every other id, and marks its own as claimed. So the previous migration's gateways serve until
  the next seed, and not after it. The seed is refused while a planned gateway reports another id.
- A transparent epoch is not unique, so the fence of a write then compares the identity too. That uses the operation
  which anchors need in the other modes, so the limit of 126 stays. A read gets the key in the same range as the epoch.
- A claimed id can begin a migration only on the primary of a cancelled one. Each id stores the cluster id on which it
  was made, and each `init` makes a new one, so a rehearsal on a copy [gets its own](bugs/bug-rehearsal-shares-migration-id.md).
- A plan without an id accepts any cluster without a claimed id. That lets a migration that v0.3.0 has seeded finish.
- A starting gateway follows a sync epoch only once the other cluster's cursor is in that link. It could release nothing
  earlier, and a former primary keeps its sync epoch for good.

I first meant to let a plan without an id serve a source without an epoch, as v0.3.0 does. But that is the very case of
the emptied source, and an operator who skipped `init` would have had all clients on such gateways before any refusal.

## Cost

- One command, one line in the plan, one revision, and a second reserved key.
- Gateways of v0.3.0 in front of an unseeded source need `init` before their upgrade.
- A starting gateway waits for the first read of both clusters: 0.3 s if one refuses connections, and up to 3 s if its
  packets are dropped.
- After a cancel, a new id makes the earlier standby foreign. A source that was seeded again needs one.
- Processes of v0.3.0 ignore the key, and two plans without an id still cannot be told apart.
