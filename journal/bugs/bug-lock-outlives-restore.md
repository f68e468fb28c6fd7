# A lock that a restore lost had two holders without a time limit

**Found by** a model tester of the client library, and a model reviewer.

**Symptom.** A standalone source was restored from a backup that had a holder's lease but not its lock key. A second client acquired
the lock, and two TTLs later `Err` was still nil for both.

**Cause.** A hold depended only on its lease, whose renewals kept succeeding. The audit could not see it: it exempts holds with lost
tokens, and held no lock across a restore.

**Fix.** Each hold watches its key from the revision at which it last saw it. A deletion ends the hold. A restore ends the watch as
compacted, and the holder then reads the key and compares its create revision with the token. Reading the key when a renewal shows a
revision jump was rejected: it takes a third of the TTL, which may be an hour, and misses another client's deletion. No design
closes the interval until the first holder has reconnected, because the restored store does not know of it. Stock clients run their
own lock code.

**Cost.** One watch and one goroutine for each held lock, and two session messages for each acquisition.

**Test.** `TestHoldEndsWithItsKey` in `client/concurrency`, and the audit's default case `standalone source is restored while locks
are held`.

**Why the rest stays.** A stock holder learns of a loss only when its keepalive fails, so the store would have to end the lease, and grant no lock
until the holder has noticed. Take two runs with the same backup of every disk. In one the cluster stops at that moment and restarts. In the other it runs on, grants the
lock, and is restored. The disks are equal, and so are the holder's keepalives, which carry only the lease's id. The first run must keep the lease, and the
second must end it. Holding back leased puts for one TTL does not help either, because the lease is still renewed afterwards.
Only an operator who knows of the restore can revoke the leases. This is an argument; no code was tried.

The same holds for a library holder that is cut off. It receives nothing in either run, and may rely on its lock until its lease lapses.
The restarted store knows neither which run it is in nor the lock's name. It would have to refuse every lock after every restart, until each lease's holder has returned or the lease
has expired, so one dead client with a TTL of an hour would stop all locks for an hour. Even that misses a lease that the restore lost, whose TTL is unknown.
A holder that gave up after 1 s without a node would lose its lock in every plain restart.

The script `restore-loses-lock-key.sh` and `TestHoldWithALostKeyEndsBeforeTheNextBegins` show what remains, and are expected to fail.
