# Deciding that no stock client needs the source

## Problem

`retire` compared each host's open connections on the source and on a gateway. It cut off two kinds of client:

- python-etcd3 between calls. The drain's own GOAWAY closed its connection, and gRPC's C core redials only at the next call. The drain
  destroyed the only evidence.
- A source-only client beside a gateway-only one. One connection on each side looks like one client that lists both.

A client that does list both must not need an override. clientv3 redials the source for ever, so "no connection left" is not a usable rule.

## No exact answer exists

Nothing in a clientv3 connection names the client. Each of these was considered as a cookie that a client would carry between servers,
by reading clientv3 3.7.4 and grpc-go:

| Candidate | Why not |
|---|---|
| `:authority` | It is set for each endpoint. |
| User agent and `client-api-version` | They name the library. Kept for that. |
| Auth token | Only with a user name. |
| Resume revision, lease ID | Only for clients with streams, which the drain already detects. |
| Failing a call with `there is no connection available` and watching where it reappears | It says nothing of an idle client, logs a warning in the application, and needs about 12 returns to one node to tell round robin under concurrency from a single endpoint. |
| Delaying the handshake, so that only source-only clients wait | It delays exactly the clients that must not be harmed, and also says nothing of an idle one. |

Two idle clients that start together are the same on the wire as one. So the gate is an inference, and the documentation says what it misses.

## Options

| Option | Outcome |
|---|---|
| Remember for ever each connection that the drain closed | Never expires for a client that has exited. Not closing the connection is simpler and exact. |
| Refuse whenever a host has any source connection | Every ordinary migration needs an override, which operators would then give by habit. |
| Compare only the numbers of calls | Blind to idle clients, and round robin restarts at a random endpoint after each redial, so slow clients are noise. |
| Compare only the times of the dials | Wrong after a gateway starts, a node restarts, a connection is reset or a client syncs its endpoints. Blind to two programs that start at boot. |
| Report each connection's last 16 call times, or 30 one-second buckets | Dropped on paper: the drain replaces the source's connection just before a retire, which empties them. A decayed sum passes to the replacement, and does not depend on which of a host's clients redials first. |
| Dial times, confirmed or contradicted by the decayed sum of calls, with the known causes of a late dial | Chosen. |

With it:

- The drain closes a connection only if the client redials at once. Any other library stays connected, and counts until it leaves.
- A node remembers for 5 minutes a connection that made a call. `Status` calls do not count: clientv3 makes each on a connection of its own, so
  every monitor would block the retire. The period is a judgement: it covers a job that runs each minute, and an operator can wait it out.
- Servers report ages, not times, so no clocks are compared.
- Past 8 clients on a host some pair always fits, and the status would grow with the connections, so only counts are compared.
- The override names hosts, so a client that appears elsewhere meanwhile still blocks.

## Results

`TestGatewayClientHidesNoSourceOnlyClient` has three hosts, each with a gateway-only client and a source-only one: idle, busy and just
exited. At v0.1.0 the retire succeeded; now it names all three. The audit's run with seed 1, whose stock clients share one address, list both or
sync, and meet kills, pauses and partitions for a minute, retired with no false refusal. So did kube-apiserver, `etcdctl` and the npm client.

The first rehearsal of `etcd-clients.yaml` (scale 0.004) was refused wrongly. A client was paused for 20 s during the drain, and redialed after the 10 s
in which a new connection inherited the drained one's age, so its connections no longer paired. A drained or long-lived connection can now be replaced
at any time, and the replacement reports both ages. Reading that code showed a second fault: two clients of a host that redial together can exchange
their ages, and when one exits, the other has no pair. A host's connections are now drained one after another.

## Client churn

With `--client etcd`, `retire` was refused in `shape-lease-churn` and `shape-three-sites`, although every client lists the gateways. A log of each blocking host's reports showed two causes, both in the product.
**Wrong guess:** that crashed clients counted as recent callers for 5 minutes. Each was paired with its gateway connection within a poll.

**Polls at different instants.** A client that starts or exits between a node's status and a gateway's has no pair until the next poll. At 30 restarts a second some host
was nearly always in that state, and the gate had to hold for all hosts at once for 0.5 s.

| Option | Verdict |
|---|---|
| Ignore connections and closes younger than a second | Unsafe. A script that reconnects often shows only a young connection. |
| Ignore any doubt shorter than 0.5 s | Unsafe. Stale counts that hide a client now and then would hide it for good. |
| Each host must be clear for 0.5 s by itself; after that its last clear observation counts while it is as fresh as a status must be | Chosen. |

The oldest evidence that the gate accepts is 0.5 s old, as before. But it now accepts that age also when polls are fast: a source-only client whose *first* connection comes in the last 0.5 s before the
decision, after the step has run for 0.5 s, is not noticed. Under continuous churn some connection is always too new to judge, so no gate that passes can avoid such a window.
`shape-three-sites` then retired at scales 0.3 and 0.2. Before, it was refused in two runs and retired in one.

**Exchanged ages, not fixed.** A node gives a drained connection's age to the host's next connection. If another client of that host starts at that moment, or the drained one crashes, the age goes to the wrong client.
One host showed the ages 29.2 s on four nodes and both gateways, and 8.8 s on the fifth node. `shape-lease-churn` puts 1,000 clients on 250 addresses at scale 0.2 and restarts 40 a second through two drains, so a few hosts are
always affected, and it is **still refused**, in all three runs since. No wait helps, because the error lasts as long as the client.

| Option | Why it is unsafe |
|---|---|
| Let the other nodes outvote one | The reports are exactly those of a client that lists only that node, beside one that lists every other endpoint. |
| Also pair by the true time of the redial | A drained source-only client would pair with any gateway-only one that started within 2 s of the drain. It would not repair the case above either. |
| Compare only counts on a host with churn | That is the fault with which this entry begins. |

[A later entry](bugs/bug-retire-refused-under-churn.md) pairs most such hosts. The refusal is the safe error, and `--abandon-etcd-hosts` overrides it. A gate that alternates between passing and failing for ever neither ends the step nor completes it, as before.

## Left open

A node that restarts forgets its recent callers. Refusing for 5 minutes after any restart was rejected, because a retire after a fault would
then always need the override. The complete remedy is a gateway that takes over a retired node's address.
