# Limiting the space that a node has not freed

## Problem

[The database limit](database-limit.md) counts history up to its compaction. Memory is freed 10 to 20 s and one checkpoint later, and disk after a new base and another checkpoint. Nothing bounded what arrived meanwhile.
Four reproductions showed it: [compactions](bugs/compaction-bypasses-database-limit.md) and [disk jitter](bugs/disk-jitter-retains-history.md) exhausted the memory, and [overwrites](bugs/compacted-history-fills-disk.md) and [a slow backup](bugs/slow-backup-fills-disk.md) filled a disk for good.

## Design

Every 100 ms, `pressure.Assess` turns a node's measurements into a level and its **room**, the bytes of puts that it can still take.

- **Memory.** The excess is all keys and history in memory, plus the log since the checkpoint, less the limit. The allowance is half the limit, and at least 256 MiB. Retained changes are subtracted, because the link's own limit bounds them: a slow standby must cost its link and not the primary's writes. That limit is now also an eighth of the disk.
- **Disk.** The slack is the free space less the next base, the next checkpoint, and a margin of 1/16 of the disk or at most 64 MiB. Garbage is what a new base would free.

| Level | Memory: excess over | Disk: slack under | The node |
|---|---|---|---|
| Elevated | 1/4 of the allowance | the garbage, or 4 margins | trims at once, requests checkpoints, and paces nothing. On a short disk it rewrites the base to free an eighth, and returns spare segments and free pages. |
| Severe | 1/2 | half the garbage | ends backups and scans that pin compacted history. A leader compacts to `--min-history` if the quorum is as short. |
| No room | the allowance | 0 | counts against the quorum. |
| Critical | 3/2 | minus half a margin | drops entries and gives up leadership while it frees space, if its peers are a quorum. |

Nodes exchange their room in keepalives. A proposer lowers `MaxDatabaseBytes` so that the puts until the next measurement take half of **the quorum's** room. That field has always been in each command, so no apply rule changed, and older nodes count as having room.
A standby cannot refuse a change, so it holds the bridge's batch while every quorum has a critical node.

## Options

Only the chosen design was built. The others failed on paper, or were corrected during the work.

| Option | Verdict |
|---|---|
| Lower the limit by the proposer's own backlog, as first planned | A slow follower would refuse its clients' ordinary writes, and a healthy proposer would still fill it. |
| Use the lowest room of all nodes | One slow disk would stop the cluster. Instead, that node falls behind and its clients leave. |
| Refuse before the log | A retry must get its recorded reply, and a transaction's other branch may run. So the write is proposed with the limit -1, at which no put can succeed, and **without its values**, which would otherwise fill the log. |
| Delay puts instead of refusing them | They would hold their admission permits, and with them deletes and compactions. |
| Free urgently whenever much is unfreed | The planned load compacts over 1 GB at once. Unpaced rewrites then took its longest write from 45 to 140 ms; see [checkpoints](checkpoints.md). So the thresholds start at the limit, and on disk compare with the free space. |
| Raise the pacer's minimum to three times the log | Changes every node's pacing all the time. Pacing ends only past a backlog. |
| Always checkpoint before a trim | A put that keeps its value needs 50 bytes of log for 1 MiB of history, so a node that replays a backlog can hold more than fits on its disk. Under pressure it trims first and writes a whole image, if that is smaller. |
| Compact early whenever the leader is short | Landed, and corrected: another program's files on one disk would have cost the cluster its history. |
| Count v1's free pages as free, and punch holes only at `ENOSPC` | Not built. In 100 ms samples of an overloaded v1 node, punching held `chunks.db` for about a quarter of the time, and syncs for most of the rest. It would gain that quarter only in overload. |

**Wrong guess:** that bounding the data bounds the process. The first run under a cgroup was [killed by its garbage](bugs/garbage-exceeds-memory-limit.md).

**Wrong guess:** that a compaction frees what was deleted at its revision. Those keys stay in memory until the next one, and count for nothing in the database. That is why pressure also compacts.

## Long runs

Three nodes ran as processes, each in a cgroup of 1,536 MiB and on its own ext4 file system of 1,536 MiB, a loop device in memory. The default limit was then 369 MiB. `strace` delayed every fifth `fdatasync` by 10 ms.
Eight writers overwrote 800 keys of 256 KiB without a pause, and waited 10 ms after a refusal. Half of them kept the value, which fills the store without log. The client compacted each second, and renewed a lease twice a second.
One follower served a backup at 500 kB/s, which was started again whenever it ended. Resident memory and used disk were sampled every 100 ms. All processes shared 3 cores, at times with tests, so the rates are not those of a machine.

| Run | Highest memory of a node in each 5 minutes, MiB | Highest disk use | Accepted, MiB/s | Refused puts | Longest put; renewal, ms |
|---|---|---|---|---|---|
| v1, 20 minutes | 1,345; 1,346; 1,347; 1,351 | 1,313; 1,286; 1,340; 1,309 | 23 to 35 | 239,657 | 1,107; 994 |
| v2, 10 minutes | 1,344; 1,347 | 1,057; 1,084 | 43 to 73 | under 1 a second | 261; 153 |
| v2, 5 minutes, with seven writers that keep the value | 1,299 | 1,162 | 47 to 69 | 9,673 | 348; 349 |

Memory is level at the runtime's limit of 1,344 MiB. In the first and the last run every key ended with its last acknowledged value, no renewal failed, and every refusal named the lack of memory or disk.
On v1, 24 refusals followed a retry, so the library reported an unknown outcome. Its leader handed over 22 times. No backup finished: they were ended 460 and 118 times.

**The second run was meant to last 20 minutes.** I started another test in the cgroup around all three nodes, and the kernel killed a node of 1,218 MiB for that outer limit. So its keys were not checked. The CPU limited its writes.

## Costs

- The budget adds 22 ns and no allocation to a write, in a microbenchmark of the three added calls.
- `zorvanne-short.yaml` at scale 0.08 saturated 3 cores: the longest write was 5.7 s before and 5.2 s after, and the latest lease expiry 9.7 and 25.7 s, in one run each. No write failed, and no node refused a put or ended a scan.
  The full scale was not run for this change. `TestPlannedLoadMeetsNoPressure` checks its sizes for a node of 16 GiB with 5 GiB of free disk.
