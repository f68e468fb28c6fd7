# `matrix` printed a failed write's latency as 1.7977e+308

**Found by.** A model that ran the fault matrix.

**Symptom.** The line of a failed case, and the summary, showed that number.

**Cause.** It stands for infinity in JSON, and the matrix formatted it like any other.

**Fix.** It prints `infinite`, as `bench` does.

**Cost.** None.

**Test.** `TestFailedWriteHasAnInfiniteWait` in `internal/matrix`.
