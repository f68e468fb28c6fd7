# Values above 16 KiB starved the mirror to v2

**Found by** a model tester, with `adoption/large-values-starve-mirror`.

**Symptom.** With 400 puts/s of 17,000 bytes the mirror replayed about 120 a second, and `promote` was refused. With 15,000 bytes the lag was 34 ms.

**Cause.** A batch of writes admitted none above 16 KiB, which suits a relay with concurrent calls. A bridge must keep the order and sends one call at a time, so each large replay cost a commit.

**Fix.** From feature version 5 a bridge fills a batch's 256 KiB with writes of any size. The lag of the same load was then 44 ms. Relays keep their limit, and so does a bridge while an older node could refuse the batch.
A replay above 128 KiB still takes a commit of its own, which then carries at least half a batch.

**The same cause elsewhere.** A large put with the new lease of a direct client was sent in one batch with its grant. v2 refused that batch each time, so the mirror stopped. The grant now goes first, in its own call.

**Tests.** `TestLargeReplaysShareACallFromVersion5` in `internal/cluster/etcd`, and `TestV2ReplaysALargeValueWithADirectClientsLease` in `test/etcdmirror` (`external`).
`TestWriteBatchIsBoundedInItsRequestAndItsReply` expected a receiver to refuse 16 KiB. It now expects that of a relay's sender, and the exact bound of 256 KiB of the receiver.
