# A loop of `pause` or `resume` starved a promote or a move

**Found by** the model that fixed the [same delay of recoveries](bug-repeated-pause-delays-recovery.md). With a `pause` in every tick of the simulation,
`rollback all` never reached its second group.

**Cause.** Each such step raised the site's version and step serial, even if it changed nothing. The version made a forward step's decision, and every route update, stale.
A move also ended only once a polled status showed the latest serial, which had risen again by then.

**Fix.**

- A pause or resume that repeats the site's latest version changes only the history and the audit log.
- A pause holds no move back, so it no longer supersedes a route update toward the source.
- A move waits for the serial of its own last decision. Every update with a later serial belongs to that move.

The first rule alone leaves a loop that alternates, or several scripts that disagree. Such a loop still holds a forward step, as each of its pauses must.

**Cost.** None.

**Test.** `core` TestRepeatedPausesAndResumesStarveNoStep and TestPauseSupersedesOnlyARouteUpdateTowardTheTarget.

**Logs of unreleased builds.** A model tester of this fix showed that a log of `9024aa3` with a repeated `pause` replays to another state, in which a finished `rollback all` runs again.
Logs of `f45320d` replay unchanged. Format 3 had not been released, so no code keeps its earlier meaning: empty the replicas of such a build and run `cutover resume`.
