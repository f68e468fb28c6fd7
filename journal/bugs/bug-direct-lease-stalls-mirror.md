# A direct client's put with its own lease stalled the mirror

**Found by** a model reviewer of the manual, which listed it as a weaker promise.

**Cause.** A lease that is granted on a member has no anchor, so no bridge granted it on the standby, and the put's replay failed for ever.

**Fix.** A bridge follows the primary's anchors. For a put with another lease it adds a grant to the replay, and anchors that lease on the primary, as the seed does with those from before it.
It anchors no id with a record, which could revive an ended lease. One that has ended meanwhile gets 60 s on the standby.

**Cost.** A mirror that meets a lease id which no gateway has chosen reads the anchors once, and keeps their keys in memory. The holder still has to use the gateways before a handover.

**Test.** `TestDirectLeaseIsMirrored` in `test/etcdmirror` (`external`), to etcd and to v2.
