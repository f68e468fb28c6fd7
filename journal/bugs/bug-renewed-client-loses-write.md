# A stock client that renewed in time lost a write

**Found by** a model tester, in the fix of [connections that outlived their certificate](bug-connection-outlives-certificate.md). It was never released.

**Symptom.** An idle clientv3's first put after its old certificate's expiry failed with `Unavailable`, once for each connection.

**Cause.** Only a read or a write checked the deadline, so the request itself closed the connection. A dialer did the same for the server's certificate.

**Fix.** The server sends GOAWAY before either certificate expires, and closes an idle connection within a second of losing trust in it. See [credential files](../credential-files.md#expiry).

**Cost.** A pass over the stock connections twice a second, which was not measured. A client without a renewal reconnects up to five more times in its last 10 s.
A call that still runs at the expiry, such as a waiting `Lock`, fails. So does a call in progress when its connection's authority is removed, which is why the manual restarts etcd clients before that.

**Test.** `TestRenewalFailsNoWriteOfAnIdleStockClient` and `TestIdleConnectionThatIgnoresADrainIsClosed` in `internal/network/security`.
