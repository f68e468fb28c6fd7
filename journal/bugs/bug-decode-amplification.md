# Requests were charged by their encoded size

**Found by** a model tester of extreme loads.

**Symptom.** Lists of empty elements took a gateway or a v2 node past 4 GiB.

**Cause.** One or two bytes decode to a struct of about a hundred, and validation follows decoding.

**Fix.** Our decoder reserves memory before each allocation. An etcd message is measured by a scan of its fields, and reserved before
it is decoded. Renewals and session messages get 16 times their size with or without room, which covers every valid one. The peaks
became 1,002 and 699 MiB. Replication calls were added later. They have a pool of 1 GiB, which no client can fill, and
reserve a quarter of their size at a time, to spare a seed the budget's mutex.

**Cost.** An etcd request is scanned twice. Fewer transactions with thousands of operations fit into the pool at once.

**Test.** `TestRequestIsNotDecodedWithoutRoomForItsStructs` in `internal/wire/etcdapi`;
`TestMessageIsNotDecodedWithoutRoomForItsStructs` and `TestReplicationCallIsNotDecodedWithoutRoomForItsStructs` in `internal/wire`.
