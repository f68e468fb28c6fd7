# A library session took a proxy's connection for its own

**Found by** a model tester, on real processes.

**Symptom.** Behind an HTTP/2 proxy, the exit of `cutover kv get` failed another client's waiting Lock. While a library client ran, `status` omitted the etcd clients of that connection, and `retire` cut them off.

**Cause.** The end of the session closed the socket, and its start removed the connection from the table of etcd clients.

**Fix.** The end cancels only its stream. The connection stays in the table, and is omitted from the status only while it has had sessions and no other call.
At a shutdown the sessions of a mixed connection end with its etcd streams, because they would keep it open for 6 s.

**Test.** `TestLibrarySessionLeavesTheEtcdClientsOfItsConnection`.
