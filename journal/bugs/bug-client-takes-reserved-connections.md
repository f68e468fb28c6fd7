# A client could hold the connections that are reserved for servers

**Found by** a model tester, by reading.

**Symptom.** A connection with a client's certificate and no session was accepted. It counted toward no client limit, and was never
replaced.

**Cause.** The role was checked only for each call.

**Fix.** Such a connection is refused when it opens. A plaintext listener knows no roles, so it cannot do that.

**Cost.** None: a client could call nothing on it.

**Test.** `TestClientCannotOpenAConnectionWithoutASession` in `internal/wire`.

**Open without TLS.** A plaintext client can send exactly the bytes of a bridge from a bridge's address, so no rule can admit one and refuse the other. A limit for each host would refuse a machine that runs several
of the site's processes, and would protect nothing: such a client may also change the epoch. The library and etcd's clients never open such a connection. `TestPlaintextClientCannotTakeAReservedConnection` is an expected failure.
