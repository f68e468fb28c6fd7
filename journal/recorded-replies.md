# The budget of recorded replies

## Problem

v0.1.0 evicted a writer past 256 MiB of replies only if its last write was 100,000 revisions old. A failed compare takes no revision, so 1,500 "create, else get" transactions on a key
of 1 MiB held 1.5 GiB. A writer that never acknowledged was never the least active, and could keep a million replies.

## Options

| Option | Verdict |
|---|---|
| Drop the minimum age | The horizon is a revision. It would reach the head, and every new writer would get an unknown outcome until somebody else wrote. |
| Forget writes that had no effect | A delayed copy could then succeed, after its client was told that the compare had failed. |
| Take a revision for each failed compare | Clients can see that, and etcd does not do it. |
| Discard replies apart from writers, by change sequence | **Chosen** for the bytes. The writer's record stays, so the horizon does not move. |
| Give the horizon and the client's floor a sequence | **Chosen** for the count of writers. |

With one budget, eight replies of 32 MiB would displace everyone's, so large and small replies have one each. A discarded small reply raises a mark in its writer's record.
That mark also refuses the writer's earlier writes that are still on their way. A gateway is one writer for many clients, so a large reply, which can be displaced within a second, leaves a small error in its own slot instead.

A session's idle updates carry the released sequence, and the library sends it only with the revision that it came with. Sequences are reused after a restore, but revisions are not,
so the pair stays ordered. A client of v0.1.0 sends none, and can still be refused after 200,000 writers in a row have taken no revision.

## Cost

`BenchmarkRecord`, 40,000 writers, two runs each on a busy machine:

| Version | ns for each write | Bytes for each writer |
|---|---|---|
| v0.1.0 | 733, 792 | 262 |
| Every reply in an index by age | 2,915, 2,017 | 363 |
| Without the small reply to a writer's oldest pending write | 1,095, 1,120 | 324 |

The index was expected to cost 300 ns; a delete in it misses the cache at each level. A writer has at most one exempt reply, so the count of writers bounds them. "The writer's latest reply" would not do
as the rule, because a replica that loads a checkpoint orders them differently, and replicas must discard the same ones.
