# A grant that had waited answered its full TTL

**Found by** a model tester, with `anchor/late-grant-overstates-ttl`.

**Symptom.** A grant of 5 s waited 4 s for the mirror, and answered 5. Its lock had a second holder about 1 s after the answer.

**Cause.** Clients count a TTL from the answer. `LeaseKeepAlive` subtracted its delay, and `LeaseGrant` did not, on any of our servers.

**Fix.** `LeaseGrant` in `internal/wire/etcdapi`, which nodes and both kinds of gateway share, renews a lease whose grant has taken a whole second, and subtracts the
remaining delay as a keepalive does. It fails if the lease has or may have ended. Subtracting alone would not help a client that assumes the TTL which it requested.
Renewing after every grant would add three round trips to each, and change no answer, because TTLs are whole seconds.

**Cost.** One renewal for each grant that takes over 1 s.

**Test.** `TestLateGrantAnswersOnlyTheRemainingTTL`.
