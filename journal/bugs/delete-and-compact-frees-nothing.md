# After a delete and a compaction, an empty database refused every put

**Found by** a model tester of [the limit on unfreed space](../unfreed-space.md), which introduced it. Puts were refused, the operator deleted the keys and compacted at the current revision, and they were still refused 75 s later.

**Cause.** The keys that the compaction revision deletes stay until a later compaction. That needs a later revision, and without room no put could create one.

**Fix.** Once all earlier history is freed, and what remains would cover the missing room, one put succeeds. The leader compacts past it after `--min-history`, or a client can at once.
Trimming the compaction revision itself was rejected: a watch may start there, and each seed does.

**Cost.** Without a second compaction by the client, that recovery takes about 30 s: 35 s in the reproduction for memory, changed to require ten puts in a row.

**Tests.** `TestDeleteAndCompactionAtItsRevisionEndALackOfRoom`, `TestPutWithoutRoomIsAdmittedOnlyToFreeWhatIsMissing`.
