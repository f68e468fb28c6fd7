# The refusal of a renamed new cluster named no remedy

**Found by** a model tester of the core. A new target was started with a mistyped `--cluster`. After the flag was corrected, every node exited and asked for the flag to be corrected.

**Cause.** A directory records its cluster's name at the first start, and the message assumed that the record was the right one.

**Fix.** The message and [Node recovery](../../docs/recover.md) say to empty the directories of a cluster that has never held a keyspace.
The refusal stays, because the log applies under the recorded name.

**Cost.** None.

**Test.** The test of `errOtherGroup` in `internal/consensus/restart_test.go` checks the message.
