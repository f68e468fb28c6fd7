# Keys of etcd's v2 API were left behind

**Found by** a model tester. A source with `--enable-v2` passed `preflight`, `run` reported `verified`, and `retire` said to stop the only cluster with those keys.

**Cause.** Neither a snapshot nor a watch has the v2 store, and nothing looked for it.

**Fix.** The inspection refuses a source that serves the v2 API. The first `seed` now runs that inspection too; before, only `run` and the verification after the seed did.

**Rejected:** refusing only if `/v2/keys` lists a key. The listing hides names that start with `_`, and a v2 client could write one later. The cost is a rolling restart of a source whose v2 API is enabled and unused.

**Limit.** The keys of a v2 API that has been switched off cannot be read, by us or by any client.

**Tests.** `TestSourceWithTheV2APIIsRefused` and `TestFirstSeedIsRefusedByTheInspection`.
