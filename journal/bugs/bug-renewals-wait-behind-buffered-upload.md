# Renewals waited behind an upload that the path had buffered

**Found by** a model tester of the clients, with a proxy that forwarded 100 kB/s and buffered seconds of data. `f45320d` fails at 250 kB/s already.

**Symptom.** With a TTL of 3 or 6 s and two concurrent puts of 1.4 MB, 11 of 12 leases lapsed or expired. Ten clients dialed 3 to 13 times and failed both puts
after 50 s. Without a lease, or with a TTL of 10 s, the puts finished in 29 s.

**Causes.** A renewal overtook an upload only in the client, not the bytes that a proxy had accepted. And a v1 node sees no frame before the end of its gRPC message,
which held 128 KiB. Its acknowledgements were thus 1.3 s apart, longer than the timeout of the ping that followed the renewal, and the puts started again on another node.

**Fix.** A session's client writes batches of 8 KiB. From its first `Grant` it also sends a marker after each 16 KiB without priority, which the node echoes.
The markers in flight are limited so that their round trip exceeds the shortest one by an eighth of the shortest TTL. The window never falls below 64 KiB,
because other traffic can cause that delay too.

| 26 clients with two puts each, on real nodes | Failed puts | Lapsed leases | Dials |
|---|---|---|---|
| without the ping after a stall (`75a996e`) | 43, 32, 44 | 26, 26, 26 | 71, 56, 114 |
| with that ping, run alternately | 30, 44, 32 | 26, 26, 26 | 58, 80, 75 |
| with the window alone | 5 | 18 | 12 |
| with the window and small batches | 0, 0, 0 | 10, 0, 0 | 0, 0, 0 |

The first two rows refute the suspicion that `75a996e` had made this worse. The run with 10 lapses shared its two cores with a compiler, and was not traced.

**Failed attempt.** A window that changed by one marker for each echo oscillated: in a model with a round trip of 100 ms it left a fifth of the link unused.
It is now computed from the rate during each marker's round trip.

**Cost.** A system call for each 8 KiB of an upload, and an echo for each 16 KiB. Through an unthrottled proxy, 100 puts of 1.4 MB took 4.6, 4.9 and 5.9 s, against 6.6, 3.1 and 4.5 s, alternately on a shared machine.
After 1 s without an upload the window starts again at 64 KiB, and at most doubles in a round trip. One frame type and one field of Accept are new, so the window needs upgraded nodes: with older ones no put failed, but every lease lapsed.

**Regression (partly fixed).** A model tester of this fix found that a put of 1.4 MB after a pause took five or six round trips with any TTL:
2.87 s against 1.12 s, at a round trip of 400 ms and a TTL of 60 s. A TTL of 10 s or more then started no window, and that put took 0.55 s.
On the buffered uplink such a renewal timed out and used another node, as before the window: ten clients with a TTL of 10 s had no lapse and no failed put,
and 10 dials against 0 with the window.

**Second regression.** A model developer then gave all connections one buffer, as a router does. At 100 kB/s, leases of 10 and 20 s lapsed behind two such puts, as with `f45320d`.
Every TTL has a window again, and from 10 s it starts at 24 KiB for each second of the TTL. None of ten such leases lapsed, and no client dialed.
With 52 KiB for each second, the lease of 10 s still lapsed. The cost is in the longest put of 1.4 MB after a pause:

| Link, through a proxy that terminates TCP | `f45320d` | TTL of 10 s | TTL of 3 s |
|---|---|---|---|
| round trip of 400 ms | 0.6 s | 1.3 s | 2.1 s |
| round trip of 100 ms, and up to 250 ms of jitter each way | 0.8 s | 1.8 s | 3.2 s |
| saturated downlink | 0.9 s | 1.6 s | 4.8 s |

**Still open.** The last column. `TestKnownIssueUploadWindowDelaysAPutOnADistantLink` is expected to fail.
With packets delayed in a TUN device instead, for a round trip of 400 ms, the longest put of `f45320d` also took 3.0 to 3.2 s, against 3.1 to 3.4 s.
But it completed 8 or 9 puts in 20 s, against 5 with a TTL of 3 or 6 s.

**Failed attempts.** Both traded the put's delay for a lost lease.

- On a path of over 150 ms, we estimated the rate from each burst's queueing and let the window grow fivefold in a round trip. The column became 1.4, 2.7 and 3.5 s.
  But a shaper's burst allowance looks like a fast link: behind one of 1 s, at 100 and 250 kB/s, both leases of 3 s lapsed, and neither did before.
- We kept the window across pauses. In the model of `upload_window_test.go`, a renewal then waited 3.8 s on a link that had slowed meanwhile.

**What remains** of the lapses belongs to the known issue of too little network: the link must carry the initial window within about a third of the TTL.

**Tests.** `TestPathBuffersLittleAheadOfARenewal`, `TestEveryLeaseLimitsUploads` and `TestUploadIsWrittenInSmallBatches` in `client`, and `upload_window_test.go` in `internal/wire/mux`.
