# `Range` could not page past a key of the maximum size

**Found by** a model tester of the client library.

**Symptom.** If a page ended with a key of about 1.5 MiB, `Range` failed with `request has 1572868 bytes; the limit is 1572864`.

**Cause.** The next page starts at that key plus a zero byte, and also carries the end of the range.

**Fix.** The start is cut to fit, and the keys that the next page therefore repeats are skipped.

**Cost.** Such keys are read more than once.

**Test.** `TestRangePagesPastKeysOfTheMaximumSize` in `client`.
