# The v0.1.0 library reported stored writes as having no effect

**Found by** a model tester of the client library.

**Symptom.** Three followers were paused for 25 s under 12,000 puts. Between 51 and 162 of them failed without `ErrUnknownOutcome`,
although they were stored.

**Cause.** A node shed one copy with `CodeOverloaded`. That library takes an unknown code as the final outcome of all its copies.

**Fix.** A connection of that release gets `CodeUnavailable`, which it retries.

**Cost.** That library ignores `RetryAfter`, and retries at its own pace.

**Test.** `TestFirstReleaseGetsARetriedCodeForAShedRequest` in `internal/wire`.

**Superseded.** A server now refuses the library of v0.1.0 at the handshake (`TestSessionOfFirstReleaseIsRefused`).
