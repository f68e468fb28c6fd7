# A starting gateway served an emptied etcd source

**Found by** a model tester: after a promote the source lost its disks, and a gateway started while the target was down.
A lock of revision 9 was granted again at revision 2, and an acknowledged put was lost.

**Cause.** A failed read of the target counted as a target without an epoch, and a source without an epoch as the
primary.

**Fix.** Such a source serves only with the plan's [migration id](../etcd-migration-identity.md), which costs the
operator one step.

**Test.** `TestStartingGatewayRefusesAnEmptiedSource` and `TestRunningGatewayWritesNothingToAnotherSource`. The
reproduction's harness now runs `cutover init`, and puts the id into the plan.
