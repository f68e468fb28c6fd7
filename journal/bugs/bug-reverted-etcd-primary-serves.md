# An etcd primary that had restarted from older data was served

**Found by** a model tester: the source restarted from an older copy while the standby held 20 later writes, and a read
returned the old value. The manual listed this as a limit.

**Cause.** Nothing compared a primary with its standby's cursor, or with a released revision.

**Fix.** Both are [witnesses](../etcd-reverted-primary.md), and the proof is stored in the primary's epoch key. That
file has the cost, and the case without a witness.

**Test.** `TestRevertedPrimaryServesNothing` and the others in `test/etcdmirror/revert_test.go`, and
`TestRevertedV2PrimaryIsMarked`. The simulation fails on any false mark. `TestRevertWithoutAWitnessIsServed` is expected
to fail. The reproduction's harness now runs `cutover init`, and puts the id into the plan.
