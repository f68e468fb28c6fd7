# The orchestrator did not follow a restore at new addresses

**Found by** a model that reviewed the known issues.

**Symptom.** After a restore of a migrating primary at all new addresses, every plan was refused (O10). After a restore
into the target of a site that no orchestrator knew, `status` showed blocked writes (O9).

**Cause.** A plan without an endpoint of the primary counted as another migration. Without a record, `status` took the
keyspace from the source alone.

**Fix.** The leader polls the new addresses. If they show a restore of the keyspace after the decided epoch, its entry
says so, in log format 4, and the site keeps its record. `status` takes a restored target beside an empty source as the
only copy.

**Cost.** The log format, as for [provisional plans](../provisional-plans.md).

**What remains.** While the source does not answer, a target with another keyspace id looks the same as a wrong plan
beside a lost source. `status` takes it if the plan pins that id, or a gateway of the plan serves it. Otherwise it still reports blocked
writes, and names the restore and the remedy: the two cases then give the same answers, and accepting the target would show a lost site as healthy.

**Test.** `core` TestMigratingPrimaryGetsOnlyNewAddressesAfterARestore and
TestStatusWithoutAnOrchestratorShowsARestoredTarget and TestStatusTakesARestoredTargetThatTheSiteUses.
