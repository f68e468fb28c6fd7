# A v1 node forwards its clients, and retire guesses nothing

## Problem

A stock etcd client has no identity, and a server cannot see its other endpoints. The drain ended streams to push clients away, and `retire`
paired connections by their age and call counts to decide who still needed the source (`etcd-drain.md`, `etcd-retire-gate.md`). Each fix added a
heuristic, and both errors remained: a daily job was cut off, and lock contenders blocked `retire`. The new tests failed on that code:

| Client of only the source | Result before |
|---|---|
| clientv3 | a progress response that it did not request, at `move all` |
| npm `etcd3` | its watch stream ended, at `move all` |
| python-etcd3 | `retire` was still refused after 60 s |
| any client, started after `retire` | no answer in 20 s |

## When to switch

The options were compared by reading the code. Only the last was built, so they have no figures.

| Option | Against it |
|---|---|
| A TCP forwarder after `retire` | Every client reconnects once, which ends its streams. |
| Everything at `retire` | The source's change stream stops then, so all watches must move at once, over a path that has carried none, after the irreversible step. |
| Everything at the move of `etcd-gateway` | A write that waits for an unreachable gateway would miss the forced rollback, which completes a relayed one within 2 s. Repeating it locally needs a second retry layer. |
| **Watches at the move, requests at `retire`** | Two rules instead of one. |

A watch has state and is cheap to take back, so it moves early and paced. A request has none, and a fenced node still relays it through a bridge,
so the time until the node learns of the retire costs nothing. A read through a gateway every 250 ms proves the request path, and is the gate.

## Other decisions

- **Break before make.** A watch is on one side at a time, and resumes from the cursor of what was delivered. That costs a round trip, and avoids the
  library's rules for two attachments. `Progress` is capped by the watches that have not caught up again; a model test checks 300 seeds.
- **"Retired" is not stored.** A node needs a gateway in order to forward anyway, so it asks one. That also covers a node that was down, and a later takeover.
- **Addresses change under the pool.** Its clients have three placeholder endpoints, and each dial takes the next current gateway. Swapping pools would have needed a third side.
- **No cycles.** A gateway dials the source's addresses, where a forwarder or another gateway may answer. Both refuse a gateway's session.
- **A forwarder keeps its own cluster's name in notices.** With the target's name, a client that lists both would have stayed on the old addresses.

## Results

One run each on 4 shared cores, with a rollback, directly and through a TCP and an HTTP/2 proxy: no failed attempt, ended stream or unrequested response, and one holder at a time.
`retire` took 0.77 to 0.84 s. The longest put with its watch event took 92 ms for clientv3 alone, and 225 ms beside the npm test. Stolen CPU time was not recorded for these runs;
the bench reported 0.5 to 1.4% a few minutes later.

## What went wrong

- The bench and the compatibility tests sent SIGKILL to the source after `retire`. That had been harmless only because the drain closed every connection first. Writes in flight
  now had unknown outcomes, so both use SIGTERM.
- Stopping a retired node ends its streams, and an idle watch without `progress_notify` then resumes before the last compaction, as with etcd. The drain had hidden that with unrequested responses.
- The gate first required each node to hold the newest topology. A `retire` whose plan replaced an endpoint was refused for a minute, probably because each refusal restores the earlier plan and so changes
  the version again. It now compares only the gateways.
- `Lock.acquire` of python-etcd3 0.12 fails with Debian's `tenacity` under contention, so the test follows its recipe with a watch.
