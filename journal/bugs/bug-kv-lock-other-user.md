# `kv lock` released its lock beside a command that it could not signal

**Found by** a model tester of the operator's tools, with a command of another user. A second holder got the lock after 14 to 30 s.

**Cause.** If standard error was a pipe without a reader, the warning about processes that still run raised SIGPIPE, which ended the supervisor and then `kv lock`.
If the supervisor was killed, `kv lock` waited only 12 s.

**Fix.** Both processes catch SIGPIPE while the command runs. Without its supervisor `kv lock` does not know which descendant is the command, so it waits for all.

**Cost.** After a killed supervisor, a daemon of another user keeps the lock held.

**Test.** `cli` TestLockIsHeldUntilACommandOfAnotherUserEnds, which needs root.
