# A killed supervisor left the children of `kv lock`'s command running

**Found by** a model tester of the clients. After SIGKILL of `kv supervise`, they kept writing under the next holder.

**Cause.** `Pdeathsig` ended only the command, and `kv lock` released the lock at once.

**Fix.** `kv lock` is a subreaper too. If a signal ends the supervisor, it terminates its own descendants before it releases the lock.
A second tester crashed the supervisor, whose status 2 passed for the command's. A crash now ends with SIGABRT.

**Cost.** Those include children that it inherited through `exec`. If both processes are killed, nothing is left to signal the command's children:
that would need a cgroup or a PID namespace, and so privileges. The fencing token covers that case.

**Test.** The cases "supervisor killed" and "supervisor crashed" of `cli` TestLockCommandEndsWithItsDescendants.
`TestKnownIssueWorkerOutlivesBothProcessesOfTheLockCommand` is an expected failure.
