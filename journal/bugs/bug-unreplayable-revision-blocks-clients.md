# A revision that could not be replayed blocked clients for 30 s

**Found by** a model tester of [the rule on evidence](../evidence-of-loss.md), which had caused it. The revocation of a lease with 10,500 large keys needed a replay of over 8 MiB. The bridge gave up at once, but the gateways reported a bulk write, which held the detach for 31 to 34 s instead of 1.8 s.

**Fix.** A gateway reports a bulk write only for 100 µs for each of its keys, ten times the measured cost. That also bounds the wait for bridges that have stopped.

**Not built:** a report from the bridge that it has given up. The orchestrator polls no bridge of an etcd site, so a revision of 100,000 keys that cannot be replayed still costs about 11 s.

**Test.** `TestBulkWriteIsReportedOnlyForAsLongAsItsKeysCanTake`.
