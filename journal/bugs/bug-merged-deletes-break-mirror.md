# A put between two range deletes broke the mirror to v2

**Found by** a model tester, with `adoption/merged-deletes-break-mirror`.

**Symptom.** One transaction deleted two prefixes of 200 keys each, and then put a new key that sorts between them. The mirror broke, and the migration needed a new seed.

**Cause.** `mergeDeletes` joined both runs into one range, and considered only the revision's earlier puts. v2 refuses a later put inside a deleted range as a duplicate key.

**Fix.** No merged range includes any key that the revision puts. Such a revision takes a few more counts on the primary, and up to 255 single deletes for each such key.

**Test.** `TestV2ReplaysAPutBetweenTwoRangeDeletes` in `test/etcdmirror` (`external`).
