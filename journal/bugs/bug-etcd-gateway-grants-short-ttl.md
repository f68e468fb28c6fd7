# A gateway of etcd granted a TTL below 5 s

**Found by** a model tester. The manual promises the API of a v1 node, which raises it.

**Cause.** The gateway passed the TTL on unchanged.

**Fix.** It applies the same minimum.

**Cost.** A dead holder with a TTL of 2 s keeps its lock 3 s longer.

**Test.** `etcdmirror` TestGatewayRaisesAShortTTL.
