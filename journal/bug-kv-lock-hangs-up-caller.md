# `kv lock` ended stopped processes of its caller

**Found by** a model tester of the clients: under `setsid`, `kv lock NAME -- true` killed the harness's paused servers. [An earlier fix](bug-kv-lock-group-signal.md) caused it.

**Cause.** The supervisor was in another group of the same session, so the caller's group was not orphaned while the command ran.
When a group with a stopped member becomes orphaned, the kernel sends it SIGHUP.

**Fix.** The supervisor starts the command, and then leaves the session.

**Cost.** It can leave only after that start, because a process cannot put its child into a group of another session.
A SIGKILL or SIGSTOP to the job between those two system calls reaches the supervisor too.

**Test.** `cli` TestLockCommandSparesItsCallersStoppedProcesses.
