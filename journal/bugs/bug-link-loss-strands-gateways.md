# A rollback to a source that no gateway reaches

## Found by

A model tester of the etcd API, on real processes.

## Symptom

After a promote, the bridges lost the source. The site rolled back, and every call through a gateway failed.

## Cause

Any etcd connection to the source counted as a reason to roll back, although clientv3 keeps one to each of its endpoints. The
gateways' clients counted for nothing.

## Fix

A gateway reports whether it reaches only the target. If all do, the source is needed only by library groups other than the
gateways' own, and by connected etcd clients that depend on it.

## Alternatives and what remains

Always ignoring independent clients would detach also when the bridges have lost the target, and strand the same clients. If a
client does depend on the source, either choice stops somebody, and the site still rolls back. No fix is possible: the bridges are
the only path between the clusters, so serving writes on both sides needs two primaries. The script `link-loss-strands-one-side` ([since replaced](../test-suite.md)) shows it.

## Cost

A source-only client that the pairing mistakes for one with a gateway is cut off until the link returns.

## Test

`TestLostLinkKeepsAPrimaryThatTheGatewaysReach`.
