# An override replaced a working primary

**Found by** a model tester of the operator's tools. As the first step of an empty orchestrator, `recover --primary` made the stale copy of a cancelled migration the primary. After `resume` it was refused.

**Cause.** The takeover ran before the adoption's probes had returned, and took the missing adoption to mean that no primary serves.

**Fix.** It waits for an adoption that can succeed. It replaces one only after that has failed for 2 s, and never beside a primary that is seen to accept writes, or in a later migration.

**Cost.** An override without an adoption takes 2 s longer.

**Test.** `core` TestOverrideOfAnEmptyLogKeepsAWorkingPrimary.
