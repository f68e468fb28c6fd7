package client

import "time"

// GetRenewalDelay returns the time from the send of the last confirmed grant or renewal to the next renewal.
func (l *Lease) GetRenewalDelay() time.Duration {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	return l.renewAt.Sub(l.clockSample.SentAt)
}
