# One negative timeout failed a whole batch of relayed writes

**Found by** a model tester that read the relay's batches. Four of 200 concurrent writes on a standby had a negative
`Request.Timeout`, which means none, and 159 got `CodeInvalidRequest`. The client library never sends one.

**Cause.** A node cleared only a positive timeout, and the primary refuses a batch that holds any.

**Fix.** A node clears every timeout. The sender now passes each other check of `WriteBatch.Validate` too.

The same reading found a leak: a call whose writes had all been abandoned was never sent, so its context was never cancelled.

**Tests.** `store` TestNegativeTimeoutFailsNoRelayedWrite and TestAbandonedRelayedWritesLeakNoContext.
