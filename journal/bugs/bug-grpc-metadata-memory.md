# gRPC metadata was charged to no budget

**Found by** a model tester of extreme loads.

**Symptom.** Watch streams with 8 MiB of metadata each took a node past 4 GiB.

**Cause.** A stream counted as 4 KiB, whatever its metadata.

**Fix.** Metadata beyond 1 KiB is charged with its stream, and an incomplete header block by what it can expand to. A lower limit on
headers was rejected, because it would refuse calls that work. The peak became 379 MiB.

**Cost.** Each call copies its metadata's map once.

**Test.** `TestMetadataIsChargedWhileItsStreamLasts` in `internal/wire/etcdapi`.
