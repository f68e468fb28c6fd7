# The checker accepted any revision jump on an existing topology

**Found by.** The model that wrote the rule, which recorded it in [uncertain-revisions.md](../uncertain-revisions.md).

**Symptom.** With `bench --plan`, a spurious restart command or forced rollback passed.

**Cause.** The harness assumed unknown faults wherever it had not started the servers.

**Fix.** It assumes none. An operator who injects faults says so with `--external-faults`. Taking the servers' own reports as the cause was
rejected, because a spurious recovery would excuse itself.

**Cost.** A rehearsal with manual faults needs the flag.

**Test.** The test of an existing topology in `internal/bench/bench_test.go`, with `TestBumpNeedsACause` in `internal/history`.
