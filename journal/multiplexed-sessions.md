# Many sessions on one connection

**Problem.** Every client ends on a voter, with a socket, a TLS session, a timer and heartbeats. A gateway can take those only if it carries about 20,000 sessions to a voter over a few
connections, and each keeps its own group, epoch, credit and watches, so that the voter still fences it. In `mux`, the connection was the session.

| Option | Why not, or why |
|---|---|
| One gRPC stream for each session | Only v1 has streams, and grpc-go needs goroutines for each. |
| The gateway merges clients into a few sessions, as it does for etcd clients | The voter sees one group and one credit. |
| A session id inside the payload | The read loop would have to decode a message to charge it to an account, and fragments have no such id. |
| **A session id in the frame header, omitted when 0** | Chosen. A single session's bytes are unchanged, so v0.2.0 needs no second code path. |

Only the last was built. Both ends now have a connection (transport, send queue, liveness) and, for each id, calls, slots, windows and an end. A single session is id 0 of the same code.

- **No Accept for a session.** Requests follow its Open in the same packet, and a refusal is its Close.
- **A closed window parks.** It held a goroutine before, which a stalled gateway would have multiplied by 20,000.
- **The server's Close has no priority,** so it follows the session's updates. The session counts against the limit until that frame has left the queue, which bounds the queue if a peer opens and closes without reading.
- **Ending a session waits for nothing.** It counts references instead. With a `WaitGroup` in a pool worker, each of 20,000 closes would have blocked a worker on a task that was queued behind them all.
- **An eviction drops the session's queued messages.** Closing the socket used to free them.
- **One timer for each connection** ticks a sixth of its sessions every 500 ms, and unchanged progress is not sent. 20,000 active sessions without writes receive under 2,000 bytes in 3 s, the pongs.
  While revisions advance, each active session still costs one update every 3 s. Progress for the whole connection would remove that, but must not pass a session's own backlog.

**The library's dependencies.** It linked the server, the memory budget, the listener and the fault gates. The server is now `muxserver`; the budget's hook for upstream replies is `flow/upstream`;
`DialTCP` is in `socket`; and `security` takes its listener as an interface. The accepting half of `security` stays in that package, because it shares the connection type.

## Cost for a single session

`BenchmarkSingleSession`, before and after, alternated on a shared 32-core virtual machine. Median (range) of the time for each call, in µs.

| Setup | Case | Before | After |
|---|---|---|---|
| 3 cores, 5 pairs, 2 to 40 s stolen from the machine in each run; two runs overlapped a build | v1, 1 caller | 134 (60-145) | 126 (77-144) |
| | v2, 1 caller | 120 (60-157) | 121 (82-138) |
| | v1, 64 callers | 8.2 (6.6-21.1) | 9.2 (6.0-15.2) |
| | v2, 64 callers | 6.1 (5.1-11.7) | 6.4 (5.7-7.6) |
| 3 cores, 20 pairs, 3.5 s stolen from the machine in all | v1, 64 callers | 6.3 (4.3-8.6) | 6.1 (4.6-8.5) |
| | v2, 64 callers | 5.7 (4.1-8.4) | 6.3 (4.5-7.7) |
| 1 core, 20 pairs, 0.3 s stolen from it in 71 s | v1, 1 caller | 28.3 (23.9-31.3) | 27.8 (25.7-41.1) |
| | v2, 1 caller | 27.3 (23.6-48.5) | 27.4 (25.1-39.8) |
| | v1, 64 callers | 6.4 (4.4-7.4) | 6.5 (4.3-12.1) |
| | v2, 64 callers | 5.7 (4.8-6.9) | 5.9 (4.6-7.8) |

The first two setups could not resolve 10%, and the second made v2 look that much slower, so we removed the scheduler from the measurement with one core. There the medians of the pairs' ratios
are 1.01, 1.01, 1.01 and 1.03. With 10,000 connections (`BenchmarkManySessions`, v2, 5 pairs) the server used 32.5 µs (30.1-34.9) for each call before and 31.5 µs (27.8-37.9) after,
and 8.4 and 8.5 KiB for each connection. A call allocates 32 bytes more, because it is now its reply's receipt.

`BenchmarkMultiplexedCalls`, with both ends on three cores: 261,000, 218,000 and 189,000 calls/s on v1, and 235,000, 197,000 and 195,000 on v2, with 10 to 11 requests in each write.
