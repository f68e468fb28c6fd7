# A download through a gateway ended the client's lock

**Found by** a model tester, on real processes.

**Symptom.** The holder of a lock with a TTL of 10 s read 8 MB on a downlink of 2 Mbit/s. Every renewal timed out. A direct client kept its lock.

**Cause.** The replies waited behind about 0.9 MB in the gateway's socket. After a timeout a direct client renews on another connection, but a gateway's sessions share one.

**Fix.** Every accepted connection of the multiplexer limits its unsent bytes to 64 KiB. The longest renewal then took 1.3 s.
That does not reach the buffers of a proxy. So if a renewal times out during a transfer, its fallback session gets a second connection to the gateway, which ends with that session.

| Rejected | Why |
|---|---|
| The socket option alone | A proxy's buffer has the same effect, and a direct client survives that. |
| A second connection after every timeout | In an overload all clients would add a handshake. |
| The standby connection | A client with one gateway address has none. |
| A download window, like that of uploads | It needs new frames, and would slow every lease holder's downloads on a distant link. |
| Accepting a late reply | It helps only while the delay is below two thirds of the TTL. |

**Cost.** `BenchmarkRenewalDuringLargeReply` sends 256 MiB over loopback. Three alternating runs on three shared cores, in which the machine lost 0.1 to 47 s of stolen CPU time each:

| Seconds for the reply | Before | After |
|---|---|---|
| v1 | 1.13, 0.87, 0.84 | 1.20, 1.03, 1.05 |
| v2 | 0.73, 0.58, 0.55 | 0.80, 0.54, 0.82 |

So such a download is probably 10 to 20% slower. `BenchmarkSingleSession` varied more between runs than between the versions.

**Tests.** `TestKernelQueuesLittleAheadOfARenewalsReply` and `TestRenewalPassesABufferedDownloadThroughAGateway`.
