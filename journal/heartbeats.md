# Heartbeats

## Problem

A client with only watches must notice a paused node within a second, so a node cannot be silent for long. With one heartbeat each 500 ms on
each of 40,000 sessions, heartbeats were about 70,000 of 215,000 client messages a second, by arithmetic. Sending updates, most of them
heartbeats, was 26% of a node's CPU at full load.

## Options

A client gets about two replies or events a second, at random times. If they count as heartbeats, an interval T needs λe^(-λT) / (1 - e^(-λT))
heartbeats a second.

| Interval / silence timeout | Heartbeats a second, computed | Outcome |
|---|---|---|
| 500 / 900 ms, replies ignored | 70,000 | the baseline |
| 750 / 1,100 ms, replies counted | 22,000 | tried; the routing tests that require watches to move within 1 s failed |
| 600 / 900 ms, replies counted | 33,000 | kept: detection is no slower |

Sharing one liveness check among the clients of a process would help only a benchmark, where thousands share one.

Only the transport sees replies, so heartbeats moved there: one goroutine with a timing wheel, in place of a timer and a wake-up for each session.
Progress notices still come from the store, every 3 s.

## What it gained

Less than expected. At 60% of the load, sending heartbeats is now 6.6% of a node and sending other updates 6.6%. But the machine's total at full
load fell only from about 25 to 24 cores, in single runs with other work present. The scheduler spent most of the saving on looking for work; see `system-calls.md`.

## What went wrong

A transport that sends its own heartbeats hides a store that has hung behind it. `TestRequestsSurviveIdleTime` caught this: its client waited
20 s on a paused backend. A client's probe now stops the heartbeats until the store itself has answered.

## A shorter tick

The wheel's tick went from 25 to 5 ms. By arithmetic a node's burst shrinks from about 165 heartbeats to 30, and the mean silence grows from 563 to 593 ms, which saves 8% of them. It was not timed by itself.

## Later

Progress now travels with replies and heartbeats. An interval of 900 ms was tried and reverted; see `packets.md`.
