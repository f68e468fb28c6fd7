# Accepting gzip requests

## Problem

A client with gRPC's gzip compression got `Unimplemented`; etcd serves it.

## Options

Importing grpc-go's `encoding/gzip` is one line, and applies the size limit to the decompressed message. Reading it beside `grpcbudget` showed three faults, so it was not built:

1. It decompresses before the codec sees the message. 2 KiB then become 2 MiB outside the budget, on any number of streams at once.
2. The budget counts bytes from the wire, and the codec releases the size that it is given. A keepalive is longer with gzip, so a stream's charge would grow for ever.
3. It compresses replies too, into a copy that is not charged, while the charged original is freed.

**Built:** a decompressor for this server alone that passes the compressed bytes on. The codec recognizes them, because gzip's first byte is an undefined protobuf wire type.
It decompresses at most eight messages at once, up to the limit, and charges the result before it lets the next one in. The option that installs it is deprecated, but supported throughout grpc-go 1.x.

## Tests

`internal/wire/etcdapi/gzip_test.go` covers the limit, the charge and a long stream.
