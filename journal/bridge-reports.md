# Bridges report to the servers that they poll

## Problem

Before a seed, nothing showed that a bridge runs, and nothing showed its certificate unless it had a gateway
([the finds](bugs/bug-preflight-passes-what-it-cannot-see.md)). A bridge of etcd listens on no address.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Fail if the command cannot dial a relay | The operator's machine may lack that route, and an open relay does not show that the bridge reaches the nodes. |
| Read the certificate in a handshake with the relay | The same route, and the relay refuses and logs every caller but a node. |
| An etcd bridge keeps a key or a lease in the source | A key takes revisions, and the reconciliation revokes a lease without an anchor. |
| **A bridge adds its name and certificates to its polls, and a server lists those of the last 2 s** | Chosen. It proves the route that a seed needs. |

A bridge of etcd polls no server of ours, so it calls the gateways' status service four times a second. That route is new
and the mirror does not need it, so a silent bridge of etcd is only a warning. Those calls, and the orchestrators', no
longer count as clients of the gateway. A client with limits can neither send nor read a report.

An older server sends no list, which is unknown and fails nothing. A bridge of v0.3.0 counts without a name.

## Cost

A node keeps at most 32 reports, and adds them to each status except a bridge's. No client's request is affected, and
nothing was timed. A bridge that has just stopped passes for up to 2 s. A replica reads etcd's files only for a site that
has had a step, because it has no plan before that.
