# `kv put` ignored signals while it read standard input

**Found by** a model tester of the operator's tools. Without VALUE, only the end of the input or SIGKILL ended the command.

**Cause.** The process turns SIGINT and SIGTERM into the end of a context, which the read ignored.

**Fix.** It reads as the confirmation of `retire` does, through `readInput`.

**Test.** `cli` TestPutEndsWithItsContextWhileItReadsTheValue.
