# A repeated `retire` cut off a source-only npm `etcd3` lease holder

**Found by** a model tester of `retire`. A gateway-only npm client ran on the same host. In 4 of 5 runs, `retire` was refused 5 to 17 times
and then succeeded, 45 to 73 s after `run`. The leased key was deleted.

**Cause.** [The earlier fix](bug-retire-needless-redials.md) keeps a report across a GOAWAY only if the connection had a slow return.
An npm keepalive stream has none, so each GOAWAY hid it until 12 more streams had ended.

**Fix.** An npm connection also counts as returning after 12 ended streams. The node keeps that report for 20 s after the GOAWAY,
even without a new connection, because the npm client redials only when it next selects that node.

**Cost.** An npm client that lists the gateways, and has had 12 streams ended on one connection, blocks `retire` while its host has an npm stream on the source.

**Test.** `TestReturningNpmStreamIsReportedBeforeItsClientRedials`. On real processes, with 1, 3 or 5 nodes listed, every `retire` was refused until 130 s after `run` in 4 of 4 runs.
