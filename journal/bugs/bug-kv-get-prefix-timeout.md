# `kv get --prefix` timed out behind a pager

**Found by** a model tester of the client library.

**Symptom.** With its output unread for 11 s, it printed the first 1,000 of 5,000 keys and failed.

**Cause.** `--timeout`, which is documented for each request, covered all pages and the printing.

**Fix.** The timer stops while a page is printed, and restarts for the next.

**Cost.** None.

**Test.** `TestGetTimeoutExcludesBlockedOutput` in `internal/cli`.
