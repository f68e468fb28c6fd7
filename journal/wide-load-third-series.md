# The wide load on separate machines: third series

## Questions

One machine cannot hold 200,000 clients, so only separate ones can say:

1. Where do the longest writes of `wide.yaml` wait, at a resolution of 100 ms and for each machine? [The second series](wide-load-second-series.md) sampled once a second, and left a wait of 2.3 s unexplained.
2. Does the load stay within 2 s in three runs, and how far is it from 250 ms, beside `b7bb8a53` on the same machines?
3. Does `heavy.yaml --scale 5` finish when each node has its own machine?

## Method

`cutover bench --plan` with mutual TLS and a clock bound of 40 ms, with the clocks set before each run. Each process had its own virtual machine: ten nodes of 8 cores, 32 gateways and two bridges of 3, and 45 generators of 4.
The three orchestrators shared one of 2. The least round trip was 2 ms, and traffic passes through a tunnel on each machine's own cores. **No machine was left out for its stolen time,** unlike in the second series.

The target started under load, as the scenario says. `--plan` refuses events on processes, so a script killed the source's leader within about 30 ms of the second promote, for 10 s. The retire left the source's processes running.
Every machine sampled its CPU time, packets and disk each 100 ms, and its server's metrics each second. "Stolen" is the share of the time in which a machine had work. Times are in ms.

## A traced run

This build had "Probe a stale notice before dialing", and an overlay that wrote counters for each 100 ms: the longest call by gateway and node, the time inside the node, collections, checkpoints and the clients' actions.
The longest write was **895**, read 1,470 and staleness 680. The typical write was 33, and the slowest 1% 190. It kept every invariant and limit over 78 million records. Stolen were 4% on the source, 14% on the target, 5% on the gateways and 7% on the generators.

| Seconds of load in which over half was stolen from | Count | Their longest write: median; most | Over 250 |
|---|---|---|---|
| a node with clients, or a leader | 34 | 317; 895 | 25 |
| otherwise a gateway | 27 | 226; 513 | 12 |
| otherwise a generator | 79 | 169; 317 | 11 |
| no such machine | 32 | 145; 308 | 4 |

- **A starved follower kept its clients.** One target node had 70% stolen for 30 s. The gateways' longest calls to it took 350 to 1,460, and those to the other four about 100 or less. Its timers were punctual, so for 15 s it asked nobody to leave.
  The 895 came when it also began a collection. A third of its clients then left, and the others still waited up to 528.
- **Gateways at 50 to 60% stolen** held writes for 330 to 513, at the seed's start. They shed clients, but only some hundred a second. One at 30 to 40% stays near the threshold for shedding, and was in most other writes over 230.
- **One wait was the product's alone.** A source node with 1% stolen ran a collection and a checkpoint during a move, was busy on 7 of its 8 cores, and held writes for 246. The other 200 or so collections on nodes without much stolen time held none over 120.
- **The seed's start caused no herd.** The clients opened their idle sessions at up to 16,000 a second, and the nodes held no write over 100 meanwhile.

### Leaving a starved node

[Counting all stolen time](failure-detector.md#a-failover-overloads-the-weakest-node) had been tried and undone, because it emptied a node that could have carried its clients. The trace shows where that stops being true:

| Stolen from a target node, outside collections and checkpoints | Under 10% | 10 to 30 | 30 to 50 | 50 to 60 | Over 60 |
|---|---|---|---|---|---|
| Median of the longest write inside it in each 100 ms | 24 | 26 | 32 | 65 | 102 |

So a node now asks clients to leave while more is stolen than it uses, and at least one processor's time. The second condition spares a nearly idle machine. As before, nobody leaves if another node is slow too.
Stolen time cannot be injected, so both designs were judged by replaying the ten nodes' recorded counters through the real `admission.Meter`.

| Design | In the replay |
|---|---|
| The share that a late node uses, which falls by 1% a second ("Move clients off a node that loses most of its CPU time") | Replaced. Another target node had been starved for 15 s of its seed, and would have refused most clients for the whole move that followed. |
| **A share of its own, which falls as fast as it rises** | Chosen. The starved follower asks all its clients within 4 s. The seeded node takes clients again before the move. No other node asks more than 1%. |

The cost is that the other four nodes carry a quarter more meanwhile. That was not measured with direct clients, whose nodes are nearer the limit of their network. `TestClientsLeaveANodeThatLosesMostOfItsCPUTime` fails without the change.
