# A direct delete of all keys stopped the gateways, or was undone

**Found by** a model tester: after `etcdctl del --from-key` on a member of the primary, no gateway served and no step
ran, also after the retire. In sync mode a forced rollback brought the deleted keys back, and no alert named the delete.

**Cause.** The range includes the epoch key, which every fence and step needs. A cluster without it counted as empty and
was not scanned, and the scan took a deleted cursor for a replay.

**Fix.** The gateways [restore the keys from the history](../etcd-deleted-reserved-keys.md), which costs a seed. Only
revision 1 is empty, and the scan names such a delete.

**Test.** `TestDirectDeleteOnThePrimaryStopsNoGateway` and the others in `test/etcdmirror/repair_test.go`, and
`TestGatewayRestoresEveryAnchorAfterADirectDelete` on real clusters. The reproduction's harness now runs `cutover init`,
and puts the id into the plan.
