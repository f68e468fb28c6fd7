# A signal to the job left the command of `kv lock` running

**Found by** a model tester of the client library.

**Symptom.** After `kill -9 %1` or Ctrl-Z, a command under `timeout` kept writing while the next holder ran.

**Cause.** The supervisor was in the job's process group, which `timeout` had left. It also relied on `kv lock` to report a lapse,
which a stopped process cannot do.

**Fix.** The supervisor moves to its own group and starts the command in the job's, so that the command can still read the terminal.
`kv lock` sends it each deadline of the lease through a pipe, and it terminates the command when the latest has passed.

**Cost.** A terminal's signal reaches the supervisor through `kv lock`. A renewal that is confirmed in the last 50 ms of the validity
may come too late for the command. A stopped `kv lock` does not see a deletion of its key, so its command runs until the deadline.

**Test.** The group cases of `TestLockCommandEndsWithItsDescendants` in `internal/cli`.
