# Campaign blocked after a failed Proclaim

**Found by** a model tester of the changes to the etcd API and the locks, on real processes.

**Symptom.** A leader whose key was deleted got `ErrNotHeld` from `Proclaim`, called `Campaign` again, and waited until its context ended.

**Cause.** The fix for shared locks made every acquisition wait for the release of the previous one.

**Fix.** A `Campaign` that starts after such a `Proclaim` releases the lost leadership. One that was already waiting still needs the `Resign`.
A `Lock` still needs its `Unlock`: the library cannot tell its former holder from another goroutine.

**Cost.** If goroutines share an `Election`, and one campaigns between another's failed `Proclaim` and its `Resign`, that `Resign` ends the new leadership.

**Test.** `TestCampaignAfterAFailedProclaimWinsAgain`.
