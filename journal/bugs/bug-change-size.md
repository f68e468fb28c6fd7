# A retained change was larger than it counted

**Found by** a model tester of the migration and one of limits and memory. With the link down, 330 transactions with tens of thousands of empty results each became
one page above the message limit, and the mirror never resumed. With the target down, puts with `ignore_value` grew the history past the database and retention limits.

**Cause.** One size served for pages and for retention. It counted a reply's keys but not its results, and for a condensed change only the operation,
not the values that the operation copies into history.

**Fix.** A page counts the results at every feature version, because paging is not replicated. From version 3 the primary stores the missing bytes in the change's
`OmittedBytes`, so a checkpoint restores the same count. Counting them for older changes too was rejected: a replay would break a link that had held.
The keys of a large delete still do not count. They were in the database already, and a delete must cause no new seed.

The first rerun with `ignore_value` still failed. Its new site lost the target within seconds, before the version had risen, and so kept the rules of version 2.
`init` now raises the version before it returns (`store` TestNewKeyspaceStartsAtTheCurrentVersion).

**Cost.** Such writes reach `retention_bytes` sooner.

**Tests.** `state` TestMirrorPageCountsEmptyResults and TestRetentionCountsAllThatAChangeHolds.
