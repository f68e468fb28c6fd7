# A rollout started a site after a failure, and a repetition exceeded its concurrency

**Found by** a model that reviewed the journal.

**Symptom.** A site migrated although an earlier one had failed before its start was logged. A repeated `run` retried a
skipped site beside as many others as `--concurrency` allows.

**Cause.** A start is checked only against its own site's version. A retried site counted only its predecessors, and
the first command's later sites did not count it.

**Fix.** A started site keeps the predecessors that were unfinished, and checks them again throughout its preflight,
which changes nothing. Every tick after the start sees all earlier entries, so no failure that precedes the start is
missed. A repetition also counts each site on which it follows an earlier command, queued or not. Those never wait for a
later command, so there is no cycle. Checking when the entry is applied would need a new log format.

**Cost.** A retried site waits until the earlier command has fewer than `--concurrency` sites left. A failure also halts
the sites of its wave that are still in their preflight.

**Test.** `core` TestSiteIsHaltedByAFailureThatOvertakesItsStart and TestRepeatedRolloutSharesTheConcurrencyOfTheFirst.
