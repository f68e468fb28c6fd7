# The audit of v0.3.0: gateways and unmodified etcd

[The first audit](audit.md) had direct clients only. A model that wrote none of the product or of that audit reviewed
it, and extended it to clients behind gateways and to migrations of etcd. This repeats everything, in an estimated 8
minutes on 8 cores:

```sh
go test -tags faults -count 1 -timeout 30m ./test/audit -run 'EverySetup|Checker|Coverage' -parallel 3 -v \
  -audit-setups direct,gateways,etcd,etcd-to-v2 -audit-faults all -audit-seed 1 -audit-setup-runs 2
```

A seed fixes the random choices, not the timing. Seeds that are 2 or 3 modulo 4 use TLS. A failed run keeps its logs and
`record.json`. Without flags, the test runs three setups with one seed and three aimed faults.

## What the first audit missed

| Gap | Now |
|---|---|
| Every read was of a prefix, so none joined a node's batch or an etcd gateway's shared transaction. | Concurrent reads of single keys. |
| No watch had a filter or a single key, and only one for each client had to stay current. | Each client holds four equal watches, which must all deliver at the end. |
| An event after a progress response that covers it was accepted, and no client asked for progress. | Progress requests, and the rule `P3 progress order`. |
| Any reply that a lease had ended was accepted, and so was a confirmed renewal after it. | `P7 reported end`. |
| No keepalive stream carried several leases with checked answers, and no id was chosen or reused. | Batches with three TTLs, unknown and reused ids; `P7 renewal answer`. |
| Every error of an etcd client's write was an unknown outcome. | `too many requests` and `lease not found` must have had no effect. |
| No checked value exceeded one frame, and no call was parked. | Values up to 1 MiB with every byte verified, 64 KiB windows, and 1,500 concurrent puts. |
| A run that acknowledged no operation of some kind passed. | `coverage`. |

## Promises

They come from the brief, the README and the manual's pages on guarantees, gateways, clients and etcd. The first audit's
[list](audit.md#promises) has the details of the older checks.

| Promise | Rules | Result |
|---|---|---|
| P1: an acknowledged write survives promote, rollback, forced rollback and retire, at its revision | `P1 *`, `read result`, `transaction` | held |
| P2: no read goes back; reads through a gateway are linearizable, serializable ones too | `P2 monotonic`, `linearizable` | held |
| P3: each change once, in order and in whole revisions, or an explicit compaction | `P3 exactly once`, `P3 whole revisions`, `P3 explicit end`, `P3 progress order` | held; finding 3 |
| A watch has `prev_kv` unless that revision is compacted | `P3 previous version` | finding 1, fixed |
| P4: one holder, rising tokens, arrival order, across both kinds of client | `P4 *`, `observed *`, `no ownerless key` | held; finding 2 |
| P5: no request of the library fails, also through gateways | `P5 progress` | held |
| P5: 2 s | only reported here; `TestPromisesHoldUnderFaults` enforces it for direct clients | see the runs |
| P6: a write takes effect at most once, also after `REFUSED_STREAM`; an error that promises no effect had none | `P6 *`, `incorrect error` | held |
| P7: a lease lasts for its TTL from each confirmed renewal, never returns, and ends once abandoned | `P7 *` | held; finding 2 |
| Steps finish once faults stop, and are logged; a quarantine of etcd holds nothing that a client saw | `audit log`; P1 after each `--discard` | held |

## Method

A run has 14 to 18 real processes, and 6 or 10 clients. The setups are `direct` (v1 to v2; library and etcd clients dial
the nodes), `gateways` (the same behind three dedicated gateways, with one library client on their v1 protocol), `etcd`
(3.7.4 to 3.7.4) and `etcd-to-v2`. It seeds, promotes and rolls back once for each aimed fault, rolls back once more,
retires, kills the source and reads the final state. In between, one random fault after another kills, pauses or cuts
off a node, member, bridge, gateway or orchestrator for up to 2.5 s. One or two clients stall for up to 10 s.

| Aimed fault | Aims at |
|---|---|
| `gateway-paused`, `gateway-delayed` | requests, epochs and subscriptions from before a handover |
| `gateway-cut`, with 1,500 puts; `gateway-stopped` | parked calls, GOAWAY and `REFUSED_STREAM` |
| `gateways-restarted` | finding the primary without state; watches that resume from history |
| `replies-lost` | retries through another path, and deduplication |
| `watches-blocked` | watches that leave a shared subscription and rejoin it |
| `leader-paused`, `cluster-restarted` | read barriers and renewals across an election or a revision bump |
| `target-deposed`, `source-detached` | a cluster and a gateway that resume with the previous epoch and unmirrored writes |

For etcd the checker is weaker in three ways. Revisions may lack events, so a lost write shows only by its reply, its
key's versions or the final state. The rules for a gap do not apply. An early end of a lease is accepted if it is first
seen within 3 s after a member resumed from a pause of at least 0.9 s.

Two first versions proved less than they seemed to. A move came before the promote, and the fault held it up, so the
epoch seldom changed during the fault. And `target-deposed` healed the bridges' link after the pause, so they mirrored
what waited in their sockets: a gateway that acknowledged unmirrored writes lost no put. The bridges are now killed.

## Can it fail?

`TestCheckerRejectsPlantedViolations` has 16 further cases, at least one for each new rule and for each bound of an
exemption. These defects were also built into the product, and each build ran once with one or two aimed faults. The
defects of one row shared a run, so their rules are attributed by reasoning.

| Defects | Setup | Violations |
|---|---|---|
| Subscriptions merge at different revisions | gateways | 5 `P3 exactly once` |
| The etcd gateway acknowledges before the standby has the write | etcd | 13 `P1 acknowledged write`, 23 `P2`, 35 `linearizable` |
| It answers a read without the epoch's check and the standby's | etcd | 3 `linearizable` |
| A batch of reads has no barrier; subscriptions ignore `prev_kv`; progress is answered at once | gateways | 190 `linearizable`; 1,476 `P3 previous version`; 157 `P3 progress order` |
| An executed call is refused after GOAWAY; a byte changes at the end of a stream's window | direct | 1,012 `P6 at most once`; 13 `P1 one history` |
| A batch returns another lease's TTL; or another key; a write has no fence | etcd | 8 `P7 renewal answer`; 766 `read result`; none attributable |

The missing fence did not show: in sync mode the wait for the standby also hides a write to the former primary.

## Findings

1. **A running watch lost `prev_kv`,** for 47 deletes. etcd records that option only after it has started a watch: on
   plain etcd under load, 150 of 27,714 new watches lacked it in their first response. The gateway opens a new one at
   each epoch, and cached the result. [Fixed](bugs/bug-etcd-watch-lacks-previous-values.md).
2. **A paused leader of etcd revoked a renewed lease** when it resumed. On plain etcd that ended all 20 renewed leases in
   1 of 10 rounds under load, and in none of 20 idle rounds. A gateway cannot fence it; it is known issue E8.
3. **The etcd gateway serves a watch that starts inside a gap of v2,** where a node ends it as compacted. It missed no
   event. By reading, it would hide a loss if v2 were restored while the migration's gateways serve. Seen once.

Reading the shared subscriptions, the batches, the etcd gateway and the HTTP/2 server found nothing further.

## Runs

All runs on unchanged programs are listed. They had three cores that other work shared, and those marked * ran two at a
time, so their waits are no measurement. The load and the faults grew from run to run. Faults include the aimed ones.
The last column is the longest wait of a library client that is never stalled, with at most one random fault.

| Product | Setup, seed | Result | Acknowledged | Unknown | Watches | Lock holds | Leases | Faults (aimed) | Wait, s |
|---|---|---|---|---|---|---|---|---|---|
| `3087b430` | gateways, 1* | passed | 16,736 | 2,502 | 238 | 104 | 1,383 | 18 (3) | 1.32 |
| `3087b430` | etcd, 1* | passed | 32,309 | 6,602 | 484 | 254 | 7,291 | 42 (3) | |
| `3087b430` | etcd, 2 | finding 2 | 15,686 | 1,700 | 217 | 210 | 1,060 | 40 (10) | |
| `3087b430` | etcd-to-v2, 2* | finding 1 | 33,738 | 5,846 | 471 | 212 | 2,604 | 65 (10) | |
| `3087b430` | gateways, 2* | passed | 26,174 | 8,078 | 532 | 77 | 1,796 | 50 (10) | 2.71 |
| `3087b430` | direct, 3 | passed | 55,026 | 3,045 | 370 | 775 | 709 | 34 (10) | 0.48 |
| `fe317462` | gateways, 3 | passed | 45,566 | 3,103 | 331 | 320 | 1,035 | 28 (10) | 0.53 |
| `fe317462` | etcd, 1 | passed | 16,765 | 847 | 142 | 343 | 795 | 23 (3) | |
| `d6e05913` | direct, 1* | passed | 14,400 | 1,862 | 234 | 77 | 362 | 15 (3) | 0.91 |
| `d6e05913` | gateways, 1* | passed | 10,720 | 2,922 | 255 | 25 | 699 | 16 (3) | 1.16 |
| `d6e05913` | etcd, 1* | passed | 9,338 | 3,355 | 250 | 165 | 1,303 | 26 (3) | |
| `35322b24` | etcd-to-v2, 5 | finding 3 | 25,138 | 986 | 176 | 263 | 981 | 17 (4) | |
| `35322b24` | gateways, 4 | passed | 53,243 | 3,626 | 338 | 194 | 1,201 | 31 (11) | 0.50 |
| `ec7020b2` | etcd, 6 | passed | 31,619 | 2,300 | 286 | 778 | 1,746 | 40 (11) | |
| `ec7020b2` | etcd-to-v2, 6 | passed | 40,100 | 2,120 | 287 | 842 | 1,894 | 42 (11) | |
| `ec7020b2` | direct, 6 | passed | 64,253 | 3,012 | 375 | 967 | 768 | 31 (11) | 0.78 |
| `93420b42` | direct, 1 | passed | 25,099 | 1,104 | 154 | 218 | 278 | 12 (3) | 0.18 |
| `93420b42` | gateways, 1 | passed | 35,839 | 2,196 | 270 | 179 | 761 | 15 (3) | 0.48 |
| `93420b42` | etcd, 1 | passed | 20,646 | 1,028 | 189 | 462 | 943 | 22 (3) | |
| `569eec99` | gateways, 7 | passed | 59,376 | 4,523 | 456 | 355 | 1,490 | 39 (11) | 1.51 |

With the stricter checker, at `fe317462`, one seed each of `TestPromisesHoldUnderFaults` and of the declared losses, and
one case of the restarts, passed too.

## After the last fix

On `648ddace`, the product code of the release, seeds 1 and 2 of all four setups **passed**, with every kind of fault. They ran four at a time on 12 cores, and took 6.4 minutes.
The eight records have 335,732 acknowledged operations, 22,124 of unknown outcome, 2,993 watches, 3,966 lock holds, 11,893 leases and 312 faults. With at most one fault, a library client waited 0.67 s at most.

```sh
go test -tags faults -count 1 -timeout 30m ./test/audit -run 'EverySetup|Checker|Coverage' -parallel 4 -v \
  -audit-setups direct,gateways,etcd,etcd-to-v2 -audit-faults all -audit-seed 1 -audit-setup-runs 2
```

## Not checked

- The 2 s bound behind gateways and on etcd, and how late a dead lease ends.
- Load: a run has about 500 requests a second. A gateway's link never has the 256 sessions from which its writes are
  paced, and no memory budget, admission limit or history limit is reached on purpose.
- etcd 3.4 to 3.6, clients that bypass the gateways, `cancel` and a second migration of etcd, and disk faults, restores
  and overrides outside the direct setup.
- Clients other than clientv3 and the library; JSON, HTTP/1.1, gzip, malformed HTTP/2, and the Lock and Election
  services; nested transactions, range deletes, sorting and `TimeToLive`; `etcd_groups` and limited certificates.
- A key's lease id, except that the key ends with that lease. Power loss and clock steps.
