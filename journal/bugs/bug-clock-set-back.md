# A clock that was set back defeated the revision jump

**Found by** the model that designed the jump; see [revision-gaps.md](../revision-gaps.md). In the simulation, a source that is restored with its clock an hour behind answers below revisions that clients have seen.

**Cause.** The jump's end came from one node's clock. A clock behind the revision also gave every restore of one backup the same branch id.

**Fix, in part.** From feature version 3, a resume or transition carries a lowest revision: the orchestrator's clock less 5 s, or one above the other cluster if that holds a fork. A primary that is below it jumps again before it serves.
A branch id is the clock's reading, even if that is lower than its parent's.

**What remains, and why.** A restored primary that resumes without an orchestrator, or whose orchestrator's clock is behind too, can reuse revisions. We looked for a way around the argument that this cannot be fixed:

| Idea | Why it fails |
|---|---|
| A random distance | It makes a reuse unlikely, but of two restores the later is lower half of the time, so tokens still fall. |
| Wait until the clock passes the last jump on disk | The jump that matters was lost with the disks. One jump into the future would also block every later restart. |
| Jump when a client reports a higher revision | A new client is served before any old one returns, and any client could exhaust the revisions. |
| Jump to the largest revision | It works once. |

In general, restore one backup twice with the same clock and no other party. The two runs have the same inputs, so the second cannot always end above the first.

**Cost.** A primary that was unproven for over 5 s jumps twice. An orchestrator's clock that is far ahead now moves the revision there, as a node's does.

**Test.** `simulation` TestRestoreWithAClockThatWasSetBackReusesNoRevision; `state` TestJumpWithAClockThatWasSetBack. It was not run on real processes.
`knownissues` TestSecondRestoreWithAnEarlierClockReusesNoRevision shows what remains, and is expected to fail.
So is `simulation` TestKnownIssueEarlierClockReusesRevisionsAtFeatureVersion2.

**Later.** `cutover restore` also exceeds every revision that a running party reports, and no longer trusts too early a
backup time; see [bug-early-backup-time-lowers-revisions.md](bug-early-backup-time-lowers-revisions.md). The argument
above still holds without such a party.
