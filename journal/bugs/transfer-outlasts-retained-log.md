# A follower never caught up if one transfer outlasted the retained log

**Found by** a model tester of intermittent tests, with a lowered limit: 7 transfers in 12 s, and still 300 entries behind.

**Cause.** The peers keep at most 2 GiB or an eighth of their memory of log. If more was written during a transfer, the follower fetched a whole checkpoint again, which took as long. A jittery disk also paced each transfer down to 4 MiB/s.

**Fix.** Checkpoints share their base and history chunks. The source now names its chunks, and the receiver answers with those that it still holds from the same process. A repeated transfer prefers that source and is not paced.
The source postpones a rewrite of its base meanwhile, unless its disk is short or the checkpoint has twice the database limit. Each transfer is then shorter than the last by the ratio of the write rate to the link's.

On v2 processes of 1 GiB each, with 190 MB of keys, 6 MB/s of overwrites and 76 Mbit/s to the follower, the transfers took 31, 18 and 12 s, and it served after 98 s.
With only the reuse switched off they took 29, 49, 41 and 35 s, and it did not serve within 200 s.

| Option, compared on paper | Why not |
|---|---|
| Keep more log in memory | Any bound has the same failure. |
| Read old log from the leader's disk | Needs a second sender, and that disk space; see [catching up](../catching-up.md). |
| Slow the writes | One slow follower would delay every client. |
| Name chunks by a hash | Works with any source, but that must still read them all, and stored manifests have no hashes. |

**Cost.** One round trip for each transfer, and a larger checkpoint on its source for a while. A source without room ends a transfer that keeps a replaced base on its disk. With an older build on either side, the transfer is whole.
A follower whose link or disk is not clearly faster than the writes still stays behind until they slow down.

**Tests.** `TestFollowerCatchesUpAlthoughAWholeTransferOutlastsTheRetainedLog`, `TestRepeatedTransferOmitsTheChunksThatTheReceiverHolds`, `TestBaseIsKeptForATransferOnlyWhileItFits`.
