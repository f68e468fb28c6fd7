# Overloads whose requests time out

**The requirement** is that at twice and four times the capacity no live lease is lost, no process is killed, load alone causes no election, detach or rollback, and writes are back under 2 s within 5 s of the end.
**It is met except for the leases of direct stock clients.** After the fixes, 2 of their 6 runs at four times the capacity lost 10 and 9 of 750 leases. All 48 bursts of the four configurations were over in time, and no run had an election, a detach or a rollback.
Throughput in an overload is still well below the capacity. [The last sections](#causes) have the causes and those runs; the earlier ones precede the fixes.

## Method

```sh
taskset -c 0-8 cutover bench --scenario scenarios/overload-deadlines.yaml --scale 0.1 --generator-cores 7 [--gateways 2]
taskset -c 18-24 cutover bench --scenario scenarios/overload-deadlines.yaml --scale 0.025 --generator-cores 5 --client etcd [--gateways 2]
```

The scenario has a low and a high burst of 20 s in async mode, and both again in sync mode. Each series replaces its two multipliers. Requests time out after 3 s, since an open-loop backlog could not otherwise drain in 5 s.
The four configurations ran side by side on a 32-core AMD EPYC VM, on separate cores and one disk, without TLS. The steady load is 2,400 requests a second with 3,000 leases for the library, and 600 with 750 for stock clients.
The generators' lateness had a p99 of at most 6 ms, but that figure omitted the bursts. Detaches and rollbacks were read from the orchestrators' logs. No run is left out, every run completed its steps, and no history was kept.

"Completed" is thousands of requests a second in the thirds of each burst. "Longest write" covers 5 to 13 s after each burst, in ms, and "failed" means that a write timed out.
The counts of failures leave out each burst and the 5 s after it. `gateway_bypass` means that library clients dialed past their gateways.

## Twice and four times the capacity

Only `f766aa6c` ran, with all servers on two cores. The library's capacity is the rate that it completed over 20 s in the quiet runs of the next section.
That of stock clients is an estimate: two thirds of what they completed there on three cores. If it is too high, their multiples are higher than stated.

| Clients | Capacity | Multipliers | Offered | Offered over the best third of this series |
|---|---|---|---|---|
| Library | 31,000 | 25.8; 51.6 | 62,000; 124,000 | 2.4; 4.8 |
| Library, gateways | 33,000 | 27.5; 55 | 66,000; 132,000 | 4.9; 9.8 |
| Stock | 11,000 | 36.7; 73.4 | 22,000; 44,000 | 3.4; 6.9 |
| Stock, gateways | 5,000 | 16.7; 33.4 | 10,000; 20,000 | 5.3; 10.5 |

| Clients | Stolen | Completed | Longest write | Failed writes; reads | Lost leases | Longest expiry delay, s | Other |
|---|---|---|---|---|---|---|---|
| Library | 0.4% | 1.6/0.5/5.7; 6.5/1.2/1.1; 16.6/7.5/9.0; 12.4/6.8/2.5 | 1,824; 2,828; 2,709; **failed** | 1; 0 | 0 | 40 |  |
| Library | 0.0% | 25.7/13.4/6.2; 14.1/3.6/7.1; 14.4/16.5/12.4; 13.6/4.7/1.1 | 67; 728; 167; **failed** | 7; 0 | 0 | 26 |  |
| Library | 0.0% | 15.2/8.6/7.9; 7.3/2.2/5.0; 15.3/13.9/8.9; 17.1/6.1/4.7 | 75; 573; 144; 603 | 0; 0 | 0 | 30 |  |
| Library, gateways | 0.4% | 4.0/0.6/0.4; 1.6/0.7/1.9; 3.4/0.3/2.6; 13.5/8.4/10.6 | **failed**; **failed**; **failed**; 1,284 | 3,213; 13,468 | 0 | 100 | `gateway_bypass` |
| Library, gateways | 0.0% | 7.9/5.2/5.0; 8.9/1.7/1.9; 10.2/1.1/1.0; 3.8/1.0/2.6 | **failed**; **failed**; **failed**; **failed** | 562; 3,437 | 0 | 52 | `gateway_bypass` |
| Library, gateways | 0.0% | 11.9/2.8/6.0; 8.2/0.9/0.4; 10.3/6.6/9.7; 11.8/6.6/0.8 | **failed**; **failed**; 186; **failed** | 860; 4,821 | 0 | 61 | `gateway_bypass` |
| Stock | 0.5% | 0.7/1.9/1.8; 0.6/0.5/1.0; 1.1/1.6/3.1; 1.0/2.0/1.1 | 165; 99; 190; 289 | 0; 0 | **419** | 31 |  |
| Stock | 0.0% | 4.3/5.2/5.2; 1.5/4.3/4.1; 2.3/2.9/2.8; 1.1/1.5/1.4 | 76; 131; 182; 529 | 0; 0 | **14** | 15 |  |
| Stock | 0.0% | 3.2/4.3/4.2; 1.3/6.4/3.7; 1.9/2.1/2.9; 0.8/1.3/2.5 | 117; 81; 135; 232 | 0; 0 | **240** | 22 |  |
| Stock, gateways | 0.4% | 0.1/0.1/0.3; 0.4/0.3/0.2; 1.3/1.9/1.8; 0.5/1.0/0.9 | 414; 644; 295; 197 | 0; 0 | **2** | 18 |  |
| Stock, gateways | 0.0% | 1.3/1.6/1.4; 0.7/0.9/1.1; 1.7/1.9/1.7; 0.5/1.0/1.2 | 126; 111; 201; 297 | 0; 0 | 0 | 1 |  |
| Stock, gateways | 0.0% | 1.3/1.3/1.1; 0.4/1.1/0.9; 1.0/1.1/0.8; 0.6/1.4/0.6 | 184; 106; 130; 138 | 0; 0 | 0 | 0 |  |

No run had an election, a detach or a rollback. The first lost lease of each run fell in or just after a high burst, three times in async mode and once in sync mode.
The library missed the recovery after 4 of 12 bursts when direct, and after 10 of 12 through gateways. Stock clients always recovered in time.
**Throughput collapses:** the completed rate is mostly below half of the capacity, and often below a tenth.

## About half of the capacity, and about all of it

`338372a7`, which precedes the fixes of overloads, alternated with `4ceb7928`. The library's servers had two cores, and those of stock clients three.

**Wrong guess:** that one ramp before the series would give the capacity. It found 8,400, 8,700, 5,000 and 1,900 requests a second, probably while the host was as busy as in the first run, and the quiet runs completed about four times that.
So these bursts were twice and four times the capacity only while time was stolen, and the builds cannot be compared by the runs that differ in that.
The offered rates were 16,800 and 33,600 for the library, 17,500 and 35,000 through gateways, 9,900 and 19,800 for stock clients, and 3,700 and 7,400 for those through gateways.

| Clients | Build | Stolen | Completed | Longest write | Failed writes; reads | Lost leases | Longest expiry delay, s | Other |
|---|---|---|---|---|---|---|---|---|
| Library | `338372a7` | 11.1% | 14.4/9.0/0.2; 2.8/0.9/1.8; 12.4/12.4/9.6; 3.0/1.1/1.0 | 2,290; **failed**; 789; **failed** | 708; 6,732 | 0 | 53 | **election, forced rollback** |
| Library | new | 0.8% | 15.4/13.2/13.6; 16.6/8.2/28.3; 16.9/17.4/16.3; 24.5/27.3/11.9 | 480; 99; 239; 88 | 0; 0 | 0 | 16 |  |
| Library | `338372a7` | 0.0% | 17.2/17.1/17.4; 21.8/36.9/34.7; 17.1/17.2/17.3; 27.9/32.6/31.6 | 86; 60; 103; 106 | 0; 0 | 0 | 5 |  |
| Library | new | 0.0% | 17.1/17.3/17.2; 29.0/32.2/18.0; 17.1/17.2/17.2; 28.1/31.5/33.5 | 75; 109; 92; 83 | 0; 0 | 0 | 4 |  |
| Library | `338372a7` | 0.1% | 17.0/17.3/17.3; 24.5/13.4/20.4; 15.9/18.4/17.3; 27.8/29.0/29.1 | 81; 92; 121; 91 | 0; 0 | 0 | 7 |  |
| Library | new | 2.5% | 16.8/17.1/17.1; 16.9/3.6/6.1; 15.9/17.2/17.6; 9.2/1.2/3.3 | 217; 190; 304; 151 | 0; 0 | 0 | 11 | **forced rollback** |
| Library, gateways | `338372a7` | 9.7% | 6.6/1.0/2.6; 0.9/0.2/0.9; 5.9/2.5/0.4; 3.0/0.4/1.9 | **failed**; **failed**; **failed**; 1,251 | 2,252; 14,066 | 0 | 125 | **3 elections, detach**, `gateway_bypass` |
| Library, gateways | new | 0.7% | 13.9/15.6/9.4; 6.8/5.5/8.0; 17.2/18.0/17.6; 19.7/22.7/25.3 | 453; 734; 304; 123 | 0; 0 | 0 | 32 | `gateway_bypass` |
| Library, gateways | `338372a7` | 0.0% | 17.6/17.8/17.5; 28.9/37.4/31.8; 17.6/17.7/18.1; 26.3/28.4/18.0 | 128; 128; 139; 138 | 0; 0 | 0 | 26 |  |
| Library, gateways | new | 0.0% | 17.4/17.9/18.1; 29.2/35.9/36.8; 17.5/18.0/17.9; 30.6/36.8/31.9 | 203; 163; 126; 127 | 0; 0 | 0 | 26 |  |
| Library, gateways | `338372a7` | 0.1% | 17.4/17.4/18.3; 24.3/27.3/17.0; 14.8/19.3/17.9; 28.4/29.6/32.0 | 160; 812; 226; 127 | 0; 0 | 0 | 27 | `gateway_bypass` |
| Library, gateways | new | 2.4% | 15.8/15.4/14.9; 8.9/2.6/1.3; 14.8/17.0/16.3; 13.3/11.1/8.2 | 360; **failed**; 341; 260 | 21; 155 | 0 | 45 | `gateway_bypass` |
| Stock | `338372a7` | 12.0% | 7.6/7.2/5.1; 4.5/2.0/1.3; 6.6/5.9/4.4; 2.7/0.9/2.4 | 431; 389; 456; 195 | 0; 0 | 0 | 5 | **detach, forced rollback** |
| Stock | new | 0.9% | 8.1/8.4/8.4; 9.7/11.8/16.9; 10.0/10.2/10.1; 13.1/17.1/13.1 | 96; 111; 65; 79 | 0; 0 | 0 | 1 |  |
| Stock | `338372a7` | 0.0% | 10.2/10.2/10.2; 16.1/15.9/13.7; 10.1/10.1/10.2; 15.1/12.7/7.8 | 43; 43; 79; 65 | 0; 0 | 0 | 1 |  |
| Stock | new | 0.0% | 10.1/10.2/10.2; 16.1/18.8/15.6; 10.0/10.2/10.1; 16.0/17.3/17.7 | 64; 29; 46; 74 | 0; 0 | 0 | 1 |  |
| Stock | `338372a7` | 0.1% | 10.2/10.1/10.2; 14.0/10.4/10.4; 9.7/10.5/10.1; 14.7/9.4/6.9 | 40; 77; 96; 63 | 0; 0 | 0 | 1 |  |
| Stock | new | 2.6% | 9.7/10.0/9.5; 9.5/11.0/10.8; 9.2/9.6/9.3; 8.0/9.7/9.2 | 128; 121; 142; 126 | 0; 0 | 0 | 3 |  |
| Stock, gateways | `338372a7` | 12.0% | 2.9/2.0/1.2; 1.0/0.5/0.5; 2.9/1.5/1.6; 1.5/0.8/0.7 | 470; 411; 372; 339 | 0; 0 | 0 | 1 |  |
| Stock, gateways | new | 0.9% | 3.2/4.3/3.6; 3.6/5.5/5.3; 3.8/3.8/3.9; 6.1/7.6/7.2 | 141; 79; 97; 66 | 0; 0 | 0 | 1 |  |
| Stock, gateways | `338372a7` | 0.0% | 3.8/3.8/3.8; 7.5/7.1/7.0; 3.8/3.8/3.9; 7.5/7.5/6.4 | 43; 49; 69; 46 | 0; 0 | 0 | 1 |  |
| Stock, gateways | new | 0.0% | 3.8/3.9/3.8; 6.9/7.3/7.7; 3.8/3.8/3.9; 7.4/7.4/7.9 | 61; 41; 36; 54 | 0; 0 | 0 | 1 |  |
| Stock, gateways | `338372a7` | 0.1% | 3.8/3.8/3.8; 6.6/4.9/2.4; 3.7/3.9/3.9; 7.5/6.8/6.9 | 38; 65; 84; 69 | 0; 0 | 0 | 1 |  |
| Stock, gateways | new | 2.6% | 3.8/3.8/3.8; 3.4/4.5/3.7; 3.5/3.9/3.9; 4.4/4.1/5.1 | 138; 114; 109; 80 | 0; 0 | 0 | 1 |  |

The new build's forced rollback came in the high burst of sync mode, with the reason "cluster source has confirmed nothing for 3.754s". The old build's had 4.182 and 1.301 s, and its detaches 1.337 and 1.312 s.
The old build's four elections each followed a handover for a stalled disk. Its orchestrators also held elections in the gateway run.
Exactly the three runs with a forced rollback failed the invariants, each with one `unexplained_revision`. By the code, that is the rollback's revision bump and no wrong answer: `explainGap` reports one such violation for each bump that no fault precedes, and an overload does not count as one. So each forced rollback gives exactly one, and those runs had no other. Their histories were not kept.

## Causes

Scratch builds logged counters each second in every process, with profiles and goroutine dumps. Other work kept that machine busy, so the traces show mechanisms, and no rates.

| Symptom | Cause |
|---|---|
| The library's collapse and late recovery | [A timeout freed its credit](bugs/bug-timeouts-bypass-credit.md) while the request was still queued. |
| Detaches and lost leases in sync mode | [A timeout freed its slot](bugs/bug-timeouts-lengthen-sync-lag.md) while the write was still in the mirror's backlog, behind which renewals wait. |
| Lost leases of stock clients, in part | [The generator](bugs/bug-generator-loses-stock-leases.md) was out of CPU, and clientv3 gave them up. |

**Wrong guesses.** That a gateway's first collection had stalled it: the traced ones collapsed before any. And that the generator explained all lost leases: with 12 cores for it, the old build still lost 28 to 535.

**Tried and not kept:** a second mutex before that of a gateway's link. Dumps had 300 to 900 readers of clients waiting for those mutexes, and the link's one reader takes its turn among them for each reply.
In three alternated pairs on the busy machine, the bursts completed 11.1, 9.0 and 9.1 thousand requests a second with it, and 8.3, 7.0 and 8.5 without. The clients bypassed the gateways either way, and I had no deterministic test.

## After the fixes

`3723a2d4` alternated with the new build on a quiet 32-core AMD EPYC VM, with under 0.3% stolen. Each run had one burst of 20 s in async mode and one in sync mode. The four configurations ran side by side, each with its servers on two cores.
The multipliers are those of the first series; the capacity was not measured again. A cell has three runs, and no run is left out. "Completed" is the range of all thirds, in thousands a second, and "Late" counts the six bursts after which a write took over 2 s or failed.

`e4caae54`, which lacks the fix of the sync lag, at four times the capacity:

| Clients; generators' cores | Build | Completed | Late | Longest write, ms | Lost leases | Longest expiry delay, s | Generators late by, s | Other |
|---|---|---|---|---|---|---|---|---|
| Library; 7 | old | 0.2 to 16.8 | **4** | failed | 0 | 42; 24; 25 | | a detach or rollback |
| | new | 6.1 to 20.6 | 0 | 131 | 0 | 22; 22; 17 | 6.2 to 7.2 | |
| Library, gateways; 7 | old | 0.3 to 23.0 | **5** | failed | 0 | 48; 30; 41 | | an election, a detach or rollback, `gateway_bypass` |
| | new | 2.6 to 14.8 | 0 | 180 | 0 | 30; 28; 31 | 8.2 to 8.7 | `gateway_bypass` |
| Stock; 5 | old | 0.2 to 3.3 | **1** | failed | **529; 27; 24** | 34; 13; 8 | | |
| | new | 1.0 to 5.2 | 0 | 157 | 0; 0; **10** | 6; 6; 12 | 2.3 to 5.7 | |
| Stock, gateways; 5 | old | 0.1 to 1.2 | 0 | 375 | **1**; 0; 0 | 22; 1; 1 | | |
| | new | 0.3 to 1.6 | 0 | 171 | 0 | 1 | 0.1 | |

In three of those configurations the generators were seconds late, so they sent less than their schedule. `6ad7fd3b`, with every fix, gave direct stock clients more cores, and ran the others at twice the capacity:

| Clients; multiple; generators' cores | Build | Completed | Late | Longest write, ms | Lost leases | Longest expiry delay, s | Generators late by, s | Other |
|---|---|---|---|---|---|---|---|---|
| Library; 2; 5 | old | 0.2 to 22.7 | **2** | failed | 0 | 53; 21; 20 | | |
| | new | 8.0 to 25.4 | 0 | 171 | 0 | 16; 13; 15 | 0.6 to 1.4 | |
| Library, gateways; 2; 5 | old | 0.2 to 20.5 | **5** | failed | 0 | 53; 27; 31 | | 3 elections, a detach, `gateway_bypass` |
| | new | 9.6 to 27.5 | 0 | 210 | 0 | 20; 29; 14 | 0.8 to 1.6 | `gateway_bypass` |
| Stock; 4; 12 | old | 0.3 to 5.0 | **1** | failed | **492; 535; 28** | 29; 13; 12 | | an election, a detach |
| | new | 1.4 to 4.5 | 0 | 197 | 0; 0; **9** | 7; 9; 6 | 0.03 | |
| Stock, gateways; 2; 2 | old | 0.2 to 1.9 | 0 | 788 | 0 | 1 | | |
| | new | 0.5 to 3.0 | 0 | 718 | 0 | 1 | 0.05 to 0.2 | |

Direct stock clients were not run at twice the capacity.

## Left

- **The nine leases** were lost with a generator that was on time, and were not traced. In a trace without a loss, a keepalive took up to 2 s in a server, and nodes that fell behind sent GOAWAY, after which clientv3 opens a new stream.
- **Library clients still bypass overloaded gateways,** in every run. Gateways that were 2 to 5 s behind their input announced a delay of at most 0.2 s. A gateway announces only what another reports too. By reading, its estimate has a half-life of 0.5 s and so decays between samples that are seconds apart, and the reports wait in the links' backlog.
- **Stock clients complete 6 to 60% of the capacity.** They have no credit, so a server reads every call and its reset.
- The cost of the credit's new rules for one call was not timed.
