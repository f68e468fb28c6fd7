# One host without a certificate could end every handshake

**Found by** a model's review of the manual, which listed it as a limit.

**Cause.** A full listener replaced its oldest idle connection, of any host. A host that kept connecting therefore closed the others' connections before their handshakes ended.

**Fix.** The listener replaces an idle connection of the host that has most. It follows that host in constant time, as the last whose count grew beyond the previous one's.
A fixed limit for each address was rejected, because thousands of clients behind one NAT reconnect together, and it would refuse them on a listener with room.

**Limit.** A host that shares its address with others, or has as many addresses as the listener has connections, still displaces them.

**Cost.** A map entry for each host with an idle connection.

**Test.** `TestHostWithoutHandshakesReplacesOnlyItsOwnConnections` in `internal/network`.
