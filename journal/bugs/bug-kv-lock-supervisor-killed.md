# A killed supervisor left the children of `kv lock`'s command running

**Found by** a model tester of the clients. After SIGKILL of `kv supervise`, they kept writing under the next holder.

**Cause.** `Pdeathsig` ended only the command, and `kv lock` released the lock at once.

**Fix.** `kv lock` is a subreaper too. If a signal ends the supervisor, it terminates its own descendants before it releases the lock.
A second tester crashed the supervisor, whose status 2 passed for the command's. A crash now ends with SIGABRT.

**Cost.** Those include children that it inherited through `exec`.

## Both processes are killed

Then only the kernel can act. We had thought that this needs privileges.

| Option | Result |
|---|---|
| A cgroup or a PID namespace | It needs privileges, or a user namespace, in which `sudo` stops working. Not built. |
| Trace the descendants, with `PTRACE_O_EXITKILL` | It also ends `sudo`, and excludes debuggers. Not built. |
| A third process | It can be killed too. |
| **A pipe with `O_ASYNC`, whose signal is SIGKILL and whose owner is the process group** | Built. Only the two processes hold it. When the last ends, the kernel closes one end, and signals the owner of the other. Each disarms it before a normal exit. |

It is armed only if `kv lock` leads its group, as under an interactive shell, systemd or `setsid`. The rest of its pipeline is then killed too.

**What remains.** In a script the group includes the caller, which must survive. A group of its own would take the command out of the terminal's foreground, and out of reach of the job's signals.
A descendant can also leave the group, and those of a command that succeeds stay on purpose. The fencing token covers these cases.

**Test.** The cases "supervisor killed" and "supervisor crashed" of `cli` TestLockCommandEndsWithItsDescendants, and TestWorkerEndsWithBothProcessesOfALockCommandThatLeadsItsGroup.
`TestKnownIssueWorkerOutlivesBothProcessesOfTheLockCommand` is an expected failure, in its caller's group.
