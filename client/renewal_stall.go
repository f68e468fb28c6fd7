package client

import (
	"context"
	"time"
)

// renewalOnlyDuration is how long a session that is first used during a renewalStall carries only renewals. It spans
// several retransmissions. On each new session, a large request would otherwise precede the renewal, and the watches'
// backlog its reply. See journal/bugs/bug-overload-loses-live-lease.md.
const renewalOnlyDuration = time.Second

// renewalStall lasts from a renewal's timeout until another is answered, or its leases have ended. Meanwhile the client
// has one call of each kind in progress. On a saturated network, renewals would otherwise wait in the socket behind the
// whole backlog, again on each new session, and the node's credit cannot prevent that: the requests never reach it. See
// journal/lease-deferral.md.
type renewalStall struct {
	// tokens holds an element for each creditWindow that has a call in progress.
	tokens [windowCount]chan struct{}
	ended  chan struct{}
	// leases holds those whose renewal has timed out. Each is renewed again at once.
	leases map[*Lease]struct{}
}

// addStalledLease needs the mutex, as do removeStalledLease and endRenewalStall.
func (c *Client) addStalledLease(l *Lease) {
	if c.renewalStall == nil {
		c.renewalStall = &renewalStall{ended: make(chan struct{}), leases: map[*Lease]struct{}{}}
		for index := range c.renewalStall.tokens {
			c.renewalStall.tokens[index] = make(chan struct{}, 1)
		}
	}
	c.renewalStall.leases[l] = struct{}{}
}

func (c *Client) removeStalledLease(l *Lease) {
	if stall := c.renewalStall; stall != nil {
		delete(stall.leases, l)
		if len(stall.leases) == 0 {
			c.endRenewalStall()
		}
	}
}

func (c *Client) endRenewalStall() {
	c.router.ClearRenewalTimeouts()
	if c.renewalStall != nil {
		close(c.renewalStall.ended)
		c.renewalStall = nil
	}
}

// waitForToken returns once k may make attempts during the client's stall, or the stall or ctx has ended. It releases
// the mutex meanwhile.
func (k *call) waitForToken(ctx context.Context) {
	stall := k.client.renewalStall
	k.client.mutex.Unlock()
	defer k.client.mutex.Lock()
	select {
	case stall.tokens[k.window] <- struct{}{}:
		k.stall = stall
	case <-stall.ended:
	case <-ctx.Done():
	}
}

// recordUse notes that s is needed for a call or for watches, and returns for how much longer it carries only renewals.
func (c *Client) recordUse(s *session, now time.Time) time.Duration {
	if s.firstUsedAt.IsZero() {
		s.firstUsedAt = now
	}
	if c.renewalStall == nil {
		return 0
	}
	return renewalOnlyDuration - now.Sub(s.firstUsedAt)
}

// holdAttaches keeps the watches in the outbox of s while that carries only renewals.
func (c *Client) holdAttaches(s *session) {
	if delay := c.recordUse(s, time.Now()); delay > 0 && !s.isHoldingAttaches {
		s.isHoldingAttaches = true
		c.goroutines.Go(func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if c.renewalStall != nil {
				c.waitForStallEnd(context.Background(), delay)
			}
			s.isHoldingAttaches = false
			c.flushOutbox(s)
		})
	}
}

// waitForStallEnd returns once the client's stall or ctx has ended, or after timeout. It releases the mutex meanwhile.
func (c *Client) waitForStallEnd(ctx context.Context, timeout time.Duration) {
	stall := c.renewalStall
	c.mutex.Unlock()
	defer c.mutex.Lock()
	select {
	case <-stall.ended:
	case <-ctx.Done():
	case <-time.After(timeout):
	}
}

func (k *call) releaseToken() {
	if k.stall != nil {
		<-k.stall.tokens[k.window]
	}
}
