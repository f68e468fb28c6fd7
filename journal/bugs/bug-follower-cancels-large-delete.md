# A large delete failed once a follower had applied it

**Found by** the first run of `bulk_delete` in the etcd fault matrix. Two of three deletes of 100,000 keys ended with an
unknown outcome after about 2 s, and so did the other writes in progress.

**Cause.** A member that had not answered for 1 s lost its calls as soon as another one answered. The leader also has the
watches and the reply, so it finishes last. The [earlier fix](bug-large-delete-forces-rollback.md) had been tested on one member.

**Fix.** The leader keeps its calls while it answers health checks, and the follower's read has passed through it in the
same term. New calls still go to the follower.

**Cost.** A leader whose apply hangs, while its log and heartbeats work, holds the writes in progress for 30 s.
It [held reads and watches too](bug-stalled-leader-keeps-watches.md) at first.

**Test.** `etcd` TestLeaderKeepsItsCallsWhileItAppliesAfterItsFollower.
