# A corrupt topology.json blocked the retire

**Found by** `matrix-112`, which inverts 64 bytes in each file of a source follower.

**Symptom.** The node rebuilt its data from its peers and served. But every retire was refused, because it reached no gateway: `dial tcp: missing address`.

**Cause.** `topology.json` had no checksum. Inverted bytes inside a JSON string are still valid, so a key can change and its value be dropped. The damaged record had the log's topology version, and only a higher one replaces it.
The run's file was not kept; a test that inverts each byte in turn showed such a loss of the addresses.

**Fix.** The file has a checksum, and a node ignores one that does not match, as it did invalid JSON. No release has written this file.

**Test.** `TestCorruptRecordNeverReplacesTheTopologyOfTheLog`.
