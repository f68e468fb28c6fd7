# A burst alone detached the source

**Found** by a model tester, and in my own runs at four times the capacity.

**How it showed.** In sync mode, etcd clients of the source offered puts at twice its capacity. No process had failed, but after 1.3 s the source was detached, and `rollback all` was refused. With all servers on one core, a promote was also cancelled after 3 s, once at the price of a seed. In my runs a leader resigned for a "stalled disk".

**Cause.** The orchestrator took the source's lag for a stall, and [excused only an overloaded target](../busy-is-not-dead.md). But that lag is a queue. It grows when the source has become slower, and then a detach keeps the 2 s. It also grows when the load has risen.

## Telling the two apart

I logged the orchestrator's view in the 3 s before two such detaches. The source's statuses were only 70 to 160 ms late, its log writes took up to 200 ms, and its position advanced at least every 0.6 s. Its clients had waited 1 to 4.9 s for admission, and the mean rate of changes had risen by 15% and 85%.

| Evidence of load | Verdict |
|---|---|
| The source's statuses are 150 ms late, as for the target | Mostly false here: admission keeps them prompt. |
| Clients wait for admission | Also true of a slow disk or a narrow link at the planned load, where the detach is right. |
| They wait, and no log write is slow | A sampled age flickers, and it does not cover the link. |
| **They wait, and the rate of changes has risen since before they did** | A fault can only lower that rate. |
| **The source's own clients wait, and its statuses are 50 ms late** | This covers reads, which change no rate. A starved machine looks the same. |

**Fix.** With either of the last two, the site counts as overloaded until no client has waited for 2 s, provided that the source has applied something within 3 s. The existing rule for an overloaded target then applies: 30 s, while both clusters and a bridge answer. An unsealed promote gets the same time, since it blocks no write.

**Wrong guess:** that excusing the lag would do. The next run had a forced rollback instead, because a `Confirm` took 1.3 s too.

**The leader.** A log write counted as stalled after 1 s, including its waits for the CPU. That now grows by twice the slowness that the members share.

## Result and cost

The tester's script held in 7 of 10 runs, against none of 2. The other three were detached at lags of 3.2, 5.1 and 8.8 s, for a cause that was [found later](bug-timeouts-lengthen-sync-lag.md). Other work was writing to the same disk. In the four traced runs, the lag stayed under 1.5 s.

- A source whose disks hang during an overload is detached after 3 s, not 1.3 s.
- A source that has clients and has lost its CPU is no longer detached while it still applies changes. Writes then wait as in an overload.
- A load that approaches the source's capacity over minutes shows no rise, and can still detach it.
- With a whole site on two busy cores at about ten times its capacity, 96 and 176 leases of etcd clients on the source were lost in two of three runs. Their renewals wait for the source in sync mode. The earlier build had detached it, and lost none in one run.
- An orchestrator leader that is elected during the backlog knows no earlier rate.

**Tests.** `TestLoadAloneDetachesNoSource`, `TestLateConfirmationsInAnOverloadForceNoRollback`, `TestPromoteWaitsOutAnOverload`, `TestSourceThatStopsApplyingInAnOverloadIsDetached` and `TestSlowLogWriteInASharedOverloadCausesNoHandover`.
