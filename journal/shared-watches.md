# The cost of a stock compare-and-swap, and shared watches

## Problem

20 stock clients with 8,000 compare-and-swaps a second and watches of whole keyspaces made a write wait 3.7 s on 22 cores. Each stock watch had its own library watch, so a node encoded
an event once for each, and the gateway decoded and copied it as often.

## Method

**Wrong guess:** that the scenario at an eighth of its rate on 4 cores would show the cost. Its 18 processes batch nothing at that rate, and system calls and fixed polling hide the rest.
An open loop below saturation misleads too: 239, 230 and 202 us a request for the first three builds below, because a server with spare CPU sends smaller packets.

So one v2 node and one gateway got a core each, with the data in memory, and 20 clientv3 clients kept 400 swaps in flight. Values had 2 KiB on average and up to 16 KiB.
Ten watches covered all keys, and every event was counted. Three rounds of all builds in turn, 48,000 swaps each, with 0 to 2.4% stolen time. Neighbours moved every figure by up to 40%.

| Build, each with the ones above | Swaps a second | Gateway, us a swap | Node, us a swap |
|---|---|---|---|
| 23fd7b8 | 5,614, 5,335, 7,313 | 161, 174, 130 | 136, 122, 84 |
| [our own HTTP/2 server](own-http2-server.md) | 10,638, 8,630, 7,530 | 91, 113, 112 | 68, 79, 107 |
| shared watches | 14,322, 11,105, 9,441 | 65, 89, 94 | 51, 60, 82 |
| requests fill one pool connection before the next | 14,448, 14,808, 11,660 | 63, 66, 82 | 54, 48, 60 |
| one allocation for a batch's events (reverted) | 14,398, 13,274, 11,163 | 68, 66, 79 | 50, 61, 72 |

Other packages changed between the builds too. Without watches, the server alone took a gateway from 132 to 75 us, in one run.
In the scenario at an eighth of its rate, filling one connection first cut the nodes' packets by 16 to 20%, 12 to 27% and 4 to 10% in three pairs. CPU time and the longest write did not differ.

## Roofline

A swap moves 27 KiB through the gateway's sockets: 2 from the client, 2 to the node, 2 back as the event, and 20 to the watches. The profile had 20 us in system calls and 4 us in copies.
The gateway is thus within about three times its floor. The rest is flat: allocation 9%, contexts and timers 7%, decoding 5%, converting and encoding events 7%.
Encoding an event once for all streams could save most of that last part, and was not built.

At 15,000 swaps a second, three gateways need about 0.4 cores each. Ten nodes on one machine would write 300 MB/s of such values to their logs, which is all that its disk takes.

## Sharing

| Option | Verdict |
|---|---|
| A cache of recent events for each range, which new watches read | Not built. It needs its own budget, and its own rules for compaction and uncertain revisions. |
| Join a running watch at creation | Under load it has always passed the new one's start revision. |
| Start alone, and merge when both have last delivered the same revision (kept) | The node checks each start revision as before, and no event is filtered or stored. |

Idle watches never merge, and cost a node what they did. A watch that has no room leaves its feed, and merges again once it has caught up.
A feed's cursor is ahead of its subscribers during a delivery, so a session then reports the progress that it knew before.
