# One refused peer hid another in the log

**Found by** `TestOlderPeerIsRefused`, which failed once on a busy machine. For 60 s a node logged only one of its two outdated peers.

**Cause.** All refusals shared one line in 5 s, and the same peer redialed first each time.

**Fix.** Each member has its own limit. A connection that names no member still uses the shared one.

**Cost.** Up to one line in 5 s for each peer.

**Test.** `TestRefusalOfOnePeerDoesNotHideAnother` in `internal/consensus`. The test that failed is unchanged.
