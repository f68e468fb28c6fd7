# Open: a direct delete that is compacted at once stops the gateways

**Found by** reading the [repair](../etcd-deleted-reserved-keys.md), which begins at the next poll. A direct client that
deletes the reserved keys and compacts within that time, or while no gateway runs, leaves no trace of them.

**Cause.** The cluster's state is then exactly that of an emptied or foreign cluster with the same cluster id, which a
client has written to and compacted.

**Why it is open.** A starting gateway cannot tell the two apart, and serving the second loses writes. So it serves
neither, and `status` raises `restore_needed`. A running gateway's watch may have seen the delete. Restoring the keys
from that was not built: it has no anchors, so it would help only before the seed and after the retire.

**Test.** `TestDeleteThatIsCompactedBeforeItsRepairStopsTheGateways`, which is expected to fail.
