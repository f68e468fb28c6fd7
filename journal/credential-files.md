# Partial credential files, and how long a connection is trusted

## Problem

Four bugs had one cause: a missing or partial file was read as a shorter one. Two more came from checking a peer only at its handshake.

## Revocations

| Option | Outcome |
|---|---|
| Keep the previous list while the file is empty | The earlier fix. It missed a missing directory, a cut between blocks, and the start. |
| Accept the directory whole or not at all | Rejected: a half-copied `tls.crt` would then delay a new revocation. |
| Accept an absence that lasts for two reloads | Rejected: an unmounted volume stays absent. |
| **Only add, until a restart** | Chosen. No state of the files can admit a key that was once refused. |

The first draft reported any lost entry as a reload error. A CRL omits certificates once they expire, so every site with CRLs would have had a permanent alert. Only a lost certificate, or the loss of all CRLs of an issuer, is an error now.

A starting process has no earlier list. A cut between blocks is then visible only if the file says how long it is, so `cutover certs` writes `# blocks: N` as its first line. A last line would vanish with the cut.
Other PEM readers and v0.3.0 skip it, and blocks that an operator appends are accepted. `cutover certs` refuses a partial list, which it would otherwise count again and make look whole.

## Expiry

`cutover certs` issues a site's certificates in the same second. Ending each connection at its certificate's expiry would have reconnected all clients and Raft peers at once, a year later, although all had been renewed.
A node accepts about 1,000 handshakes a second for four processors, so 8,000 clients would have waited 8 s. That is computed, not measured.

| Option | Outcome |
|---|---|
| Keep a connection if a renewal of the same key has been seen | Rejected: nothing makes the peer show one, and other authorities change the key. |
| Let the dialer reconnect after its own renewal | Rejected: stock clients do not. |
| **End it at a random time in the last hour** | Chosen, or in the last twelfth of a short life. A connection that opens within that window lasts until the expiry, so a peer without a renewal reconnects only once. |

That first version only closed a connection at its next read, so an idle stock client always [lost its next write](bugs/bug-renewed-client-loses-write.md). The library repeats a write safely; clientv3 does not.

| Option for stock clients | Outcome |
|---|---|
| Close from a timer | Rejected: a busy client still loses the write in progress. |
| Drain at the expiry | Rejected: the connection would outlive its certificate. |
| **Drain at the random time, and close at the expiry** | Chosen. The drain is that of a stopping server. It begins at least 10 s, or half of the connection's remaining life, before the expiry. |

The loop that reloads the files checks these connections twice a second. A timer for each would not see a removed authority.
A dialer cannot drain, so it keeps a connection until the server's certificate expires, and the server ends it earlier for its own certificate too.

The removal of an authority is not spread, because it may be urgent. It costs each server what a restart of its connections does, so the manual removes it from one at a time.
