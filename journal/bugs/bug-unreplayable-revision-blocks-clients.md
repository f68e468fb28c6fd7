# A revision that could not be replayed blocked clients for 30 s

**Found by** a model tester of [the rule on evidence](../evidence-of-loss.md), which had caused it. The revocation of a lease with 10,500 large keys needed a replay of over 8 MiB. The bridge gave up at once, but the gateways reported a bulk write, which held the detach for 31 to 34 s instead of 1.8 s.

**Fix.** A gateway reports a bulk write only for 100 µs for each of its keys, ten times the measured cost. That also bounds the wait for bridges that have stopped.

That still cost 11 s for 100,000 keys, and the orchestrator polls no bridge of an etcd site. So the bridge now stops the standby's cursor, as a takeover does, which gateways and the orchestrator both read. The standby needs a seed either way, and can still take over.

Its test found another fault: a detach for a stray revision was decided although the target had stopped 300 ms earlier. It now needs an answer of the target within that time.

**Tests.** `TestBulkWriteIsReportedOnlyForAsLongAsItsKeysCanTake`, `TestUnreplayableRevisionIsGivenUpAtOnce` and `TestSourceTakesOverAfterAnUnreplayableRevision`.
