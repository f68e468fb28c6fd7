# After a restart of all nodes, one full disk prevented an election

**Found by** a model tester, who stopped the followers and then the leader, and filled the leader's disk.

**Cause.** Only the node with the longest log can be elected then, and it waited for space to save its term.

**Fix.** Each directory has a file `reserved-space` of 8 MiB, or 1/32 of a smaller file system. A write without space frees it in 32 steps, and log entries leave the last 8 to restarts, votes and roots.
The elected node sends its entries before it has stored them, and hands over once its log stalls. The script's put succeeds after 1.2 s, on v1 and v2.

**Cost.** That space. [What remains](bug-full-disks-stop-progress.md) is a file system without `fallocate`, or a program that takes each freed block.

**Tests.** `TestClusterRestartsAlthoughTheLongestLogIsOnAFullDisk`, `TestLogEntriesLeaveTheReserveOfARestartAndAVote`.
