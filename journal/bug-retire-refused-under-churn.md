# Retire is refused while stock clients keep restarting

**Found by** a model that ran `shape-lease-churn.yaml` with `--client etcd`. Every client lists the gateways, and `retire` still names some.

**Cause.** A stock client has no identity across its connections. A node can give a drained connection's age to another client that starts at that moment, and the pairing then fails.
By reading, there is a second cause: each new client may open its stream on the source, which puts its host in doubt for over 2 s.

**Open.** [The gate's entry](etcd-retire-gate.md#client-churn) has the attempt that removed a third cause, and the rejected options for the ages.
Exempting the streams of young connections was considered, and not built: it would again [cut off a source-only lease holder](bug-retire-misses-source-only-client.md) that has just started.
The refusal changes nothing, and `--abandon-etcd-hosts` overrides it.

**Test.** `internal/knownissues/testdata/load/retire-refused-under-churn.sh`, expected to fail.
