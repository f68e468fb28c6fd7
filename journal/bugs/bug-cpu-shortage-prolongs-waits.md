# With too little CPU, waits are longer than with the previous release (open)

**Found by** a model developer, in a control run for [the fault matrix](../cost-of-fixes.md#the-fault-matrix).

**Symptom.** Two cases ran once for each build at scale 0.07, on four cores of a busy machine. Every run missed the limit of 2 s.

| Longest write, ms | `f45320d` | `6a63de3` | `66412d4` |
|---|---|---|---|
| `matrix-043` | 1,928 | 10,392 | 5,517 |
| `matrix-032` | 2,172 | 8,327 | 5,419 |

**Cause.** Not traced. `66412d4` [takes no unread heartbeat for silence](bug-resumed-clients-delay-requests.md), which may explain its gain over `6a63de3`.
A likely cause of the rest is that a late node no longer prolongs a client's timeouts by itself, so clients dial more in an overload. No further fix was tried.

**Test.** `overload-starves-requests.sh` is expected to fail. It shows long waits in an overload, and does not compare builds.
