package replication

import "time"

// DefaultLongestTTL is assumed for the leases of a lost history, unless the operator names another bound.
const DefaultLongestTTL = time.Minute

// maxLongestTTL keeps the end of a delay within the range of the lease clock.
const maxLongestTTL = 100 * 365 * 24 * time.Hour

// GetLockDelay returns how long locks wait after the loss of a history in which no lease had a TTL above longestTTL.
// npm etcd3 gives a lease up only after two TTLs without a renewal.
func GetLockDelay(longestTTL time.Duration) time.Duration {
	return 2 * min(longestTTL, maxLongestTTL)
}

// GetRemainingLockDelay returns for how long locks are still delayed when the lease clock reads clock.
func (c *Control) GetRemainingLockDelay(clock LeaseTime) time.Duration {
	return time.Duration(max(c.LockDelayEnd-clock, 0))
}
