# A migration from unmodified etcd at full size

## Question

Does a migration from etcd survive 2,000,000 keys, 60,000 leases and 8,000 writes/s, if the operator takes five minutes from the snapshot to the target's start?
No write may fail or wait over 2 s, and no lease may be lost. The largest run so far had [one member on three cores](etcd-backlog.md).
And does the [skewed load that once collapsed](etcd-test-bed.md#what-went-wrong) pass where the cores suffice?

One machine cannot answer that. Each of six members grows to several gigabytes while the compaction waits for the standby, and on one disk the target's restore stalls the source's log.
So each member gets a virtual machine. Three more run the gateways, the bridges with the orchestrators, and the load.
