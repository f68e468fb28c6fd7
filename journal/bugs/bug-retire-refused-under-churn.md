# Retire was refused while stock clients kept restarting

**Found by** a model that ran `shape-lease-churn.yaml` with `--client etcd`. Every client lists the gateways, and `retire` still named some.

**Causes.** A stock client has no identity across its connections.

1. A new stream may open on the source, which puts its host in doubt for over 2 s. All hosts had to be free of doubt at once, within the gate's 2 s.
2. A node can give a drained connection's age to another client that starts at that moment. Once one of the two exits, the other has no pair.

**Fix.** A source-only client's stream never leaves, so each host has to be without one only once, and `retire` waits up to 10 s for that. Streams of clients that started
during the step do not count, or a host that keeps starting clients would never pass. A node now also reports the stream of a connection that the drain has just closed,
which it forgot for the 0.5 s before the stream reopened.

A redial now prefers a drained connection to a later exit.

**Failed and rejected.** Pairing the dial times of ended connections and redials too removed the second cause, and was
[reverted because it passed a source-only client](bug-retire-pairs-unrelated-dials.md). Exempting every young connection would again
[cut off a source-only lease holder](bug-retire-misses-source-only-client.md).
Letting a majority of the nodes decide after a doubtful redial was dropped, because it would pass some source-only clients that list a minority of the nodes.
[The gate's entry](../etcd-retire-gate.md#client-churn) has the earlier options.

**Cost.** A refusal for a stream takes 12 s, not 2 s. A source-only client that is paired with a gateway-only one is now also missed if it starts, or opens its first stream, while the
`retire` waits for other hosts. [That was narrowed](bug-retire-misses-new-client.md).

**Left open.** An exchanged age still causes a refusal, which `--abandon-etcd-hosts` overrides.
The source retires after about 6 s, and the step then waits up to 5 s for idle sessions to close, so it can exceed the scenario's `timeout_s` of 10.

On five cores the source retired at scale 0.03, and was refused in both runs at 0.1. With the reverted pairing it retired in 6 of 7 runs at 0.1.

**Test.** `TestRetireWaitsForStreamsToLeaveOnce`, `TestDependentEtcdClients`, `TestRedialReplacesTheDrainedConnectionDespiteALaterExit` and
`TestStreamOfADrainedConnectionIsReportedUntilItCanHaveReopened`. `TestKnownIssueExchangedAgeBlocksRetire` is an expected failure.
