# A backup from before a disk loss stopped an intact primary

**Found by** a model tester of the fixes to fencing and failure detection. A cluster was emptied, seeded again, and later restored from an earlier backup while the orchestrator restarted. Writes waited for an override.

**Cause.** The adoption took every other instance for a replaced cluster, whose successor might be the primary at other addresses.

**Fix.** If the log decided its seed for the linked instance under the same endpoints, that instance has been overwritten, and the adoption proceeds. The record notes the last seed before a change of endpoints, which proves nothing about the new ones.

**Cost.** One new field in the record. A log that predates the seed, or endpoints that have changed since, still need the override.

**Test.** `core` TestEarlierInstanceIsReconciledOnlyAtTheSeededEndpoints.
