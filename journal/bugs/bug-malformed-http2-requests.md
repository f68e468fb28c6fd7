# The HTTP/2 server executes malformed requests

**Found by** a model that ran h2spec 2.2.1 against a gateway: 28 of 145 cases failed.

**Cause.** [The server](../own-http2-server.md) decodes header blocks itself, to charge them to the budget, and so lacked the checks of x/net's framer.
It served a request with two paths, a body that differed from its `content-length`, and a gRPC call with any HTTP method, which grpc-go had refused.
It took a new request with a lower stream ID for a trailer, and never answered it.

**Fix.** A malformed request resets its stream, and a frame for an idle stream ends the connection. Only a POST is a gRPC call.

**Left as it is.** Frames for a closed stream are discarded, and priorities are ignored. h2spec follows RFC 7540 and expects errors for both; RFC 9113 allows the first and deprecates priorities.

**Tests.** `TestMalformedRequestResetsOnlyItsStream`, `TestProtocolViolationEndsTheConnectionWithItsCode` and `TestGetRequestIsNoGRPCCall`.
