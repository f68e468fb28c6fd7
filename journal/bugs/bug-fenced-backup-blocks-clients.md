# A fenced backup of v0.1.0 stopped new clients

**Found by** a model that reviewed the fix of [the unfenced backup](bug-v010-backup-second-primary.md). New clients and restarting bridges failed with `ErrKeyspaceMismatch` until the fenced source was emptied or stopped.

**Cause.** The backup takes its instance as its keyspace id, and an earlier release had drawn another id for the site.

**Fix.** A fenced primary whose id is its instance names no keyspace in its notices, so clients of any release treat it as absent.

| Option | Why not |
|---|---|
| No fenced cluster names its keyspace | Every retired source is fenced. A client that lists it with another site's target would use that site. |
| The fence carries the site's id | The backup is at feature version 2, where a fence stores nothing new. |

**Cost.** Such a cluster no longer exposes a client that lists it with a foreign one. A backup that `f45320d` has opened has a random id, and is an ordinary foreign cluster.

**Test.** `upgrade` TestFencedBackupWithoutAKeyspaceAdmitsNewClients.
