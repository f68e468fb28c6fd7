# Partial stream messages and unread errors were charged to no budget

**Found by** the model that wrote the budgets, and reproduced by a model tester of extreme loads.

**Symptom.** Watch streams that stopped one byte before the end of a message took a node past 4 GiB.

**Cause.** A connection's input was charged only while a unary call was undecoded, and a call's charge ended before its status was
sent.

**Fix.** The connection follows the HTTP/2 frames. It charges each stream's data until it is decoded, and the stream until its status
is written or it is reset. A total for the connection was rejected: the unread bytes of a cancelled call would stay charged while any
watch stream was open. A handler reads its stream's id from an unexported field of grpc-go, so every etcd test fails if that changes.
The peak became 350 MiB.

**Cost.** A call takes the connection's mutex a few more times. That was not measured.

**Test.** `TestStreamsThatStallInsideAMessageAreEvicted` in `internal/wire/etcdapi`; `TestInputIsChargedUntilItsStreamCloses` in
`internal/wire/grpcbudget`.
