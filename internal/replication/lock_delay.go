package replication

import "time"

// DefaultLongestTTL is assumed for the leases of a lost history, unless the operator names another bound.
const DefaultLongestTTL = time.Minute

// GetLockDelay returns how long locks wait after the loss of a history in which no lease had a TTL above longestTTL.
// npm etcd3 gives a lease up only after two TTLs without a renewal.
func GetLockDelay(longestTTL time.Duration) time.Duration { return 2 * longestTTL }
