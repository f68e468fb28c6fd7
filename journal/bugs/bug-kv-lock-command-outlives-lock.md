# The command of `kv lock` ran on under the next holder

**Found by** a model tester of the client library.

**Symptom.** When the lock was lost, a script ended but the program that it had started kept writing. When SIGHUP or SIGKILL ended
`kv lock`, the command got no signal at all.

**Cause.** Only the direct child was signalled, and only by a running `kv lock`.

**Fix.** The command runs under a second process of the binary, a subreaper. It gets SIGTERM from `kv lock`, or from the kernel when
that dies, and then signals every descendant until none remains. `kv lock` releases the lock after that, and also handles SIGHUP and
SIGQUIT. A process group was rejected: `timeout` and `setsid` leave it, and a background group cannot read the terminal. `Pdeathsig`
alone reaches only the direct child.

**Cost.** One more process for each command, and `/proc` must be mounted. A command that a signal ends is reported as exit status
128 plus its number.

**Test.** `TestLockCommandEndsWithItsDescendants` in `internal/cli`.
