# What the last fixes cost in the main job

**The main job shows no cost. Through gateways no latency differs beyond the old build's range,** though that series cannot exclude a p99 that is about 3 ms higher.

`cutover bench --scenario scenarios/zorvanne-short-early-target.yaml --tls` ran on an idle 32-core AMD EPYC VM, alternately with `3723a2d4` and a later build, three times each. Each series had a fresh VM.
There was no warm-up, and the disk was synced between runs. The runs are in their order, and none is left out. Times are in ms, and the columns are those of [the earlier figures](figures-v0.4.0.md). The seed is the first of a run's two; the second took 1.2 to 1.6 s.
A difference counts only if the new build's median lies outside the old build's range.

**All twelve runs kept the invariants, failed and shed no request, and lost no lease.** Each had one election, and the scenario kills the leader once.

## Direct clients

The new build is `c3084dbf`, 62 commits later.

| Build | Stolen | Longest write | In a fault | Longest read | Write p50; p99 | Seed, s | Cores | GiB: source; target | Limits |
|---|---|---|---|---|---|---|---|---|---|
| `3723a2d4` | 1.32% | 145 | 70 | 78 | 7.8; 27.4 | 41.2 | 20.7 | 16.2; 15.6 | missed: write, p99 |
| `c3084dbf` | 0.08% | 34 | 66 | 50 | 6.2; 14.3 | 21.9 | 20.8 | 16.1; 15.3 | met |
| `3723a2d4` | 0.11% | 50 | 53 | 58 | 6.2; 14.7 | 23.0 | 20.9 | 15.6; 15.1 | met |
| `c3084dbf` | 0.11% | 49 | 61 | 52 | 6.3; 14.4 | 21.7 | 20.9 | 16.0; 15.3 | met |
| `3723a2d4` | 0.09% | 64 | 55 | 79 | 6.2; 14.9 | 23.2 | 21.0 | 15.9; 15.1 | met |
| `c3084dbf` | 0.67% | 65 | 89 | 66 | 6.6; 17.3 | 21.8 | 21.1 | 15.6; 15.3 | met |

The new build's medians are 49 against 64 for the longest write, 52 against 78 for the longest read, and 14.4 against 14.9 for the p99. Each is just below the old range, but the two builds' ranges overlap, so that is no evidence of a gain.
The longest write in a fault, at 66 against 55, is inside the old range, as are the cores and the memory.
Only the seed's ranges are disjoint: 21.7 to 21.9 s against 23.0 to 41.2, with medians 1.4 s apart. The series through gateways does not repeat that.

## Through gateways

The same command with `--gateways 4`. The new build is `f6ca08a0`, which adds one commit to `c3084dbf`, in the adapter for etcd.

| Build | Stolen | Longest write | In a fault | Longest read | Write p50; p99 | Seed, s | Cores | GiB: source; target | Limits |
|---|---|---|---|---|---|---|---|---|---|
| `3723a2d4` | 0.71% | 234 | 94 | 185 | 13.4; 49.3 | 44.8 | 23.75 | 14.9; 14.4 | missed: write, read, p99 |
| `f6ca08a0` | 0.05% | 90 | 84 | 99 | 10.9; 30.4 | 27.3 | 23.77 | 14.7; 14.2 | missed: p99 |
| `3723a2d4` | 0.03% | 89 | 85 | 98 | 10.3; 28.2 | 23.0 | 23.79 | 14.6; 13.9 | missed: p99 |
| `f6ca08a0` | 0.06% | 154 | 70 | 169 | 10.8; 30.8 | 23.0 | 24.02 | 14.5; 13.9 | missed: write, read, p99 |
| `3723a2d4` | 0.02% | 94 | 67 | 102 | 9.7; 27.1 | 22.9 | 23.71 | 14.6; 13.9 | missed: read, p99 |
| `f6ca08a0` | 0.05% | 96 | 74 | 123 | 10.5; 31.1 | 22.8 | 23.95 | 14.6; 14.2 | missed: read, p99 |

**Every run of both builds missed the p99 of 25,** as in the earlier figures. The new build's medians are 96 against 94 for the longest write, 74 against 85 in a fault, 123 against 102 for the longest read, 30.8 against 28.2 for the p99, and 23.0 s for both seeds.
All are inside the old range, so none counts as a difference. The cores are 0.8% higher, at 23.95 against 23.75, which is just outside it. The write of 154 fell in the move of all groups.

The old range is wide because of its first run. All three p99s of the new build are 2 to 4 ms above the old build's other two, so a small cost is possible. More runs would be needed to show one.

## What the method leaves open

In both series the first run on the fresh VM was the slowest and had the most stolen time, and its longest write fell in a seed of over 40 s. The old build always ran first, so the order favours the new one. A warm-up would probably remove that bias.
Each build ran its own load generators and checker; the scenario file is the same in both. Commits after `f6ca08a0`, stock clients, etcd, overloads and the heavy load were not measured.
