# What the gateways cost etcd, and overload

All runs had three cores for every process, on a busy machine with under 1% of stolen time. Each figure is one run, and the same run varies by a factor of two.

## The stall of etcd 3.4

From 3.4 at 1,000 writes/s, one run of three made a write wait 4.9 s during the seed. The suspects were the snapshot, the hash and the disk. All were wrong: the stall began before the first step.

The leader's profile had 39% in `txReadBuffer.unsafeCopy`, and most of the rest in the garbage collector. 3.4 copies its buffer of uncommitted writes for every read and transaction,
and copies the whole array, which keeps the size of the largest burst. The preload had been one. The buffer is dropped only by two commits without a write between them, which explains why runs became fast at some point of the seed.

Two thirds of those copies were lookups of `prev_kv`: each gateway's watch of all keys asked for it. The rest were the fenced transactions.

| Option | Result |
|---|---|
| Force two commits | Only a hash, a snapshot, an alarm or a compaction does that, and the next burst undoes it. |
| Read the previous values in batches | At low load a batch has one event, and a call costs more than the lookup. |
| **Ask for them from the first watch that needs them** | Built. That watch makes the gateway load its history again, once. |

| Longest write in the 5 s before the seed, with TLS | |
|---|---|
| before | 4,900 and 177 ms; 3,255 ms without TLS |
| after this change alone | 149 ms; 76 ms without TLS |
| [later runs](etcd-mirror-integration.md#on-three-cores-without-previous-values) | 99 to 469 ms in nine, and 1,853 ms in one |

Kubernetes always asks for `prev_kv`, so there each gateway costs one lookup for each event, as each API server did.

## Overload

`stock-etcd.yaml --scale 0.25 --tls` from 3.5, with a `burst` of ten times the rates for 10 s after the seed and again after the promote. That is about 5,000 requests/s, and three times the capacity.
The leader's profile showed nothing unusual. But three gateways kept 1,536 calls inside it, about a second of work, and its watches, renewals and probes waited among them.

| Change, each on top of the last | Lost leases | Staleness | Requests/s in the bursts | Longest read |
|---|---|---|---|---|
| 256 writes and 256 reads for each gateway | **113** | **11.5 s** | 1,000 to 1,900 | 31 s |
| as many as etcd has answered in 100 ms, plus 16 | 0 | 3.0 s | 700 to 1,400 | 31 s |
| reads of single keys share a transaction | 0 | 0.9 s | 1,000 to 1,900 | 32 s |
| those reads bypass the adaptive limit | 0 | 2.9 s | 1,600 to 2,500 | 6 s |

The limit follows Little's law. That version had a cost: where a write takes L > 100 ms without any queue, as with a distant standby, a gateway passed only 16 / (L - 100 ms) of them.
So the period now includes twice the shortest write of the current epoch. A minimum over a sliding window would rise in a long overload. With L = 200 ms, a unit test reaches the 1,280 writes/s of 256 slots instead of 160.

Writes still waited up to 30 s. Clients repeat what is refused, and 25,000 extra writes drain at 700 a second. No run detached or rolled back.

The full `stock-etcd.yaml` on these cores fell to 60 writes/s during the seed, before these changes. There the generator's backlog also filled the memory limit of 10 GiB, so that run says little about the gateways.
