# Idle connections without goroutines

## Problem

With TLS, the longest writes of a migration were 100 to 200 ms, mostly in the seed and the first move. Whole-run profiles were flat.
A profile of all processes, cut to the interval of each slow write and compared with the run's average, was not. Of nine such intervals at scale 0.7,
four had a node's collection, two had page faults on new memory, and most had a burst of session updates.

A node had two goroutines for each of 8,000 connections, and the generators had 160,000. Each collection scanned those stacks, and each message woke a goroutine whose stack had left the cache.

## Options

| Option | Outcome |
|---|---|
| The poller reads and decodes | Not built. Every decoder would have to resume inside a frame, and one blocked read would stop all connections. |
| A would-block error through the wrappers | Not built. A delay fault reads ahead on another goroutine, and an application's own wrapper might treat the error as final. |
| **Park between messages** | Chosen. After a whole message each layer says whether it holds input. If none does, the goroutine ends, and the next event starts a new one. Inside a message a read blocks as before. |
| Resumed readers share a queue and a few goroutines | 0.2 to 0.8 cores less in two runs. Dropped: behind a long run queue it can read only 32 sockets in a pass, and the client's [pacer](overload-leases.md) relies on 256. |

The sender and the receiver of a session's updates park in the same way. A new goroutine grows its stack to 8 KiB at once, while it has one frame to copy.
`crypto/tls` does not show its buffers, so a one-byte read against a socket that times out at once finds whether it holds a record.

## What it gains

Through the first promote with TLS, one run for each figure. Times are in ms.

| | Before | Parked |
|---|---|---|
| Scale 0.7, busy host: longest write in the moves | 189, 118, 94 | 38 |
| The same: write p99 in the moves | 57, 52, 37 | 19 |
| Full size, with the 5 ms heartbeat tick: longest write in the moves | 40 | 30 |
| The same: write p99 in sync mode | 28 | 24 |
| A server's memory for a TLS connection, three alternated runs | 27 KiB | 18 KiB |

**Wrong guess:** that it would save about two cores. The total stayed at 22 to 23: reading fell by about 0.7 cores, and starting and ending goroutines took most of that back.
A new plaintext connection costs a server 10 to 19% more CPU.

An independent review found two defects, both fixed with tests. `Client.Close` could return before its sockets were closed. And the probe dropped an error that `crypto/tls` reports only once.
