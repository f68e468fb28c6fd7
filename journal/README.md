# The journal

Each entry records one decision as it was made: the problem, the options with their measurements, and what failed.
Entries are not updated, so [the manual](../docs/architecture.md) and the code are right where they differ.
[`bugs/`](bugs) has one file for each bug, with its cause and its fix.

This index lists the decisions in force. *Superseded* marks an entry whose design has been replaced. Older entries use
[earlier terms](#earlier-terms), and package paths from before `internal/` was divided into trees.

## The migration

- [one-primary](one-primary.md): one cluster executes all writes, while clients use both.
- [sync-mode](sync-mode.md): after the promote, a write waits for both clusters.
- [orchestrator](orchestrator.md): what its log holds, and when it gives up a cluster.
- [orchestrator-succession](orchestrator-succession.md): a leader hands over to a replica that reaches more clusters.
- [status](status.md): the status is derived from the steps' own gates.
- [operator-input](operator-input.md): a site keeps its running plan until that is replaced explicitly.
- [provisional-plans](provisional-plans.md): a step's plan counts only once the step has an effect.
- [steering](steering.md): hooks, and a gate on lost clients.
- [fleet](fleet.md): sites migrate in waves.
- [dropped-source](dropped-source.md): a plan may omit a retired source.
- [dashboard](dashboard.md): the dashboard and the metrics.
- [site-health](site-health.md), [bridge-reports](bridge-reports.md): one function grades a site, and bridges report
  themselves.
- [shared-disk-stall](shared-disk-stall.md): no cluster is given up while the other cannot commit either.
- [link-failover](link-failover.md): clients leave a standby that has lost the link at once.
- [prior-art](prior-art.md): what was taken from other systems.

## Seed and mirror

- [checkpoints](checkpoints.md): checkpoints and seeds share one image.
- [background-work](background-work.md): one controller paces seeds, backlogs and moves.
- [disk-bursts-in-a-seed](disk-bursts-in-a-seed.md): a throttled disk causes the longest write.
- [seed-pace](seed-pace.md), [longest-write-in-a-seed](longest-write-in-a-seed.md): a seed's rate, and what it costs
  writes.
- [stale-notices](stale-notices.md): a client probes a notice that may be old before it dials.
- [parallel-load](parallel-load.md): an image is loaded on several threads.
- [mirror-throughput](mirror-throughput.md): one bridge mirrors at a time.
- [retained-changes](retained-changes.md): the memory and the limit of the changes kept for the standby.
- [large-revisions](large-revisions.md): a large change holds the operation instead of its effects.
- [relayed-writes](relayed-writes.md): a standby forwards small writes in batches.
- [busy-is-not-dead](busy-is-not-dead.md): timeouts between the clusters follow the observed delay.

## Restarts, restores and lost writes

- [recovery-rules](recovery-rules.md): the rules of this section in one place.
- [open-losses](open-losses.md): the attempt or proof behind each known loss and wrong answer.
- [node-recovery](node-recovery.md): a node with an untrusted disk polls its peers before it votes.
- [wait-for-every-member](wait-for-every-member.md): a restarted quorum waits for every member.
- [restart-detection](restart-detection.md): a restart command records that all disks may be old.
- [unproven-groups](unproven-groups.md): another party verifies a restarted cluster.
- [observed-watermark](observed-watermark.md): no automatic decision may lose a write.
- [revision-gaps](revision-gaps.md), [uncertain-revisions](uncertain-revisions.md): revision bumps, and the revisions
  just before one.
- [median-clock](median-clock.md): bumps and clock-derived terms use the members' median clock.
- [copy-detection](copy-detection.md): a copied directory is recognized by its inodes.
- [restore](restore.md), [snapshot-format](snapshot-format.md): a restore is a command, and reads etcd's snapshot
  format.
- [destroyed-statement](destroyed-statement.md): an override fences the other cluster, or needs a statement that it is
  destroyed.
- [keyspace-identity](keyspace-identity.md), [keyspace-pin](keyspace-pin.md): only `init` creates a keyspace, and
  clients can pin its id.
- [duplicate-nodes](duplicate-nodes.md): of two processes with one name, the older exits.
- [wrong-answers](wrong-answers.md), [assumption-attempts](assumption-attempts.md): which faults were removed, and which
  remain assumptions.
- *Superseded:* [restored-primary](restored-primary.md), by unproven-groups.
- [witnesses](witnesses.md): a registration, bridges and gateways expose a reverted primary.
- [restore-gate](restore-gate.md): every restore, import and override passes one gate.

## Consensus and disks

- [raft-rounds](raft-rounds.md): batches follow rounds, not timers.
- [leader-failover](leader-failover.md): members campaign in order as soon as the leader's connections close.
- [raft-failure-detector](raft-failure-detector.md): the failure timeout adapts to each peer.
- [raft-progress-record](raft-progress-record.md): one record for each peer detects a degraded link.
- [catching-up](catching-up.md): the log is kept, and paced, for an absent member.
- [membership](membership.md): members change one voter at a time.
- [slow-disks](slow-disks.md): a node applies what any quorum has synced.
- [full-and-corrupt-disks](full-and-corrupt-disks.md): a full disk waits, and corrupt contents move aside.
- [v2-disk-format](v2-disk-format.md): recycled log segments, chunks and roots.
- [disk-pacing](disk-pacing.md): chunk writes yield to log syncs.
- *Superseded in its pacing:* [raft-loop](raft-loop.md), by raft-rounds.

## The store

- [mvcc-layout](mvcc-layout.md), [lease-and-writer-tables](lease-and-writer-tables.md): the layout of keys, leases and
  replies in memory.
- [apply-prefetch](apply-prefetch.md): an entry's cache misses overlap.
- [apply-goroutine](apply-goroutine.md): less work for each write, and why five times the load does not fit one machine.
- [apply-second-pass](apply-second-pass.md): fewer cache misses and allocations, and no periodic stall for leases.
- [watch-fan-out](watch-fan-out.md): fan-out and catch-up delay no commit.
- [recorded-replies](recorded-replies.md): replies are evicted within byte budgets.
- [database-limit](database-limit.md): the limit follows the memory, and compaction is automatic.
- [unfreed-space](unfreed-space.md): puts also stop when memory or disk that is not yet freed runs out.
- [codec](codec.md): one reflective codec serves both versions.
- [feature-versions](feature-versions.md), [outdated-data](outdated-data.md): new rules wait for every node, and none
  serves below version 3.

## Leases and locks

- [lease-clock](lease-clock.md): leases run on a replicated clock.
- [lease-deferral](lease-deferral.md): late renewals defer their own group's expiry.
- [lease-grace](lease-grace.md): one grace follows stalls and restarts.
- [lease-validity-clock](lease-validity-clock.md): a client judges its lease by the boot clock.
- [lock-delay](lock-delay.md): locks wait after a lost history.
- [lock-key-ownership](lock-key-ownership.md): a lock key carries proof of its writer.
- [shared-election-holds](shared-election-holds.md): each acquisition is a value of its own.
- *Superseded:* the slow clock of [overload-leases](overload-leases.md), by lease-deferral.

## Connections and overload

- [v1-session-stream](v1-session-stream.md), [v2-protocol](v2-protocol.md): both protocols share one multiplexer.
- [client-timeouts](client-timeouts.md): the library's timeouts in one place.
- [client-routing](client-routing.md): a pure state machine chooses a client's node. Its detection of failures is
  *superseded* by the next three.
- [failure-detector](failure-detector.md): a node says itself whether it is slow.
- [session-acknowledgements](session-acknowledgements.md): one record for each session finds a connection that delivers
  nothing.
- [input-lag](input-lag.md): a process that is behind its input suspects nobody.
- [heartbeats](heartbeats.md), [packets](packets.md): replies and events count as heartbeats.
- [discovery](discovery.md): running clients learn addresses from the topology.
- [admission](admission.md): tokens, credits and fair shares.
- [starved-sessions](starved-sessions.md), [write-overdraft](write-overdraft.md): writes go first, and sessions get
  equal credit.
- [overload](overload.md): a backlog may not cost more than its work. Its conclusion that nothing is shed is
  *superseded* by admission.
- [batches-of-direct-clients](batches-of-direct-clients.md), [deferred-reads](deferred-reads.md),
  [overload-onset](overload-onset.md): a backlog makes reads cheaper, is passed once, and stops no refill.
- [twelve-cores](twelve-cores.md), [cold-connections](cold-connections.md): where the CPU time of a saturated site goes.
- [steady-clients](steady-clients.md), [overload-feedback](overload-feedback.md): a quiet client skips its decisions, and
  a delay adds fewer messages.
- [failover-at-peak](failover-at-peak.md): the handshakes after a leader or a gateway stops.
- [memory-budgets](memory-budgets.md): requests, replies and events reserve memory.
- [apply-backlog](apply-backlog.md): a write is charged for its apply time until it is applied.
- [shared-connections](shared-connections.md): one connection may be many clients, and one address many servers.
- [listener-limits](listener-limits.md): every listener bounds its idle connections.
- [idle-connections](idle-connections.md), [run-to-completion](run-to-completion.md), [system-calls](system-calls.md):
  fewer goroutines, threads and wake-ups for each message.
- [garbage-collection](garbage-collection.md), [resident-memory](resident-memory.md): the collector's pace, and a node's
  resident size.

## Gateways

- [multiplexed-sessions](multiplexed-sessions.md): a gateway has one connection to each node.
- [gateway-relay](gateway-relay.md): it relays frames undecoded.
- [gateway-batches](gateway-batches.md): a node executes its requests in batches.
- [client-gateways](client-gateways.md), [slow-gateway](slow-gateway.md): how a client chooses and leaves one.
- [notices-behind-gateways](notices-behind-gateways.md): notices that cost no packet.
- [standby-connections](standby-connections.md): a second connection avoids a handshake at a failover.

## Stock etcd clients

- [forwarding](forwarding.md): a v1 node forwards its clients, so `retire` guesses nothing.
- [stock-groups](stock-groups.md): certificates and networks assign groups.
- [own-http2-server](own-http2-server.md): our HTTP/2 server parks calls before they have a goroutine.
- [stock-overload](stock-overload.md): the errors of an overload. Its stream limit is *superseded* by own-http2-server.
- [stock-congestion](stock-congestion.md): connections whose calls time out share a window, and are read in batches.
- [stock-refusal](stock-refusal.md): an outage refuses calls early.
- [shared-watches](shared-watches.md): stock clients' watches share a gateway's feeds.
- [lock-service](lock-service.md), [stock-gzip](stock-gzip.md): the Lock and Election services, and compressed requests.
- [retire-herd](retire-herd.md): idle sessions at a retire.
- [etcd-api-differences](etcd-api-differences.md), [stock-client-limits](stock-client-limits.md): where we differ from
  etcd, and which faults the clients have there too.
- *Superseded:* the drain and the retire gate of [gateway](gateway.md), [etcd-drain](etcd-drain.md) and
  [etcd-retire-gate](etcd-retire-gate.md), by forwarding.
- *Reverted:* [stock-call-shedding](stock-call-shedding.md).

## Migrating unmodified etcd

- [etcd-mirror-protocol](etcd-mirror-protocol.md): guarded replays, the fence and anchors.
- [etcd-mirror-counterexamples](etcd-mirror-counterexamples.md): why the first design failed.
- [etcd-mirror-transports](etcd-mirror-transports.md): replays travel as Raft proposals.
- [etcd-mirror-integration](etcd-mirror-integration.md): the same orchestrator drives it.
- [etcd-lease-load](etcd-lease-load.md): one bridge renews the standby's leases.
- [etcd-gateway](etcd-gateway.md), [etcd-gateway-timeouts](etcd-gateway-timeouts.md),
  [etcd-gateway-overload](etcd-gateway-overload.md): the gateway's server, its choice of member and its slots.
- [etcd-frozen-standby](etcd-frozen-standby.md): a cluster refuses writes before it is checked and erased.
- [etcd-lease-records](etcd-lease-records.md): tagged ids tell ended leases from those of direct clients.
- [etcd-to-v2](etcd-to-v2.md): v2 nodes act as members behind an in-memory etcd API.
- [etcd-migration-identity](etcd-migration-identity.md): `init` gives the clusters of a migration an id.
- [etcd-reverted-primary](etcd-reverted-primary.md), [etcd-deleted-reserved-keys](etcd-deleted-reserved-keys.md): a
  primary must hold what its witnesses have seen.
- [etcd-standby-revocations](etcd-standby-revocations.md): no cluster takes over with a revocation of a live lease.
- [etcd-backlog](etcd-backlog.md): a long backlog is read from a snapshot.
- [etcd-renewals](etcd-renewals.md): renewals wait behind no other work.
- [etcd-full-clusters](etcd-full-clusters.md): steps have room on a full cluster.
- [etcd-held-calls](etcd-held-calls.md): a call that waits holds no slot of its gateway.
- [evidence-of-loss](evidence-of-loss.md): only a party on the data path can report a loss.

## Security

- [tls](tls.md): certificates carry roles.
- [certificate-lifecycle](certificate-lifecycle.md): they are reloaded and revoked without a restart.
- [authorization](authorization.md): a certificate can limit a client to prefixes.
- [credential-files](credential-files.md): credentials are accepted whole, and revocations only grow.
- [lease-owners](lease-owners.md): the store records who owns a lease.

## Testing

- [checker](checker.md), [checking-declared-losses](checking-declared-losses.md): histories are checked by their
  revisions.
- [simulation](simulation.md), [overload-simulation](overload-simulation.md): simulations run the production state
  machines.
- [power-loss](power-loss.md): a recording file system loses unsynced writes.
- [load-generator](load-generator.md), [generator-sizing](generator-sizing.md),
  [flow-control-scenarios](flow-control-scenarios.md): the load and its scenarios.
- [etcd-compatibility](etcd-compatibility.md), [etcd-test-bed](etcd-test-bed.md): tests against real etcd.
- [failures-of-other-systems](failures-of-other-systems.md): public incidents, and the test for each.
- [newcomer-test](newcomer-test.md): what the manual lacked for a reader who followed it literally.
- [flaky-tests](flaky-tests.md): why tests failed on busy machines.
- [test-suite](test-suite.md): the known issues in Go, the short run, and tests without root.
- [known-issue-tests](known-issue-tests.md), [degraded-links-in-ci](degraded-links-in-ci.md): what shows each known
  issue, and which of those cases CI runs.
- Reviews: [review-of-loosened-tests](review-of-loosened-tests.md),
  [sample-of-regression-tests](sample-of-regression-tests.md), [audit](audit.md), [audit-v0.3.0](audit-v0.3.0.md),
  [independent-test-of-new-features](independent-test-of-new-features.md),
  [library-assumptions](library-assumptions.md), [dismissed-consensus-leads](dismissed-consensus-leads.md).

## Measurements

These are past runs. [Performance](../docs/performance.md) has the current figures.

- The release: [figures-v0.4.0](figures-v0.4.0.md), [figures-v0.3.0](figures-v0.3.0.md), and
  [earlier-figures](earlier-figures.md) before them.
- One machine: [where-the-time-goes](where-the-time-goes.md), [baseline](baseline.md), [full-scale](full-scale.md),
  [writeback](writeback.md), [other-shapes](other-shapes.md), [flow-control-results](flow-control-results.md),
  [cost-of-fixes](cost-of-fixes.md), [planned-load-through-gateways](planned-load-through-gateways.md),
  [two-loads-against-v0.2.0](two-loads-against-v0.2.0.md), [quiet-machine-runs](quiet-machine-runs.md),
  [cost-of-limits](cost-of-limits.md), [overload-with-deadlines](overload-with-deadlines.md).
- Many machines: [separate-machines](separate-machines.md), [wide-load](wide-load.md),
  [wide-load-second-series](wide-load-second-series.md), [wide-load-third-series](wide-load-third-series.md),
  [full-size-after-the-speed-work](full-size-after-the-speed-work.md), [etcd-at-full-size](etcd-at-full-size.md).
- Faults: [fault-matrix](fault-matrix.md), [matrix-sample](matrix-sample.md), [final-record](final-record.md),
  [reproduction-scripts](reproduction-scripts.md).
- The last fixes: [cost-of-the-last-fixes](cost-of-the-last-fixes.md).
- Single components: [component-measurements](component-measurements.md).
- Faults, backups, gateways and TLS: [feature-measurements](feature-measurements.md).

## Earlier terms

| Older entries say | Today's term |
|---|---|
| adoption | reconciliation of the orchestrator's log with the clusters |
| ballot | orchestrator generation |
| Corrections | feature version 3 |
| echo | acknowledged generation |
| facts | observed state |
| floor | minimum revision; lower bound |
| fresh | recent, of a status; clock-derived, of a term |
| gated | unacknowledged |
| jump | revision bump |
| released, released position | visible, visible position |
| silent, silence | unresponsive, idle time |
| spare | secondary session; idle worker |
| stamp | header |
| turn | admission token |
| unproven, vouch | unverified, verify |
| voter | a node, as opposed to a gateway or a learner |
| welcome | handshake response |

Public Go names, JSON names and printed states keep some of the older words.
