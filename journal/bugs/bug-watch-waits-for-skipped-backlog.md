# A watch waited for the backlog that its gateway had skipped

**Found by** CI: `TestLongBacklogOfAllKeysDelaysNoWatch` hung once, on a busy machine.

**Cause.** When a gateway's own watch jumps to the current revision, the hub's dispatcher scanned all keys across the jump. That failed and restarted the watches, as intended, but it had also requested a load of all keys. If that load began before a watch's own scan, the watch waited for it instead of loading its range. So every jump also cost etcd the scans that it was meant to avoid.

**Fix.** A jump restarts the hub before it advances, so the dispatcher never scans across it.

**Test.** That test now also requires that no load of all keys begins, which does not depend on the race.
