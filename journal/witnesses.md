# Witnesses of a reverted disk

## Problem

A reverted volume passes every local check, so v0.3.0 [assumed](assumption-attempts.md) that it does not happen. A model tester showed four losses on real processes.
In each, some party had the evidence, or could have stored it, and was not asked.

## A standalone source

It resumed by itself after 1 s, and an orchestrator or a bridge had that long to fence it. Before the first step no orchestrator knew the site.

| Option | Result |
|---|---|
| Wait longer | A timer. Not built. |
| Every standalone primary waits | [Built and reverted](assumption-attempts.md): a cluster without an orchestrator never restarts. |
| Only tell the orchestrator of the site at `init` | That gives a watermark, but the fence still races with the 1 s, and a stopped orchestrator sends none. |
| A minimum epoch in the client's configuration | It protects only clients that were reconfigured. Not built. |
| List the planned target in the topology as the mark | Every client would dial a cluster that holds nothing. Not built. |
| The source stores that an orchestrator knows it, and then waits for that orchestrator | Chosen. |

`init` submits a `resume`, which needs no new log format. The orchestrator derives the registration from its state, and stores nothing for it.
`Control.RegisteredEpoch` holds for one epoch, so a restore, an override and a retire end it without a rule of their own. A `cancel` ends it explicitly, since the orchestrator may then go.
The source is registered only once the target has answered. A restarted orchestrator verifies nothing without the target, so a site whose target is not built yet would stay down after a power loss.

**Cost.** A registered source whose quorum restarts serves nothing while the orchestrator is down, or has restarted too and [lacks most of the target](bugs/bug-unused-target-blocks-source.md). An async primary already waits like that.
`status` names the override. With an orchestrator it resumes without the 1 s. The plan's topology reaches clients from `init` on, and a second `init` after the loss of the source's disks is refused.

## Any other standalone primary

A retired target must restart alone, because its orchestrator may be gone. Bridges and dedicated gateways poll it anyway, so they keep the orchestrator's watermark in memory (`replication.Witness`), and fence a restart that lacks it.
Gateways also send the bridges' fence for an ended epoch. Both still race with the 1 s.

Both also [fence an async primary](bugs/bug-standby-verifies-reverted-primary.md) that is still unverified.

A lagging node may still show an earlier restart, which ends before the watermark. So only a branch that is newer than the watermark's counts.

**Cost.** A gateway's key may fence a cluster outside sync mode; it could already delete every key. A whole site that is reverted under a running gateway now needs an override.

## A disk that returns after its replacement

| Option | Result |
|---|---|
| Treat an empty disk as a declaration | Any older backup of that node is then refused. It misses a replacement by an older disk, and pollers that draw different numbers stop the new disk. |
| No record: refuse every log that ends after a restart's lower bound | A polled leader that appends and then crashes would need an operator. |
| Record the disks of an unverified poll, and refuse another one whose last entry is replaced | A snapshot of a deposed leader has such an entry without any loss. |
| The same, but only if a clock-derived term has replaced it | Chosen. An ordinary election proves that the entry was not committed; a restart does not. |

The table travels only in poll reports. Every member that cannot verify its log polls the others, and those members are a quorum.

**Cost.** One more write of the identity root when a quorum restarts.

## What remains

Take a cluster that is not registered, and that no orchestrator, bridge or gateway with evidence reaches within 1 s. In one run it loses power at time T. In another it acknowledges more writes, or is migrated,
and is then reverted to T. Its disks, flags and messages are the same in both, so it decides the same, and it must resume in the first. Writes after a witness's last poll are lost in the same way.
`TestKnownIssueRevertedSourceResumesAsAfterAPowerLoss` and `TestKnownIssueUnwitnessedRevertLosesWrites` are expected failures.

## What went wrong on the way

- The registration's commands changed the simulation's schedule, and seed 1203 reached [an older known issue](bugs/bug-fenced-restore-names-no-override.md).
- The first simulated restart left out the crash, so the source never restarted, and the test of the cancel passed without meaning.
- `TestClientsDropAGatewayThatARestoreHasForgotten` needs a revert that nobody notices. Its bridges noticed, so they now forget their watermark as the orchestrator does.
- Three tests of real processes also reverted a primary under running bridges. Two now stop those, and still judge the unnoticed revert. The third keeps them, and runs the override.
