# Idle sessions at a retire

## Problem

With forwarding, the longest write of `zorvanne-short.yaml --tls` moved into the `retire` step, and missed the limit of 100 ms in three runs of three. No test had shown it.

A retired node closed all its library sessions, so that their clients would dial again and be forwarded. But each of the target's 40,000 clients keeps an idle session on the source,
and learns of the retire only with its next progress notice. Until then it replaces that session, with a TLS handshake. That cause was read from the code, and not profiled.

## Options

| Option | Verdict |
|---|---|
| Close a fixed number each tick | About half of the clients would still dial once. |
| Never close an idle session | A client that lists one source node could keep a useless one for good. |
| Close the active ones at once, and the idle ones 5 s after the node last served | Built. A node that restarts as retired has not served, so it delays nobody. |

## Figures

An otherwise idle 32-core machine, alternately with v0.2.0. Every run kept its invariants. Times are in ms.

| Build | Longest write in `retire` | Longest write | With the leader killed | Worst group's p99 | Seed, s | Stolen, % |
|---|---|---|---|---|---|---|
| before (52e7df0) | 101, 171, 134 | not captured | not captured | 27.5; under 25 twice | 32, 26, 27 | 0.9, 0.1, 0.1 |
| v0.2.0 beside it | 74, 62, 56 | over 123, 75, 56 | not captured, 107, 112 | 37; under 25 twice | 43, 30, 27 | 2.1, 0.3, 0.2 |
| after (8833024) | 67, 43, **134** | 74, 63, **134** | 150, 87, 106 | 23, 21, 20 | 28, 38, 30 | 0.4, 0.1, 0.2 |
| v0.2.0 beside it | 74, 36, 39 | **102**, **163**, 50 | 102, 92, 80 | 26, 19, 17 | 58, 28, 23 | 0.5, 0.2, 0.1 |

One run after the fix still had its longest write in the `retire`, and the cause is unknown. The step takes 6.6 to 7.1 s, against 5.8 s.
