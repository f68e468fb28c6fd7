# One long lease silently made the lock delay two years

**Found by** a model tester.

**Symptom.** With a lease of a year, the override that `status` printed refused all locks for 730 days. No output gave
that length.

**Cause.** The takeover takes the longest TTL among its leases, and no gate knew that TTL.

**Fix.** A status has the longest TTL. The override is refused while that exceeds both `--longest-ttl` and the default,
and every advice names the flag and the delay. `restore` prints the delay that it has carried over. **The delay still
cannot be shortened:** the holder of that lease may have taken a lock in the lost history, and may be cut off for a
year; see [lock-delay.md](../lock-delay.md).

**Cost.** One ordered map of the distinct TTLs, updated by each grant and revocation. Nodes of v0.3.0 report no TTL, and
are not refused.

**Test.** `core` TestOverrideIsRefusedUntilItStatesTheLongestLease; `state`
TestViewHasTheLongestTTLOfTheLeasesAndOfTheLockDelay.
