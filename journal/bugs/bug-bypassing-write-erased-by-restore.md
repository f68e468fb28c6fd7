# A restore erased a write that had bypassed the etcd gateways

## The standby was stopped

`cutover snapshot` accepted a standby that did not answer, and printed a warning. Once a snapshot has been saved, the standby must now answer, or the operator passes `--destroyed`.
The simulation's checker had skipped the case. Its operator now loses the standby in one attempt of five.

A write between that check and the operator's stop of the members was still only in their old directories, until the standby was [frozen](../etcd-frozen-standby.md).

## A delayed discard

**Found by** the simulation, at seed 53, once each seed had four forced rollbacks.

The operator discarded revisions 844 to 928 and restored the standby at revision 864. A repeated copy of the command then read the *new* standby, and recorded 928 for its link.
A later direct write at 865 counted as discarded. The operation now records the standby's seed when it starts, and the command is refused for any other.
