# Why each known loss or wrong answer is still open

One line for each row of the README's first table, in its order. "Proof" is an argument that two runs give the deciding process the same inputs, and need different decisions. "Attempt" means that a fix was built and run.

| Row | Status | Reason |
|---|---|---|
| The target loses every disk while detached | Attempt | [Without the detach](assumption-attempts.md#a-target-that-is-destroyed-while-the-source-is-detached-a1), no write completes while the source is away, in 10 of 10 seeds. |
| A primary is reverted without a witness | Proof | [The same disks and messages](witnesses.md#what-remains) as after a power loss. |
| A witness is overtaken by the verification | Partly fixed; proof | [A witness that is cut off](bugs/bug-standby-verifies-reverted-primary.md#bridges-after-all) looks like a dead one. Asking the reachable ones before a verification was not attempted. |
| An etcd primary restarts from older data | Partly fixed; proof | [Every process is now a witness](etcd-reverted-primary.md#cost-and-limits), and without one nothing differs. A hidden revert, as by `--bump-revision`, was not attempted. |
| A source is reverted to before its registration | Attempt and proof | [Waiting for a witness](assumption-attempts.md#a-source-that-is-reverted-to-before-its-migration-a1) keeps every cluster without an orchestrator down after a power loss. |
| A new client lists such a source | Attempt and proof | [Waiting for every cluster](assumption-attempts.md#a-client-without-a-pin-that-meets-another-keyspace-a2) keeps clients from starting before the target exists. |
| The first member's directory from before v0.2.0 | Proof | It has [the same fields](bugs/bug-wrong-cluster-flags.md#directories-without-that-record) as that of a cluster of one node. |
| Older nodes during an upgrade | Proof | [Their decisions](bugs/bug-override-on-older-node-skips-lock-delay.md) pass through no newer process. |
| An incomplete copy of full size | Proof | [Its bytes](bugs/bug-truncated-copy-of-crashed-node.md) are those of a power loss. Recording the end with each sync was not attempted. |
| A direct client of an etcd member | Proof | [No process of ours](bugs/bug-direct-client-uses-etcd-standby.md) is on its path, and etcd's switches stop the mirror too. |
| A firewall rejects a paused standby leader | Proof | [The same packets](bugs/bug-refusing-member-counts-as-stopped.md) as from a stopped one. |
| E8: etcd's resumed leader, and delayed grants | Only listed | [Plain etcd](bugs/bug-paused-standby-revokes-live-leases.md) does the same. |
| A lock's key is deleted, or the holder's clocks stop | Proof | [The holder](bugs/bug-lock-outlives-restore.md) receives nothing in either run. |
| The children of `kv lock` | Partly fixed | [The kernel's signal](bugs/bug-kv-lock-supervisor-killed.md#both-processes-are-killed) cannot spare a caller in the same group. Tracing and namespaces would break `sudo`, and were not attempted. |
| A quorum is reverted with an uncommitted write | Two attempts, and proof | [One failed plain restarts](bugs/bug-uncertain-revision-keeps-its-number.md#what-failed), and the other made each election a revision bump. A second round of syncs would fix it, and was not attempted. |
| A restore meets slow clocks | Proof | [Two restores of one backup](bugs/bug-clock-set-back.md) have the same inputs. |
| Stock clients repeat a write or an event | Only listed | [Plain etcd](stock-client-limits.md) does the same. |
| L3: a shared `Election` | Proof | [The manual specifies](assumption-attempts.md#campaign-and-resign-on-a-shared-election) the opposite result for the same calls. |
| `Client.Revoke` of a reused id | Proof | [The same calls](bugs/bug-revoke-of-ended-lease.md) as those of a program that means the later lease. |
| A lease with a 23-bit owner | Proof | [etcd stores the same](bugs/bug-colliding-lease-owners.md) for an owner's earlier lease and for a stranger's. Narrower fixes, such as a key that names the owner, were not attempted. |
| A client names another's group | Proof for any default | [No input](bugs/bug-client-names-any-group.md) relates a client to a group. A limit in the certificate, or a quota, is a new feature, and was not attempted. |
| A plaintext client takes a reserved connection | Proof | [It can send a bridge's bytes](bugs/bug-client-takes-reserved-connections.md). |
| The revert of a misplaced transaction | Partly fixed; attempt | [Keeping it](bugs/bug-revert-reorders-lock-queue.md#a-transaction-that-puts-and-deletes) after a direct write let two compare-and-swaps from one value succeed, and was undone. |

The cancelled Lock call of the second table has [a proof](lock-service.md), and plain etcd does the same.

## Leads

| Lead | Result |
|---|---|
| An etcd follower reports its old term after a snapshot, which the retire's fence and the proof of idleness read | The source of 3.7.4 agrees: only an applied entry sets that term. Six runs on 3.5 and 3.7 did not show it, with a follower that was restarted or paused while it missed 400 to 9,000 writes and an election. A follower that is only cut off was not tried. |
| A restore that keeps the cluster's id repeats terms | The proof of idleness also names the seed. The retire's fence was not tried. |
| etcd may not read a log entry of 10 MiB back | Not run. A replay has [at most 8 MiB](etcd-mirror-counterexamples.md). |
| The gaps of the models, the untraced runs, and other file systems | Not attempted. |
