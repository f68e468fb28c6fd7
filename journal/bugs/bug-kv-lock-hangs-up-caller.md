# `kv lock` ended stopped processes of its caller

**Found by** a model tester of the clients: under `setsid`, `kv lock NAME -- true` killed the harness's paused servers. [An earlier fix](bug-kv-lock-group-signal.md) caused it.

**Cause.** The supervisor was in another group of the same session, so the caller's group was not orphaned while the command ran.
When a group with a stopped member becomes orphaned, the kernel sends it SIGHUP.

**Fix.** The supervisor leaves the session. It can do so only after the fork, because a process cannot put its child into a group of another session.
In the first attempt, 34 of 200 commands on busy cores ran before that, while a signal to the job could still reach the supervisor.
The child is now a launcher that waits for the supervisor, and then executes the command.

**Cost.** One more start of the binary.

**Test.** `cli` TestLockCommandSparesItsCallersStoppedProcesses and TestLockCommandStartsAfterItsSupervisorHasLeftTheSession.
