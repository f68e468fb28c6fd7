# A bridge's late grant gives a reused lease id its earlier TTL (open)

**Found by** the etcd simulation, about ten times in 720 seeds. It is known issue E4.

**Symptom.** A client grants an id again with a shorter TTL. After a handover the lease has the earlier, longer one, so a dead holder's lock ends late. No lock gets a second holder.

**Cause.** A copy of the earlier grant is delayed for over that TTL, and reaches the standby between the gateway's check and the new replay.

**Why it is open.** A grant has no guard but its term, and no request changes a lease's TTL. So whichever grant of a term arrives first decides. That leaves these fixes:

| Option | Against it |
|---|---|
| Revoke the standby's lease before the replay | A late copy of that revocation ends the new lease, which gives a second holder. |
| An election on the standby before each such grant | Any client could then cause elections, each of which restarts all TTLs. |
| Keep an id's first TTL until the retire | Every such lease would last too long, instead of a rare one. |
| Refuse a handover while a lease is longer on the standby | A cluster's minimum TTL looks the same, and a takeover cannot refuse. |

**Test.** `TestLateGrantLeavesAReusedIDItsOwnTTL` in `test/etcdmirror` (`external`) expects the failure.
