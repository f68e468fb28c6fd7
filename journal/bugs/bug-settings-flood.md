# SETTINGS frames break an npm connection

## Found by

A model tester of the etcd API, on real processes.

## Symptom

In a rolling restart of the gateways, a client with 4,000 leases lost its connection with a flooding error, and hundreds of
puts took effect twice.

## Cause

A busy server sent a new stream limit for every stream that opened or ended. Node.js closes a connection on which it owes too many
acknowledgements.

## Fix

The connection counts the client's acknowledgements, and has at most 8 frames in transit. The latest limit follows the next
acknowledgement.

## Cost

A scan of the incoming frame headers. A limit can be one round trip late.

## Test

`TestSettingsWaitForAcknowledgements`.
