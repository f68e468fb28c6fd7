# A site renamed before an upgrade took no step

**Found by** a model tester of the operator's tools. Each of its two names was refused with the advice to use the other.

**Cause.** The earlier rules kept both records, and only a name without an epoch could replace another.

**Fix.** A duplicate with the latest epoch replaces the other name and keeps its own record.

**Cost.** If the other name is migrating, that needs `--replace-plan`.

**Test.** `core` TestStepDeactivatesADuplicateOfTheEarlierRules.
