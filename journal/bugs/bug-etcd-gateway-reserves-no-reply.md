# A gateway of etcd reserved no memory for a large reply

**Found by** a model tester, as a part of known issue E14.

**Cause.** The gateway ignored the limit that each attempt of a read has reserved.

**Fix.** It [refuses a larger reply](../etcd-held-calls.md#large-replies) before it receives it, and the read is repeated.

**Cost.** etcd builds a reply above 16 MiB twice.

**Test.** `etcdmirror` TestLargeReplyIsReservedBeforeItIsReceived.
