# Limiting a client to prefixes

**Problem.** Any client of a site could do anything. In an operator's trial `client/eu-west/billing` read a Kubernetes Secret and deleted `/registry/secrets/`, and no log named it.
A request can reach the store along many paths: two protocols, gRPC and HTTP, a gateway that relays frames undecoded or pools its clients, a forwarding node, and unmodified etcd, whose state machine is not ours.

## Where the policy is

| Option | |
|---|---|
| A file on each server | v0.2.0 would ignore it, and so would a server that missed the copy. Both fail open. |
| The plan, replicated with the topology | It fails open before the first step and on v0.2.0. A restore brings back old rights, and a gateway in front of etcd has no topology. |
| A certificate extension, or a query in the URI | v0.2.0 reads the name and ignores the rest. It would refuse a critical extension, but a gateway passes only the name on. |
| **Further path segments of the identity** | Chosen. v0.2.0 cannot parse the name, so it refuses the handshake. A relaying gateway already passes the name on, and needed no change. |

The cost is that narrowing needs a revocation. That exposed two holes. The documented way to replace a key, `--revoke` and then `certs NAME`, would have issued a certificate without limits; it now takes them from the revoked one.
And the gateway in front of etcd had no revocation at all, so it got the same reload and list as the other servers.

## Where it is applied

By the first server that decodes the request, once: `muxserver` for sessions, `etcdapi` for stock clients. Behind that, pools, shared watches and forwarding carry only permitted requests, and know no identity.
The Lock and Election services and HTTP call those handlers on the client's own connection, so they needed nothing. A gateway's batch bypasses the handler, and has its own call of `Check`.

A range is denied, not filtered. Filtering would have changed counts, limits and comparisons, and a delete of `/` would have half succeeded.

`etcdctl endpoint health` takes a denial of the key `health` as proof of a quorum, as etcd's denial is. An immediate one would have reported a dead cluster as healthy, so a denied read first reads the revision.

## Leases

| Option | |
|---|---|
| etcd's rule: the caller may write every attached key | It must be atomic with the operation, so it needs the state machine. A check before a revoke races with a put. Anybody may revoke or take over a lease that has no key yet. |
| An owner stored with the lease | Exact, but it changes the log, the mirror and the backup, waits for a feature version, and does nothing in front of etcd. |
| **The owner in the ID** | Chosen. The upper 23 bits are a hash of the name, and the server draws the other 40. The check needs no state and holds on etcd, through a promote and after a restore. |

With 60,000 leases of one owner, one grant in 18 million meets an ID in use, and tries another. A split of 32 and 31 bits was the first thought: after a mass expiry of 60,000 leases a stale stock client would then
have renewed a stranger's new lease about 1.7 times. With 40 bits that is 0.3% for the whole event. The library is exempt, since it compares the grant's ID. A limited client cannot choose an ID.

## Recorded replies

A write with another client's writer and sequence gets that client's reply, with its previous values, and can discard its replies. Writers are random, but a lease ID is an xxh3 hash of one, which is not one-way.
The server therefore replaces a limited client's writer by SHA-256 of it and the name. A client that gained or lost all limits while running would change its writer between two attempts of one write, so it does not reload such a certificate.

## Cost

`Policy.Do` takes 3.7 to 5.4 ns without limits, and 235 to 249 ns with two prefixes and a writer.

The table has the CPU time of one v1 node with TLS for each request, in µs, with 50 callers on the same two cores of a busy machine. The builds alternated. The limited client has 40 prefixes, and uses the last.
The two later columns include the new request histogram. Stolen time was 0 to 290 ms in each run.

| Request | Before | Without limits | Limited |
|---|---|---|---|
| library put | 47.5, 44.2, 35.7, 43.5, 50.7 | 41.2, 41.6, 40.9, 45.4, 39.7 | 46.7, 50.7, 49.7, 42.5, 42.8 |
| library get | 16.9, 11.8, 15.9, 16.7, 19.4 | 12.2, 15.8, 16.0, 16.3, 14.6 | 15.7, 18.7, 20.8, 17.7, 14.5 |
| transaction of 128 gets | 283, 262, 237, 167, 189 | 136, 221, 237, 200, 292 | 341, 346, 297, 311, 249 |
| etcd put | 66.3, 52.1, 72.2, 71.1, 60.1 | 43.5, 57.6, 73.5, 63.8, 61.8 | 61.7, 63.1, 66.0, 57.6, 64.8 |
| etcd get | 28.2, 27.0, 20.2, 31.2, 22.9 | 16.0, 28.3, 33.8, 24.6, 35.8 | 33.7, 28.5, 29.3, 30.0, 30.9 |

Without limits the difference is within the noise. With them, the linear search shows only in the large transaction, at about 0.6 µs for each operation.

Removing any one of eight calls (the batch, the passed identity, each kind of watch, the keepalive, the writer, and the identity and the revocation in front of etcd) made `test/authorization` fail.
