# A lagging standby gives leases no grace after a site's restart (open)

**Found by** a model tester of the core. The target lacked the source's last grant or tick, every process restarted, and a promote completed at once.
A lease of 5 s without renewals ended 6.4 to 7.6 s after the restart, and 12.1 s after it without the lag. No lease that was being renewed was seen to be lost.

**Probable cause.** `lease.Restart` compares the clock and the lease count with those at the node's recovery. The mirror delivers grants and ticks
from before the crash after that, so they look like the work of a primary that kept running.

**Not attempted.** Ignoring mirrored changes would also delay expiry after the restart of one standby node that follows an earlier jump.
A fix must sample the clock where the jump enters the change stream.

**Test.** `lease` TestKnownIssueMirroredGrantEndsTheGrace is an expected failure.
