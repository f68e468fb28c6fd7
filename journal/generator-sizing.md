# Fitting the generators and the checker to five times the load

## Problem

At the planned load the generators took 7.8 of 32 cores. For `wide.yaml` and for `heavy.yaml` at scale 5, `PlanShares` started 50 and 40 processes of about 1.1 GB each.

## What the profiles showed

One generator with 3,000 clients behind TLS gateways had a flat profile: 16% system calls, 12% the scheduler, and no other function above 4%. Nearly all of it is the client library, which is
under test. Its live heap was 108 MB, a third of it the input buffers of `crypto/tls`, and its resident set 556 MB. The difference is the garbage that `gcpace` allows each process.

So the cost follows the number of processes. Each has its own garbage allowance, and wakes up for its own few requests. The limits that set that number assumed direct clients with four sockets each, and a request rate at which every request misses the cache.

## Change

A process now takes 16,000 sockets, at two for a client behind gateways, and 200,000 watches. The requests of a client with at least 500 a second count as 0.4: they cost 36 µs against about 90.
That gives 25 and 12 processes, and the same 10 for the planned load with direct clients.

One run each of 15 s without a migration, on five cores of a shared machine, with 0.1 to 0.3% of stolen CPU time:

| Load | Processes | Cores | Peak memory | p99 lateness |
|---|---|---|---|---|
| `wide.yaml` at 0.08, two gateways, TLS: before | 4 | 1.23 | 2,523 MiB | 52 ms |
| after | 2 | 1.07 | 1,699 MiB | 33 ms |
| `heavy.yaml` at 0.5, with a tenth of the keys and 16-byte values: before | 4 | 1.37 | 2,296 MiB | 15 ms |
| after | 2 | 1.03 | 1,354 MiB | 10 ms |

Larger processes have a price. With 8 generators in place of 10, [the planned load](planned-load-through-gateways.md) had a p99 lateness of 9 to 11 ms against 4 to 8, and on two cores
one generator for 4,800 clients ran 10 s late. So the first 12 processes keep the old size of 4,000 clients, and the first row's gain applies only beyond 48,000.

All clients of a process also shared one `Credentials`, and with it one limit on concurrent handshakes. A gateway's failure on three cores then made requests wait 2.5 to 5.3 s, against 1.9 s
with a limit for each client. A generator now loads 64 copies.

## The checker

It checked 10.3 million records of `heavy.yaml` in 7.1 s, with 22 s of CPU time and 0.8 GB. Decoding three times is 36% of that, map lookups 17%, and the serial replay 2.5 s.
It was left alone: it runs after the servers have exited, so it has the whole machine, and by extrapolation 200 s at scale 5 take it under a minute on 32 cores.
A dense table of keys in place of the map could gain at most 17%, and lease keys are sparse.
