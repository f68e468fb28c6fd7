# A wall clock that stepped forward and back left a lease's validity context ended

**Found by** a model tester of the client library, from reading. It is a regression of [the fix for suspends](bug-lease-valid-after-suspend.md).

**Symptom.** If both steps fell between two renewals, `Lease.Err` returned to nil, but `GetValidity` kept returning an ended context, also after
later renewals. If that context was first requested between the steps, the next renewal would have reset a nil timer. The first was shown with constructed
clock readings; no machine's clock was changed.

**Cause.** A renewal inferred from the lease's age whether the context had ended, and the age can fall.

**Fix.** A lease whose validity context has ended counts as lapsed until its next renewal.

**Cost.** After such steps, `Err` reports the lapse for up to a third of the TTL longer.

**Test.** `TestLapseLastsUntilARenewal` in `client`.
