# After Ctrl-C, the children of a script with a trap ran on under the next holder

**Found by** a model tester of the clients, in 12 of 40 attempts with `trap 'exit 1' INT`.

**Cause.** The supervisor learns of an interrupt through `kv lock`. If the script exited first, with a status of up to 128, that counted as its own decision.

**Fix.** Only a command that succeeds may leave processes running. Asking `kv lock` whether it was interrupted was rejected: that is the same race.
A second tester found two regressions in the first version. It terminated a failing script's logger before that had written the error, so the processes now get 2 s to exit.
It also waited without limit for a daemon of another user, so the termination now ends after 12 s with an error message.
A third found that statuses above 128 still lost the log, and that a timeout released the lock while a `COMMAND` of another user ran. The lock is now held until that ends, as `f45320d` did.

**Cost.** A daemon that a failing command started is terminated. A trap that exits with 0 must still end its own children.

**Test.** The case "command failed" of `cli` TestLockCommandEndsWithItsDescendants, TestFailedLockCommandKeepsTheEndOfItsLog, TestLockIsHeldUntilACommandOfAnotherUserEnds (root only) and TestTerminationOfDescendantsHasATimeout.
