# Campaign blocked after a failed Proclaim

**Found by** a model tester of the changes to the etcd API and the locks, on real processes.

**Symptom.** A leader whose key was deleted got `ErrNotHeld` from `Proclaim`, called `Campaign` again, and waited until its context ended.

**Cause.** The fix for shared locks made every acquisition wait for the release of the previous one.

**Fix.** A `Campaign` that starts after such a `Proclaim` releases the lost leadership. One that was already waiting still needs the `Resign`.
A `Lock` still needs its `Unlock`: the library cannot tell its former holder from another goroutine.

**Cost.** If goroutines share an `Election`, and one campaigns between another's failed `Proclaim` and its `Resign`, that `Resign` ends the new leadership.

It gets `Lost` before its key is deleted, so there are never two leaders. An `Election` for each goroutine, even on one lease, is not affected.

**Failed attempt.** We let such a `Campaign` record that a `Resign` is owed, and made the next `Resign` return `ErrNotHeld` without effect.
The shared case passed. But a single goroutine then could not resign, and kept the leadership until its lease ended.

Both programs make the same calls on the same value: a failed `Proclaim`, a `Campaign` that wins, a `Resign`. One needs the key deleted and the other
needs it kept. Only a `Campaign` that waits or fails separates them, which is this bug again: a program for `f45320d` would never lead again.
Nor does the calling goroutine or its context: one candidate may campaign in one goroutine and resign from another at its shutdown. So no fix keeps the released API.

**Tests.** `TestCampaignAfterAFailedProclaimWinsAgain`. `TestResignAfterAnotherGoroutinesCampaignSparesIt` is expected to fail.
[`Election.Acquire`](../shared-election-holds.md) does not have the problem.
