# The wrong cluster confirmed writes

**Found by** a model tester of the operator's tools. One bridge kept the previous plan. The target confirmed its own writes, or a replaced source did, and `rollback all` lost 43 of 60. In a third case a restored orchestrator took a replaced target for the restored primary, and made the source a second one.

**Cause.** A cluster was identified by its keyspace in a confirmation, and by its name elsewhere.

**Fix.** Statuses and confirmations carry the cluster's name and Raft instance, and a seed names the instance of each member. Another instance cannot begin that seed, confirm, or stand in at an adoption. Without TLS `preflight` asks each relay where it leads. The instance changes no command's result, so it needs no feature version: an older build drops it, which leaves the link unbound.

**Cost.** A standby that is emptied during a seed gets a new seed after 1 s, instead of the same one again. A link that an older orchestrator opened is bound only by name until its next seed.

**Test.** `store` TestClusterDoesNotConfirmItself and TestReplacedStandbyTakesNoPartInTheSeedOfItsSuccessor; `core` TestReplacedTargetDoesNotStandInForADetachedOne; `cli` TestPreflightChecksWhereEachRelayLeads.
