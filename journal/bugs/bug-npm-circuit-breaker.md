# The drain and a gateway restart open npm circuit breakers

## Found by

A model tester of the clients, on real processes.

## Symptom

After `move all`, about 85% of the reads of a source-only npm client with 20 leases failed, and leases expired. In a rolling
restart of the gateways, all its calls failed for 4 s.

## Cause

The package has one stream for each lease. Three that end with `Unavailable` make it avoid the host for 5 s.

## Fix

Its streams end with `FailedPrecondition`, after which it reopens them and counts no failure. A stopped gateway still refuses
connections, so a gateway that gets SIGTERM serves its clients for 5 s more. By then they use the gateway that restarted
before it.

## Cost

A gateway with an npm client takes up to 11 s to stop, not 6 s. Four stops took 5.0 to 5.2 s; the rest is the wait for connections that do not close.

That remains open. One limit of 6 s would leave 1 s for the closing, which spreads thousands of clients over 4 s and gives watches 2 s to
get their resume points. It would also cut the writes that meet a stall of 1 s, which npm then repeats. It was not built.
`TestKnownIssueNpmClientProlongsTheShutdownOfAGateway` is an expected failure.

## Test

`TestDrainOfNpmKeepalivesCountsAsNoHostFailure` and `TestStoppingGatewayServesNpmUntilItsCircuitBreakersClose`.
