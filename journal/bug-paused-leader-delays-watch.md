# A watch is stale for over 2 s when the leader pauses during a rollback

**Open.** Found by `split-ownership.yaml --scale 0.1 --seed 9` on 8 cores of a busy machine, in [one run of six](bug-link-cut-exceeds-two-seconds.md#fix).

**Symptom.** One watch of a group on the target was stale for 2,066 ms in step 8, where the target's leader pauses as it applies the rollback's epoch. No event was skipped.

**Cause.** Not traced, and no fix has been tried. It has no test but that scenario.
