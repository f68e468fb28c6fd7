# A refused stream reads the input of other streams

## Found by

A model that reviewed the code.

## Symptom

After two malformed messages on a session that came through grpc-go, the other calls of that connection hung.

## Cause

`discardInput` read the raw socket, beside grpc-go's own reader.

## Fix

A transport that shares its connection discards only the messages of its own stream.

## Cost

None. The connection still closes within 5 s.

## Test

`TestRefusedStreamTakesNoInputOfOtherCalls`.
