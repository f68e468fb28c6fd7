# A deposed leader blocked a retire between etcd clusters

Case `etcd-003` of the fault matrix pauses the orchestrator's leader just as the retire arrives. The next leader decided the retire. When the first resumed, it saw an epoch that its log lacked, began an adoption, and wrote
a higher ballot to the target before it learned that it no longer led. Every later command of the real leader was then obsolete. No invariant broke, but the retire's cleanup never ended.

In every other phase the leader answers a higher ballot with an adoption of its own. A retired site does not, because such a ballot may belong to the next migration. That was harmless until ballots [reached etcd](bug-lost-decision-between-etcd-clusters.md),
where work remains after the retire's epoch.

A retired site now adopts a higher ballot while its step still runs, the epoch is unchanged and the cleanup is pending. Making a leader confirm its leadership before it sends a ballot would only narrow the window, since it can be paused after that too.

The other 16 cases of that matrix passed. The evidence for the fix is a unit test of that condition: two further runs of the case passed, but in neither did the resumed leader raise the ballot.

## On real processes

`TestRetireFinishesAfterADeposedLeaderRaisesTheGeneration` cuts the leader off from its peers before the pause, so it
does not hear of the next term when it resumes, and holds the cleanup open with a lease. The resumed leader raised the
generation in six runs of six. Without the fix the retire then hung until the test's timeout of 60 s. On a slow machine
the leader can step down first, and the test then sends that command itself.
