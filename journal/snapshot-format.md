# Writing and reading etcd's snapshot file without bbolt

## Problem

There was no backup. Of five `tar` copies of a running follower, two could not be restored, and `tar` failed alike for all five.
`etcdctl snapshot save` was unimplemented, and `make-mirror`, the only way in from stock etcd, drops leases and renumbers revisions.
With etcd's snapshot as the backup format, one reader and one writer give backup, import and export.

## Writer

| Option | Cost | Result |
|---|---|---|
| bbolt into a temporary file, then hash and send it | 12 to 15 s for 2M keys in an earlier trial; 733 MB of disk on a voter, or on a gateway, which has none | rejected |
| Page the image to the caller, which sorts and writes | The file is ordered by revision and the image by key, so the caller holds or spools all values. The command, the node and the gateway each need that. | rejected |
| Write the pages directly, on the node | 120 lines for the trees; 16 bytes a key for the order | chosen |

bbolt's first page states the root and the file's size, and the SHA-256 covers it first, so a stream cannot patch it afterwards. The writer therefore runs twice
over a pinned image, the first time into nothing. Every caller then only copies bytes, and the node's hash checks the whole path.

Two details came from reading the sources, before any test:

- Closing each branch when it is full can leave the last with one child. bbolt asserts that a parent has two when it rebalances, so etcd would panic at some later compaction.
  The branches get equal shares. The test deletes half of the keys through bbolt, at sizes around the fan-out.
- etcd has no stored revision: it takes the later of the last event and the compaction. After a jump without a write, it would go back by 1.8e15. The writer then
  tells etcd that the history is compacted there, and our metadata keeps the real compaction.

Our metadata is a bucket of its own, which stock etcd keeps for ever. A snapshot of that etcd a year later would have claimed the old keyspace, epoch and time.
The metadata counts only while the transaction id is 1, which bbolt raises with its first commit.

## Reader

bbolt maps the file and trusts it. A hash protects against accidents only, and `recover` stops neither a loop nor an exhausted stack. The reader uses `pread`, and
three rules make a scan linear: it reads no more pages than the file has, keys must rise, and the elements of a leaf may not overlap.

A restore needs key order, so it keeps an index of 48 bytes and the key for each event, and reads each value a second time. Holding the values would take the file's size in memory.

A member's `db` file is refused. It has no checksum, and etcd commits it up to 100 ms after it has acknowledged a write from its log, so an import of one can lose writes.
