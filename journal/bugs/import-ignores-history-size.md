# An import accepted history above the database limit

**Found by** a model tester, with 1 MB of keys, 60 MB of history and a limit of 20 MB. Puts then failed for 30 s, until a compaction dropped the history.

**Cause.** The check counted only each key's latest version, and in the file's encoding.

**Fix.** It counts every version that a node loads, as the node does. Such an import is refused before any change; compact the source first.

**Test.** `TestImportCountsEveryVersionThatItLoads`.
