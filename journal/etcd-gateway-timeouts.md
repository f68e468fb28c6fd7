# Leaving an etcd member

## Problem

The client called one member until a call failed, which takes 3 s if that member is paused or cut off. The promise is 2 s. etcd is no help: it answers a proposal
that an election has dropped only after 7 s.

## Options

| Option | Result |
|---|---|
| Hedge each read on a second member | Not built. It does nothing for writes and streams, and a paused leader stops the reads of all members alike. Failing over covers all three. |
| Probe each member; leave it and cancel its calls when its probe has taken 300 ms and another's has succeeded | 1.04 s with a paused leader. But a busy leader's probe waits behind its own backlog while a follower's does not. Under load it cancelled writes, watches, compactions and snapshots. |
| **Probe, but count any answer as a sign of life** | Kept. |
| Repeat a write that an election has dropped | Not built. The old copy may still sit in a paused member's socket, so it needs a fence for each gateway, and then proof from the history that the first copy did not apply. A busy key gives none. |

## Rules

A probe is a linearizable read, every 200 ms on each member. At 100 ms, the probes of eight processes were a tenth of the calls of a small run.

| Condition | Effect |
|---|---|
| no answer to any call for 300 ms | The member gets no new call. Without any member, a call fails unsent, and the gateway repeats it. |
| none for 1 s while another member answers; a probe that fails; a new term | The member's calls are cancelled 200 ms later. |
| none for 300 ms, on a cluster that the epoch no longer needs | the same, so that a detach or a takeover frees the calls that wait for it |

A cancelled read, renewal or watch is repeated. A cancelled write has an unknown outcome, so a cluster that is slow everywhere keeps its calls.
The leader gets all calls while it is usable: a follower forwards renewals to it one at a time. While it is silent, a follower gets calls only after a new probe.

At 150 writes/s from 3.4 to 3.7 with TLS, eight faults of leaders and gateways lost no lease, ended no watch and broke no invariant. 231 writes had an unknown outcome.
The longest write after a leader's fault took 1.1 to 2.3 s, with etcd's default election of 1 to 2 s. A gateway that is paused or cut off keeps the writes that it has sent
for the whole fault, 3 to 4 s here.

## What a restart of etcd costs anyway

The Kubernetes test restarts every member, to move its address. Two errors reached the API server's clients. A write timed out when its leader transferred its
leadership at SIGTERM. And 3.4.23 with TLS failed a call with "malformed header: missing HTTP content-type", which a control run without any gateway did too.
It ends its watches with the same error, so the test kills a 3.4 member.
The test now holds its calls for those moments, and for no step of a gateway or of the migration.
