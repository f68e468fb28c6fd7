package client

import "context"

// renewalStall lasts from a renewal's timeout until another is answered. Meanwhile the client has one call of each
// kind in progress. On a saturated network, renewals would otherwise wait in the socket behind the whole backlog,
// again on each new session, and the node's credit cannot prevent that: the requests never reach it. See journal/lease-deferral.md.
type renewalStall struct {
	// turns holds an element for each creditWindow that has a call in progress.
	turns [windowCount]chan struct{}
	ended chan struct{}
}

// setRenewalStall needs the mutex.
func (c *Client) setRenewalStall(isStalled bool) {
	switch {
	case isStalled && c.renewalStall == nil:
		c.renewalStall = &renewalStall{ended: make(chan struct{})}
		for index := range c.renewalStall.turns {
			c.renewalStall.turns[index] = make(chan struct{}, 1)
		}
	case !isStalled && c.renewalStall != nil:
		close(c.renewalStall.ended)
		c.renewalStall = nil
	}
}

// waitForTurn returns once k may make attempts during the client's stall, or the stall or ctx has ended. It releases the mutex meanwhile.
func (k *call) waitForTurn(ctx context.Context) {
	stall := k.client.renewalStall
	k.client.mutex.Unlock()
	defer k.client.mutex.Lock()
	select {
	case stall.turns[k.window] <- struct{}{}:
		k.stall = stall
	case <-stall.ended:
	case <-ctx.Done():
	}
}

func (k *call) releaseTurn() {
	if k.stall != nil {
		<-k.stall.turns[k.window]
	}
}
