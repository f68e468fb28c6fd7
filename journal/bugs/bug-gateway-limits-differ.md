# A gateway refused requests that a node accepts

**Found by** a model tester of extreme loads.

**Symptom.** A put within 12 bytes of the limit failed only on a gateway. A watch with 1.6 MB of keys ended all watches of its stream
there.

**Cause.** The limit counted the gateway's group name. Its library also applied that limit to a watch's keys, which a node does not.

**Fix.** The group name no longer counts. The gateway's library accepts any watch that fits a gRPC message.

**Cost.** None.

**Test.** `TestGatewayAcceptsTheSizesThatANodeAccepts` in `internal/gateway`.
