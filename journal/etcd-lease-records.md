# Telling an ended lease from a direct client's

## Problem

The [cleanup](bugs/bug-late-grant-revives-lease.md) after a promote must end every lease that has lost its anchor. A lease
without keys that a client had granted on a member looked the same, so it was revoked, or blocked the retire while it was
renewed. Also, a standby keeps an ended lease for one TTL and cannot replace it. A chosen id that was granted again with
a shorter TTL therefore had the old one after a handover.

## Options

Only the last was built.

| Evidence that a lease has had an anchor | Against it |
|---|---|
| List the unanchored leases after each handover | It needs an election for each, and includes the direct leases from before. |
| A permanent key for every lease | 100 grants a second make 8.6 million keys a day. |
| Such keys, deleted once the lease is gone on both clusters | A late grant can return it, so each deletion needs an election first. |
| Incomplete evidence, and ask the operator about the rest | A grant that a handover interrupts would block ordinary retires for its TTL. |
| **Gateways choose ids with a tag. Any other id gets a permanent key** | Keys accumulate only for the leases from before the seed, and for each id that a client chooses. |

The tag is in the 15 bits where etcd's own ids have a member's. So one member in 32,768, and one of v2's ids in as many,
gets the old behaviour. Negative ids would be exact, but some releases lose them at a restart (recalled, not tested).
A gateway counts the other 48 bits from a random start. For 100 processes with a million grants each, two ranges overlap
with a probability of 4 in 100,000, which is below that of two of three members sharing etcd's prefix.

## A reused id

The key holds the TTL that was last requested. Only for a shorter one does the gateway wait for the standby to catch up,
and refuse the id while that cluster still has a longer lease. So the usual client, with one id and one TTL, needs no
standby. The first version waited for an absent standby without a bound; the id is now refused after 1 s.
Replacing the standby's lease was rejected: a revocation has no guard, and a copy would end the new lease.

**Not closed:** a grant that is delayed for over a TTL can recreate the earlier lease between that check and the replay.
The simulation's delays of up to 8 s did so at 8 changes of the primary in 720 seeds. The lease then only lasts too long.

## A grant on a full v2 target

v2 [executes a bridge's grant at most once](etcd-to-v2.md#late-grants-and-revocations), so one that it refused for lack
of space stalled the mirror for good. A replay that fails with `lease not found` proves that its guard held and that
those request ids are spent. The bridge then takes the ids of the next attempt, unless the node is still full. All
bridges count alike, and the cursor passes only once the new ids have been executed, so no copy stays in doubt. After
100 attempts the link is closed.
