# HTTP requests and replies took many times their charge

**Found by** a model tester.

**Symptom.** Each of these took a node past 5 GiB: eight ranges of 2,000,000 keys, eight watches of a delete of
1,000,000 keys, and 600 connections with 3,300 nested transactions. A client that read at full speed was also evicted.

**Cause.** A reply was decoded into structs and then encoded as one JSON text. That took about 12 times its size for a
charge of 4, and seconds in which the budget saw a client that read nothing. A request's depth was limited only after
the JSON decoder had used 8 MiB of stack.

**Fix.** `writeJSON` converts a reply of over 1 KiB from its protobuf bytes as it is sent. A scanner limits a body's
depth, and each level of nesting is charged, for gRPC too. The ranges then peaked at 2,092 MiB and the nested requests
at 809 MiB.

The watches still reached 4,408 MiB, because a response had three protobuf structs for each event. Encoding 4,096 at a
time gave 4,205 and 3,466 MiB: the structs were short-lived, but their garbage outran the collector on two processors.
Reusing one set of structs gave 2,102 and 2,126 MiB.

An eviction still frees its account's bytes before that connection's calls have seen their cancellation. What they hold
is now what they are charged, so I left that.

**Cost.** We own a JSON encoder, for the kinds of field that etcd's replies have. A large watch response is converted
twice, first for its size.

**Test.** `grpcserver` TestJSONOfEachReplyEqualsThatOfProtojson; `etcdapi` TestDeepJSONIsRefusedBeforeItIsDecoded,
TestLargeJSONReplyAllocatesNoMoreThanItsGRPCForm and TestResponseToALargeRevisionTakesLessThanHalfOfItsCharge.
TestHTTPClientThatNeverReadsIsChargedAndEvicted needs a reply that exceeds the pool, which is now 25 MiB instead of 12.
