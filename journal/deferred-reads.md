# Reads that wait for credit

## Problem

On 12 cores, and at three times the planned load, [reads waited ten times as long as writes](quiet-machine-runs.md). The load fits on average: after a shortage, nodes served 55,000 to 65,000 of the 41,000 reads offered each second.

A log of each node's queue explained the rest. In one shortage the site fell 60,000 reads behind, which is 1.5 s of load, and the queue's delay reached 2 s. But the longest read took 9 s.
With 8,000 sessions on a node, credit is 1 or 2. Of 40,000 clients, some have ten reads in those seconds, and they pass the whole queue once for every two.

## Options

| Option | Verdict |
|---|---|
| A minimum credit of 16 | Not built. A lasting overload would then queue 16 reads for each session on the node, so that every read with a deadline expires there, and its onset would bring eight times as many. |
| Order the node's queue by each read's age in its client | Not built. A light session would wait as long as the backlog of its group's greediest. |
| **A read that has waited for credit says so, and has its own queue** | Chosen. Deferred reads get up to four fifths of a group's tokens for reads, so they usually start at once. When all other sessions are backlogged, a light one has the remaining fifth. |

`TestReadBeyondItsCreditDoesNotWaitForTheBacklogAgain` stalls a node with 8,000 clients for 1 s. The longest read takes 2.46 s in one queue and 1.1 s in two. After a stall of 3 s it takes 8.75 s in one queue, **9.67 s in two with equal shares**, as first built, and 4.99 s with four fifths. Its gain on real processes was not measured by itself.

A client of v0.2.0 sends no such flag, and waits as before.
