# A gateway's pools did not follow the gateway's topology

**Found by** a model tester, in two ways:

- After a second migration, with both clusters of the gateway's plan stopped, a new `etcd_groups` rule never took effect. Its pool dialed only the plan's clusters.
- After a restore at new addresses, the gateway learned them from the retired source and carried library sessions. It served no stock client until its restart,
  because a retired node refuses a pool's session, and so sent the pool no topology.

**Cause.** The gateway had two followers of the record: its tracker, which polls, and each library client of its pools, which needs a session.

**Fix.** `client.Config.GetTopology` gives a pool's router the tracker's record at each step. It only adds addresses: the keyspace and epoch checks are unchanged.
Building a new pool's configuration from the record would have fixed only the first case.

**Test.** `test/discovery` TestApplicationsFollowTwoMigrationsWithoutARestart covers the first case. The second was checked on real processes.
