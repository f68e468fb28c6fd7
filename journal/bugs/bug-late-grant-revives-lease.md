# A late grant brought back an ended lease after an etcd retire

**Found by** the simulation, which then dropped such grants instead of failing. Without that filter, seed 215 had two holders of a lock.

**Cause.** etcd cannot put a grant or a revocation into a transaction, so nothing guards them. During a migration an anchor decides whether a lease exists, and a late grant is invisible.
A retire removes the anchors. A bridge's proposal from any earlier time could then create a lease that had ended, and its paused holder renewed it.
A member without a leader holds a proposal for as long as that lasts, so no timeout bounds the delay. The retire's own revocations had the opposite fault: a late one ended a later lease with the same id.

## Options

| Option | Result |
|---|---|
| Stop the bridges first, or let each sign off | A proposal outlives its process, inside a socket or a member. A killed bridge never signs off. |
| Send each grant once, and observe it | One that is not observed must be sent again, and the first copy is then in doubt for ever. |
| Send from a member id, and remove that member | etcd checks the sender before it queues the proposal. It also needs a learner on the user's cluster. |
| etcd's 5 s read timeout on peer connections | The same gap, and it is a timer. |
| **Name the Raft term in the proposal, and raise the term at the retire** | Raft drops a message of an earlier term at the moment when it would append it. Built. |
| Raise the term with `MoveLeader` | Not built. It refuses proposals during the transfer, and is impossible with one member. |
| **Raise it with `MsgTimeoutNow` of the next term, sent to the leader itself** | It campaigns at once with the longest log, and stays the leader. Built. |

## Rules

- A bridge proposes in a term that one read has shown, once the *next* read still shows the link open. A member fills in its term after the read, so one read is not enough.
- After a change of the primary, the cleanup writes the current term into the epoch. A bridge that sees it starts the election. The director waits for a later term, and only then lists the leases without an anchor.
- It waits for those with a TTL of up to 60 s. The others get a tombstone, which now outlasts the lease. The bridges revoke them in a term that the epoch names, and that term must end too.
- Meanwhile a gateway reads the anchors before it renews. A model tester found that a client which ignored the end of its lease kept it alive, and so blocked the retire for ever.
- If the primary has never changed, no bridge has proposed to it. The cleanup then needs no election, and leaves the leases of direct clients alone.
- A gateway used to repeat a grant with a chosen id, and a revocation, after a timeout. Its client saw success with a copy in flight. It now gets the unknown outcome, as from etcd.
- A grant that spans the cleanup checks that its lease still exists. Before, it could return one that the retire had revoked.

A follower panics if it has to forward a proposal with a term. So a proposal goes only to a member that has led in that term or a later one, at the peer address that it advertises.
etcd 3.4 does not check a message's recipient, so `preflight` and the bridge refuse a plan whose `peers` are in another order. The transport over the public API has no term, and was removed.

With eight writers, the longest write of a retire with both elections took 25 to 76 ms, and none failed: one run for each of 3.4.23, 3.5.36 and 3.7.4, with one member and with three.

## What remains

- **A client's own failed grant with a chosen id** can arrive after a later lease with that id has ended. `TestDelayedGrantRevivesLeaseOnPlainEtcd` shows that on all three versions, without any of our processes.
  The simulation delivers those grants, and excuses only a lease that such a call has created on a primary without anchors: 35 times in 2,880 seeds.
- A restore must change the cluster's id, as the printed commands do. The terms of a restored cluster start again.
- A follower that has just installed a Raft snapshot reports its old term until it applies an entry (read, not tested). The director reads the term after a write, and from the leader if that answers.
- These two have since been [closed](../etcd-lease-records.md). A direct client's lease without keys on a cluster that has been the standby looks like an ended one. Recording the ended leases at each handover would tell them apart, but needs an election or an extra entry for each grant. Not built.
- A chosen id that is granted again with a shorter TTL keeps the old TTL on the standby. Replacing the lease takes a revocation, and a copy of that within the term would end the new one.

**Tests.** `TestRetireFencesDelayedProposals` captures real proposals and delivers them before and after the retire. The simulation holds one proposal in twenty until the anchors are gone.
With random delays alone, the mutation "term of delayed grants" needed most of the 720 seeds.
