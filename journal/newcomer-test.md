# A newcomer's test of the manual

The manual had been cut from 68,000 to 32,000 words, and most of its procedures had not been run since. A model that had
not seen the project followed it literally.

## Three changes

It started from the README and the architecture page, and made three throwaway changes, each with a test: a gate on a
node's goroutine count with a threshold in the plan, that count as a field of `replication.Status`, and a checker rule
against a read at a revision above its reply's. Each place was two links from the README, every named file and function
existed, and the tests passed at the first attempt. The upgrade suite was not run. These facts had to be found in the code:

| Change | Missing or misleading | Now |
|---|---|---|
| gate | How a gate reads a node's status, where a node fills it, and where the test's fake does. | Named. |
| gate | Unmodified etcd has its own seed gate and preflight list, so a gate in `checkSeed`'s last line or in `listChecks` skips it. | Stated. |
| gate | `addGate` was said to "show" a gate, but its failure also refuses `run`. | Stated. |
| field | The struct does not show removed numbers: 62 looks free in `Status` and is reserved. Five of its 63 numbers are left. | The step points to `schema.txt`, and to a nested struct. |
| field | The schema test passes if `-update` is forgotten. Five fields of other changes were missing from `schema.txt`. | The step says that only the update protects a number. |
| rule | "Invariant" was undefined, and its numbers 1 to 5 differ from the promises' P1 to P7. An unlisted rule counts as a limit. | Both are stated. |
| words | The README used "site" and "invariant" undefined. The glossary lacked step, task, position and digest. | Defined. |

## The procedures

Each ran once on loopback addresses, with TLS, three nodes in a cluster, a few keys and no load. None showed a bug.

| Page | Run | The text lacked |
|---|---|---|
| install | certificates, processes, `init`, `preflight`, `run` | That `init` asks the target and the orchestrator. |
| membership | `replace`, `add` of two, `remove` of two | Nothing. |
| recover | backup by both commands; restore into a source at new addresses, from a data directory into the target, and with `--sole-cluster`; import of etcd 3.7; `etcdutl` restore of a backup | `import --endpoints` needs `--identity` with TLS, and otherwise fails with `EOF`. |
| migrate-etcd | etcd 3.7 to v2, with a rollback, the retire and the steps after it | `cutover certs`. A plan with "only the target" is refused without `orchestrators`, and its gateways need other ports. |

## What the cut had lost

Eleven earlier pages for users were compared with the new ones, `--help` and the Go documentation. Nearly all that had
left the manual was in one of the last two, or was an internal timeout. These returned:

- A v2 target's `identity` can read and write every key, and an operator's backup has every key.
- The reserved key may be deleted only once no process runs with the earlier plan.
- When to restore an etcd cluster by hand, and the command that deletes its reserved keys.
- `Config.Gateways` takes only dedicated gateways.
- Puts are refused if the database fills while a seed or a verification holds the compaction. The shorter text had said
  that this cannot happen.
- How to raise the feature version when a node is lost.
