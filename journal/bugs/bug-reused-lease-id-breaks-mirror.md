# A lease id that was granted again after one TTL broke the mirror

**Found by** a model tester, with `mirror/reused-lease-id-breaks-mirror`.

**Cause.** The standby keeps an ended lease until it expires. The new anchor joined it in its last moment, so its expiry was a stray revision.

**Fix.** A bridge renews a reused id on the standby before it sends the replay. etcd then either restarts the TTL, or answers once the overdue lease is gone.
That answer can take 500 ms, for which sync mode would hold every client. So in sync mode the gateway makes the same renewal before the grant, which delays only that call.
The gateway's renewal alone is not enough, because the mirror can lag by more than a TTL.

**Cost.** One round trip for a batch of replays with a reused id.

**Test.** `TestLaggingMirrorSurvivesAReusedLeaseID` in `test/etcdmirror` (`external`).
