# Changing the members of a cluster

## Problem

A cluster kept the members that it was created with. Growing from three nodes to five took a migration. A node at a new address took a restart of every peer,
which with three nodes lost the quorum twice and made writes wait for 2.7 s.

Raft's own change of one voter assumes that disks forget nothing. Here [any disk may be old](node-recovery.md), and the commit index is not trusted after a restart.
So a node may return with a membership that is several changes behind, and the rule "vouchers intersect every quorum" needs to say of which membership.

## Options

Only the last was built; the reasons are arguments.

| Option | Why not |
|---|---|
| The library's `EntryConfChange`, applied from the log | Neither disk format nor the peer protocol has an entry type. Its safety rests on a stored commit index, and a node with an old disk polls the wrong peers. |
| Joint consensus | One step replaces a node, but every rule of recovery would count in two sets. |
| Stop the group, and start it again with new members | Each change would be a restart of a quorum, with an outage and a revision jump. |
| Move a member's address and keep its id | It cannot grow a cluster, and the voter is missing while the empty disk catches up. |
| The leader drives a stored goal | It survives the command, but needs a way to cancel. A repeatable command has no state. |
| **A committed record that any peer may pass on** | Chosen. |

## The protocol

1. A leader appends a record with all members once it has committed an entry of its term and no other record is pending. It changes at most one role.
2. A record takes effect when it is committed. From then on it is a fact, so a node adopts it from its log, a handshake, an envelope or a checkpoint transfer.
3. A stamp names the sender's record, and the envelope carries it if the receiver may lack it. Adopting one starts a new generation.
4. A node stores its record before its next vote, entry or checkpoint.

An answer counts only if it echoes the current generation. So by 3, all members of a quorum had the same record *v* when they answered. Record *v*+2 is committed by a quorum of *v*+1,
which intersects every quorum of *v*. After that *v* has no quorum, as long as no node's record goes back. That is why a removed node is harmless.

A restart can take a node's record back, so a poll recovers it together with the term and the floor. Both ends of a poll first adopt the newer record *v*.

- **Vouchers.** The node's earlier process may have answered under *v*-1, or under a *v*+1 that no voucher knows to be committed. A majority of the voters of *v* intersects the quorums of all three.
  It thereby shows that *v*+1 has had no quorum, so *v*+2 does not exist. Half of an even number, which sufficed before, does not: see `runHalfOfEvenVoters`.
  The first record of a group changes no voter, so an unchanged cluster keeps the released rule.
- **Every member.** A disk that holds an entry knows the record under which it was written, by 4. Learners are polled too, because one may know that it has become a voter.
- **Learners' logs are not in the floor.** A learner cannot lead, so an uncommitted entry that only it holds would block every voter for ever.
- **Reverted disks know no later member.** Only the flags can name one, so a name in `--peers` that the record lacks counts as a missing member.

Records are ordered by term and index, not by a counter. After a lost history two records could have one number, and the fresh term outranks the lost one.

Smaller decisions:

| Decision | Reason |
|---|---|
| Names and ids are never reused. | Old flags and old disks then cannot mistake one member for another. |
| A member leaves in two records. | In between it receives the log without counting, so it can answer the writes that it has taken from stock clients. |
| The command reads the peer address from the new node. | It cannot be mistyped, and the node is known to run. |
| Any node passes a change to the leader. | The edited plan no longer lists the node that is replaced, which may lead. |
| The command writes the topology. | The orchestrator may be stopped. A running one takes the voters from the status, so its older plan undoes nothing. |
| No change during a migration. | The orchestrator and the bridges count quorums among the plan's endpoints. |

## The model

`member_model_test.go` starts one to five voters and changes up to seven members, among the restarts with old and empty disks of the earlier model. Removed nodes keep running.
Seeds 0 to 49,999 pass, and add or remove 348,677 members. Checkpoints and reads are not in the model.

| Rule left out | First failing seed of 10,000 |
|---|---|
| store the record before a vote or an entry | 55 |
| wait for unknown names in the flags | 720 |
| a majority of vouchers | 2,443 |
| commit in the leader's term first | none, before the model checked that successive records differ in one role |
| send the record with stamps | none |

The first four have a scripted counterexample. Without the last, the log and the stored record still carry the membership in every history that the model tried; the argument above needs it.

Seed 17,329 ended with two empty disks among four voters. The released rule let them join, and then nobody could be elected. A changed cluster now needs a majority of intact disks, and says so.
The model had allowed that state because it overlooked a pending record in a backup.

Two other seeds failed for faults of the model. One proposed on a leader that had just stepped down. In the other both disks of a two-node cluster went back to before its first entry, and the new cluster reused a term.

**Wrong guesses.** That a node may judge a change by its own record: a voter that had not yet heard of its promotion refused the removal that followed, in the tests on real disks.
It now passes a read barrier first. That a site's first topology may omit its gateways: their library clients then moved to the nodes. Such a topology now says that it knows only nodes.
That a learner is current if it has what was committed two ticks ago: under load one with a slow disk never was. The bound is now one second, after it has passed a read barrier.
And that `seed` runs the preflight checks: the gate for an outdated plan was at first only there.

## Results

`cutover bench --plan` ran 75 s of load on a three-node cluster: 100,000 keys, 330 clients, 820 writes and 1,300 reads a second, watches, leases and locks. Behind gateways, 30 of the clients were stock ones.
Meanwhile the cluster grew to five, replaced a follower, the leader and a dead node, and shrank to three, so that no first node was left. Each command had one fault: a killed leader, an emptied learner,
a voter paused for 1.5 s, or a killed command. A migration of the result followed. All processes shared three cores with other tests, so the waits are indications; at most 1% of the machine's CPU was stolen.

| Cluster and path | Longest write in each run | Failed requests, lost leases, violations |
|---|---|---|
| v1, direct | 933 and 439 ms; 703 ms without faults, after the last change | 0 |
| v1, gateways | 643 ms | 0 |
| v2, direct | 627 and 439 ms | 0 |
| v2, gateways | 1,021 and 557 ms | 0 |

A new node caught up with 100,000 keys in about 4 s. Two more runs are invalid. In the first, no request failed, but the final scan knew only the removed nodes. In the other, a second experiment used the same ports.

On real disks with small checkpoints, 30 clusters each added nine members and removed most again, with a restart, an emptied disk, a partition or a restart of all nodes within 6 ms of four in five proposals. None lost a write.
An earlier version of that experiment stalled once, as designed: all nodes restarted while a learner had never been started. The command therefore adds only a node that answers.
