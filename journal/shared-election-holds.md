# An acquisition is a value of its own

**Problem.** Goroutines share an `Election`. One's `Proclaim` fails, another's `Campaign` wins, and the first one's `Resign` ends that leadership
([history](bugs/bug-campaign-after-loss-blocks.md)). `Resign` has no argument that names a leadership.

The manual of v0.2.0 specifies the same three calls for one goroutine: the `Campaign` resigns first, and a later `Resign` ends the new leadership.

| Option | Shared `Election` | The documented program |
|---|---|---|
| `Campaign` waits for the `Resign` | right | never leads again |
| The first `Resign` has no effect | right | keeps the leadership until its lease ends |
| `Resign` acts only for the goroutine that campaigned, read from the stack trace | right if each contender stays on one goroutine | keeps the leadership if it campaigns in the background and resigns at shutdown |
| Disable the implicit resignation once two calls have overlapped | unchanged: the failing order has no overlap | unchanged |
| `Campaign` returns a hold | right | does not compile |
| **Add `Acquire`, which returns a hold** | right with `Acquire` | unchanged |

The second was tried earlier; the others were reasoned. The third is a guess about the program, and a wrong one leaves a leader that cannot resign, which is worse than the bug.

A `Hold` or `Leadership` is a private contender that is used once, so it shares all its code with the older methods. Neither set of methods sees the other's acquisitions.

**What remains.** With `Campaign` and `Resign`, the order above still ends the new leadership. Its holder gets `Lost` before the key is deleted, so there are never two leaders.

**Tests.** `TestFormerLeadershipSparesTheNextOfASharedElection`. `TestResignAfterAnotherGoroutinesCampaignSparesIt` is expected to fail.
