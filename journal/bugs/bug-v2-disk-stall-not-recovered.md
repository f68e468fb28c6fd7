# Stalled disks of etcd's v2 target caused no recovery

**Found by** a model tester.

**Symptom.** With client timeouts of 2 s, writes stayed blocked, and `status --check` did not say so.

**Cause.** The adapter dropped the nodes' `LogWriteAge`, and no write waited for 3 s.

**Fix.** It copies that, the bulk progress, the connected peers and the full disk.

**Cost.** None.

**Test.** `etcd` TestAdapterKeepsWhatMembersReport.
