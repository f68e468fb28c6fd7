# A silent cut stalls the streams of npm `etcd3` (open)

**Found by** a model tester of the clients. An npm client that was cut off from one gateway had stale watches and lost a lease. With gRPC keepalive pings it lost its connections every 10 s.

**Cause.** grpc-js 1.14.7 sends no pings by default, and has no timeout of its own for a handshake. The gateway cannot end a stream that its packets do not reach, and the other gateway has no part in it.

**Tried.** Twelve clients with a TTL of 20 s reached two gateways through proxies, one of which dropped all bytes for 40 s. There was one run of each:

| Case | Current watches | Leases |
|---|---|---|
| no cut | 12 | 12 |
| no pings | 6 | 8 |
| a ping every 6 s, with a timeout of 2 s | 9 | 10 |

Without a cut, a gateway and etcd behaved alike for 45 s. Both closed an idle watch's connection with `too_many_pings` at every fourth ping of 1 or 2 s, and never at 5 or 6 s.
That policy is etcd's default, and stays: a shorter interval would not help a stream that reopens on the same host. It may explain the tester's disconnections, whose settings were not recorded.

**Test.** The script `silent-cut-stalls-npm-streams` ([since replaced](../test-suite.md)) is expected to fail.
