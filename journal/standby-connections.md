# A failover without a handshake

## Problem

The clients of a failed gateway all began a TLS handshake at once, and their writes waited 2.5 to 5.3 s on few cores. A silent gateway was also found late: 300 ms each for a probe, its timeout and a ping.

All runs used 8 virtual cores of a busy 32-core AMD EPYC machine, whose speed varied by a factor of two within minutes. Unless stated, they had the planned load at scale 0.2 without a migration:
8,000 clients, TLS, four gateways and the nodes on five cores, the generators on three, and one fault of 4 s.

## Options

CPU time of one connection over loopback, with one exchange and without chain verification, in three rounds of 1,000:

| Option | Server, µs | Client, µs | Verdict |
|---|---|---|---|
| Full handshake, P-256 | 499 to 515 | 539 to 557 | |
| Ed25519 certificates | 464 to 531 | 508 to 590 | No gain. |
| Session resumption | 341 to 389 | 400 to 473 | Go still does the key exchange, and gateways would have to share ticket keys. Not built. |
| Plaintext | 70 to 80 | 113 to 134 | The floor of any new connection. |
| **One exchange on an open connection** | 31 to 45 | 30 to 44 | Chosen. |
| Handshakes of clients with a waiting request first | | | Not built: at 1.5 requests a second, most clients have one before the queue ends. |

Each client opens a standby connection to the next gateway in its order, at a paced time. To the search for a path it is a dial that was made in advance: one frame requests the gateway's state, and the answer opens it.

**Cost at 200,000 clients, by arithmetic:** as many more descriptors and handshakes at the start, about 3.5 GiB over all gateways at [18 KiB each](idle-connections.md), and 6,700 heartbeats a second.
A gateway refuses or evicts standby connections above three quarters of its limit, so they never keep a client out. A profile showed a goroutine on each, because a reader parks only after a message that follows the handshake. One ping ends that.

## Results

Longest write, with at most 0.9% of the CPU time stolen:

| Build | Killed | Paused |
|---|---|---|
| Before | 1.57 s | 1.85 s, and 663 direct dials |
| Standby connections | 0.69 s | 1.04 s |
| And a ping with the probe, after 100 ms on a fast session | 0.61 s | 0.63; 0.60 s |

In a trace of the kill, the kernel took 350 ms to close the dead process's sockets. The rest was three round trips of 50 ms on saturated cores.

The final build ran an hour later, when writes took up to 0.2 to 0.8 s without any fault. The stolen share is in parentheses. No run lost a lease or had an election.

| Fault | Longest write, s |
|---|---|
| Killed | 1.10 (0.5%); 0.62 (0.8%); 1.12 (1.7%) |
| Paused | 0.87 (0.3%); 1.06 (2.3%); 1.64 (2.8%) |
| Cut off | 0.86 (0.1%); 1.54 (1.8%); **2.99** (3.2%), with 98 direct dials |
| Cut off from the nodes only | 1.55 (3.5%) |
| `gateway-faults.yaml`, scale 0.1 | **2.52** (0.4%), with 1,008 direct dials; 0.96 (0.2%). It was 2.02 before, and 1.06 with standby connections alone. |

The two late runs were not traced. In the second, the gateway failed just as another had restarted, so half of its clients may have had no standby connection. **The target of 500 ms is missed.**

## The sooner ping made an overload worse

Two gateways were confined to one core, under 45,000 requests a second. The longest write rose from 2.6 s to 5.1 to 6.9 s, and goodput fell to 17,000 a second, although that core later served 55,000.
A gateway that reads each socket once in 400 ms delayed the probes. Its clients blamed their nodes, opened other sessions through the same gateway, and moved their watches.

| Change | Reason |
|---|---|
| A client never probes the node behind a gateway. The gateway detects a hung store too, after 1 to 1.3 s. | Each connection has one judge. It removed the frozen arrival time of a probed session. |
| No session is dialed through a silent gateway, and its next message ends the silence of all its sessions. | |
| The ping's timeout grows with the latency of recent replies. | They show an overload seconds before the gateway announces it. |
| A standby that answers late is adopted later, and stays a standby until its first session. | Each false alarm had cost a handshake. |
| A late answer does not undo a move or end a handshake, and requests leave an abandoned gateway. | With 400 ms of delay each way, a trace showed both. |

With busy loops on the gateways' core and 26,000 requests a second, the longest write was then 2.0 and 8.5 s, against 2.9 and 6.2 s before all of this. Builds in between had 2.5 to 4.9 s. So no gain is shown,
and **a saturated gateway still misses 2 s.** It has no admission of its own, and announces a fraction of its delay. With the 400 ms, writes took up to 1.8 and 0.6 s before the last change and 1.7 s after it, and reads up to 5 s. Packet loss was not run.

## Size

The product grew by about 380 lines with this, the input lag's meter and the [write overdraft](write-overdraft.md). There is one more timing constant, `minProbeDelay`. The code was meant to shrink.

## Two tests that had been loosened

Watches again leave a one-way connection 1 s after the unanswered ping, together with the requests, so `isOverdue` is gone. `TestPauseOfTheClientIsNotIdleTime` has its former text: the router's simulation now runs the product's `inputlag.Meter`.

## Descriptors

At the planned load, a stopped gateway's clients dialed 7,000 times and activated only 2,900 standby connections. I first blamed the pace of the standby dials. The cause was the limit of 20,000 descriptors:
three quarters of it left each of four gateways 3,850 standby connections for 10,000 clients. The other clients asked every gateway in turn, and each refusal follows a handshake. A run of 40 s had 90,000 standby dials,
up to 3,000 a second, and writes took up to 380 ms meanwhile. In a failover each new connection also evicted a standby, a third of which were about to be used.

| Change | Effect |
|---|---|
| Standby connections may fill 15/16 of the limit | 73% of the clients have one, against 38%. |
| They are evicted only from 31/32 on, and a full listener replaces them before a handshake | A failover evicts few, and they still keep no client out. |
| After one refusal a client waits 20 to 60 s, instead of asking the others within 17 s each | About 300 standby dials a second remain in the first minute. |
| No standby dial while the client's process is behind its input | Not measured apart. |

A flag in the gateway's state would spare the refused handshakes too, but would flap at the threshold. [The results](failover-at-peak.md#results) are those of all four changes.
