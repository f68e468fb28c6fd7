# Writes in an overload of reads

## Problem

At twice the servers' capacity, writes waited 3.3 to 4.4 s at the onset. A trace of each stage showed why a write waits although it goes first: it needs two turns, and a refill took up to 700 ms.
Starting a read is cheap, so the turn factor grows. One read barrier then releases 2,000 reads, and their replies take those turns.

## Method

Scale 0.1, five source nodes on one core for 12 s, generators on two others, and two such runs side by side. The load offered 24,000 reads and 1,800 writes a second, and the core served 6,000 to 15,000, depending on what else
the machine ran. So the overload was two- to fourfold, and **that variation exceeds most differences below.** At most 2% of the CPU time was stolen. No run lost a lease or had an election.
With the planned mix, the writes alone exceeded a slow core, and waited up to 8.6 s before these changes. That mix was not run with the overdraft.

## Options

| Option | Longest write in each run, s | Verdict |
|---|---|---|
| No overdraft | 3.0; 1.9; and 3.8; 3.3; 1.7 before any change | |
| Writes may take 512 turns in advance | 1.3; 1.6; 1.2 | The first two ran beside the 3.0 and 1.9. In the simulation an overload of writes with deadlines collapsed to 2%: the queue moved to where no credit sees it. |
| 4,096 turns | 1.7 | No better. |
| **512, only for a group with more reads than writes** | 2.6; 1.1; 1.7; 1.3; 1.6 | Chosen. A write's wait for turns fell from 100 to 900 ms to mostly under 10. |
| The same, with the final client, an hour later | **7.5; 3.0; 6.6**; 1.5; 3.2; 2.7; 1.8 | The first three ran beside 3.8, 3.3 and 1.7, twice on the slower pair of cores. A regression is not excluded. |
| That, with a node's probe after 300 ms again (reverted) | 5.6; 1.4 | So the sooner probe is not the cause. |
| Additive growth of the turn factor; one yield while writes wait | 1.0; 1.5; both 8.3, beside 6.5 with neither (planned mix) | Together they lowered the goodput, and no gain is shown. |
| Writes first in the workers and in a gateway's flushes, and a second mutex that lets a link's reader pass the clients (`a24edbd2`, reverted) | 2.1 against 1.6, through gateways | No gain shown. A goroutine dump did show 850 readers queued for one link's mutex. |

After the overload, writes took under 1.8 s in all runs but one without the overdraft, while the reads' backlog drained for 5 s or more. So they are not normal within 3 s. Several of the slow runs also reached the generator's limit of outstanding requests.

Stock clients, at scale 0.05 and three to four times the capacity, had a longest write of 2.3 s in one run. Through gateways with cores of their own, the same core served all 26,000 requests a second, with writes of up to 0.3 s.

## Left

Each run over 2 s has the same onset: goodput falls to a tenth for one to three seconds. A node that ingests thousands of requests answers probes late before it announces a delay, so its clients dial other nodes and
send their requests again. Next to try: let a client's own recent latency lengthen the probe's timeout, as it does for a gateway, without slowing the failover that follows an election.

## Short of CPU everywhere

`zorvanne-short.yaml` on 12 quiet cores, in one run: writes waited 6.1 s and reads 12.2 s, in the first move of all groups; elsewhere writes stayed under 1.9 s. Scale 0.25 on three busy cores is no model of that, since the generator fell 30 s behind.
Six cases of the fault matrix ran at scale 0.1 on five busy cores, with generators up to 0.65 s late. Four passed; `matrix-027` took 2.8 s and `matrix-057` 2.0 s.
