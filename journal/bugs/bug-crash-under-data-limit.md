# The binary crashes under a data limit below about 1.7 GiB (open)

**Found by.** A model tester.

**Symptom.** `cutover version` ends with a segmentation fault under `ulimit -d 1000000`. It still fails with 1700000, and runs with 1800000.

**Cause.** `gcpace.assistCredit` is an untouched global variable of 1.5 GiB. The kernel counts it against `RLIMIT_DATA` when it loads the
binary, before any code could print an error.

**Fix.** None yet. Removing the variable brings back the stalls of [garbage-collection.md](../garbage-collection.md). A heap object that only
servers allocate would be marked after the goroutines' stacks, so its credit would come later. It was not tried, and needs measuring at full
scale. The runbook states the requirement.

**Cost.** None.

**Test.** `TestProcessStartsUnderADataLimit` in `internal/gcpace`, as an expected failure.
