# `preflight` failed on an idle etcd 3.4 after a compaction

**Found by** a model tester.

**Cause.** That release refuses to hash the revision of its compaction by number.

**Fix.** The check then asks for the current revision, and accepts the hash if that is the same one.

**Test.** `etcd` TestMemberThatIsCompactedAtItsCurrentRevisionIsHashed.
