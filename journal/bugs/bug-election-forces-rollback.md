# An election of an etcd target forced a rollback

**Found by** a model tester.

**Symptom.** A leader that was cut off from its peers cost a seed after 1 s, and so did, after 3 s, a killed leader
with an election timeout of 5 s.

**Cause.** Only linearizable reads counted as contact, and the orchestrator's allowance for an election was a constant
that began when a member reported no leader.

**Fix.** The target gets 30 s while most members answer a gateway's health checks. See [the
decision](../evidence-of-loss.md).

**Cost.** A target that runs but never recovers blocks clients for that long.

**Test.** `etcdmirror` TestSlowElectionOfTheTargetCausesNoRecovery and TestTargetThatElectsNoLeaderIsGivenUp; `etcd`
TestLivenessNeedsMostMembers.
