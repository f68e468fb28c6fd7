# Gateway and drain: moving clients that cannot be told where to go

The retire gate and the handling of many watches have since changed; see [etcd-retire-gate.md](etcd-retire-gate.md) and
[etcd-drain.md](etcd-drain.md).

## Retire decided on an out-of-date count

`TestDrainMovesStreamsAndServesClientsWithoutAGateway` failed once: a gateway's cached count still included a client that had just left, which hid a new
source-only client on the same host, and retire went ahead. The cache now ends with a connection, and the gate must hold for 500 ms before the decision.

## Problem

A stock etcd client has no group, no request id and no floor, and does not retry writes. It must leave the source without an
error. One that knows only the source must keep working, and must block `retire`.

## The gateway

It is a `kv.Service` over 8 library clients, behind the same `etcdapi` as a node. The alternative, a proxy with its own routing,
would have repeated retries, hedging, fallback and watch resumption. Each etcd watch is one library watch. The library detaches a
watch whose buffer is full, so a stalled stream delays no other. A stream's progress is the lowest cursor of its watches. Every
read is linearizable, because the client may have seen a later revision on the source than the standby holds.

The hop adds 1.4 to 1.7 ms at p50 on cores that were 95% busy (see `docs/etcd-clients.md`). An earlier set of three runs, at a
load average of 68 to 96, gave 1.6 to 2.1 ms. It has not been measured on an idle machine.

## The drain

The first plan was to send GOAWAY, refuse new connections, and readmit clients that keep coming back. Reading clientv3 and grpc-go
ended it: `round_robin` redials every endpoint for ever, so a client with a gateway comes back exactly like one without. These
options were reasoned through, and not built:

| Option | Why not |
|---|---|
| Refuse until retire | Locks out a client that knows only the source, and every new `etcdctl`. |
| Refuse for a time, then readmit | Readmits everyone. Meanwhile a source-only client waits out gRPC's backoff, from 1 s, and one that does not wait for ready fails. |
| Admit briefly, and keep clients that send a call at once | A busy client with a gateway also does. 2,000 clients would redial five nodes continuously. |
| Answer `there is no connection available`, which clientv3 retries | Works for clientv3 only, logs a warning and may wait 25 ms each time, and learns nothing about an idle connection. |
| Refuse hosts that a gateway has seen | Locks out a second, source-only program on the same host. |

So the source refuses nothing before retire, and two mechanisms do the work:

- **Streams** are the state that needs pacing. Ending one makes the client pick its next endpoint, so the source keeps ending them.
  It serves each first: refusing at once would cost a source-only client 500 ms for each keepalive attempt, and its leases.
- **Retire** compares each host's connections on the source and on a gateway. A wrong answer then affects a gate, and never a
  running client. The weakness is that a gateway-only client hides a source-only one on the same host; returning streams cover
  part of that.

The cost is that unary calls keep reaching the source until retire, which closes its connections before it returns.

grpc-go can send GOAWAY only through `GracefulStop`, so each etcd connection has its own `grpc.Server`.

clientv3 resumes a watch without events at its creation revision, which repeats that revision, and an idle one at its last event,
which may be compacted. A progress response for each watch before the end of the stream fixes both. It carries the watch's own id,
because npm `etcd3` does not accept id -1.

## Runs

All shared 8 saturated cores, so they show correctness, and their latencies mostly show the machine.

| Run | Result |
|---|---|
| 200 stock clients, streams ended 100 ms after opening | No failure, but watches were 1,762 ms stale: clientv3 resumes them one at a time, and a stream could end before the last. A stream now waits for 100 ms without a creation. The same run was not repeated. |
| 100 stock clients; link partitioned before and after a promote; target destroyed | No failed request, lost lease or missed event. Longest wait in a fault: 1,673 ms. |
| `etcd-clients.yaml` at scale 0.03 (60 stock clients) | Every invariant held. Longest write: 1,979 ms for stock clients, 1,744 to 2,117 ms for the other groups, with the generator up to 1,139 ms late. |
| 2,000 stock clients, with about 2 cores in all | Overloaded before the drain began: the generator was up to 19 s late. 125 writes failed, the three examples after 4.6 to 6.2 s, near grpc-go's 5 s + 1 s wait after a GOAWAY. Leases were lost, and 2,770 watches had not caught up at the end. It must be repeated with enough cores. |
| 800 stock clients, at the lower pace | The generator fell 6 s behind during the drain. No event was missed, but 386 leases were lost and 1 write failed, after 4.4 s. Its cause was not found; grpc-go retries a call that races with a GOAWAY only once, and a stalled client handles all five together. |

After the run with 2,000 the pace became a third of `pace.clients_per_second`, and retire's closes were spread over up to 4 s. Both numbers
are estimates. The pace reacts to the servers' write latency, so it does not notice overloaded clients.

The first three bench runs looked plausible and used no stock client at all: `Scenario.Scale` copied groups field by field, and
dropped `client`. The name of the group in the progress line gave it away. A test now checks that a scale of 1 changes nothing.
