# Progress requests starve new and resumed watches

## Found by

A model tester of the core, on real processes.

## Symptom

With 200 ms on the link, a client that requested progress every 100 ms for 20 s waited 20.5 s for its next watch.

## Cause

Each progress request made its own linearizable read, and the stream's other requests waited behind them.

## Fix

A separate goroutine resolves progress requests, with one read for all that arrived during the previous one.

## Cost

One goroutine for each stream that has requested progress. Several requests may share one response.

## Test

`TestProgressRequestsShareReadsAndDelayNoCreate`.
