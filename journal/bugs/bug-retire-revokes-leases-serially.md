# A retire to v2 ended the leftover leases one at a time

**Found by** a model tester, with `adoption/retire-revokes-leases-serially`: with 20,000 ended leases of an hour, the retire ran for over 90 s.

**Cause.** The director inspected each lease in turn, and a bridge made two reads and one commit for each.

**Fix.** Both make 64 calls at a time, which share commits and read barriers. That retire now takes 15 s on four busy cores, and took 22 s with only the revocations concurrent.

**Test.** `TestLeaseCallsOverlap` in `internal/cluster/etcd`.
