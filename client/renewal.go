package client

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/zorvanne/cutover/internal/base/bootclock"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/kv"
)

const (
	// maxRenewalBatch bounds the leases of one request.
	maxRenewalBatch = 4096
	// A lease joins a renewal if it is due within this fraction of its period.
	// That aligns a client's leases, which then share their requests.
	earlyRenewalDivisor = 4
	// minRenewalTimeout leaves room for a failover, also with a short TTL.
	minRenewalTimeout = 2 * time.Second
	// Other requests may delay a renewal by this fraction of the shortest TTL.
	uploadDelayDivisor = 8
	// unreachedSendClock backdates nothing, but like any send clock it tells the store that the holder renews every
	// third of the TTL.
	unreachedSendClock = time.Duration(math.MaxInt64)
)

// Renewal is the result of one renewal of one lease.
type Renewal struct {
	Lease kv.LeaseID
	// SentAt precedes the first transmission, and CompletedAt follows the reply.
	SentAt, CompletedAt time.Time
	// Revision is the store's revision in the reply, or 0 if there was none.
	Revision kv.Revision
	// Err is nil if the renewal was confirmed, and matches kv.ErrLeaseNotFound if
	// the lease is gone. Any other error leaves the outcome unknown.
	Err error
}

// limitUploads precedes a grant of ttl, because its renewals cannot overtake what has been sent by then.
func (c *Client) limitUploads(ttl time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delay := max(ttl, time.Second) / uploadDelayDivisor; c.maxUploadDelay == 0 || delay < c.maxUploadDelay {
		c.maxUploadDelay = delay
		for _, s := range c.sessions {
			c.applyUploadLimit(s)
		}
	}
}

func (c *Client) applyUploadLimit(s *session) {
	if s.connection != nil && c.maxUploadDelay > 0 {
		s.connection.LimitUploadDelay(c.maxUploadDelay)
	}
}

// scheduleRenewal makes the client's one renewal timer fire no later than at.
func (c *Client) scheduleRenewal(at time.Time) {
	if c.closed || (!c.renewAt.IsZero() && !at.Before(c.renewAt)) {
		return
	}
	c.renewAt = at
	if c.renewTimer == nil {
		c.renewTimer = time.AfterFunc(time.Until(at), c.renewLeases)
	} else {
		c.renewTimer.Reset(time.Until(at))
	}
}

// takeDueLeases marks the leases of the next renewal, and schedules the others.
// If it returns any, it has added the caller to c.goroutines.
// timeout is their shortest period: after it, a new renewal is worth more, since validity counts from the send.
func (c *Client) takeDueLeases(now time.Time) (due []*Lease, timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.renewAt = time.Time{}
	for _, l := range c.leases {
		period := l.getRenewalPeriod()
		switch {
		case l.renewing:
		case len(due) == maxRenewalBatch || l.renewAt.Sub(now) > period/earlyRenewalDivisor:
			c.scheduleRenewal(l.renewAt)
		default:
			if due == nil || period < timeout {
				timeout = period
			}
			l.renewing = true
			due = append(due, l)
		}
	}
	if len(due) > 0 {
		c.goroutines.Add(1)
	}
	return due, timeout
}

// newRenewalRequest needs no mutex: the clockSample of a lease that is renewing does not change.
func (c *Client) newRenewalRequest(due []*Lease, ids []kv.LeaseID) *kv.Request {
	request, now := c.renewals.NewRequest(ids), time.Now()
	request.Renew.SendClocks = make([]time.Duration, len(due))
	for i, l := range due {
		// Backdating needs a new renewal in each period, also while none is answered.
		if l.getRenewalPeriod() >= minRenewalTimeout {
			request.Renew.SendClocks[i] = l.clockSample.GetSendClock(now)
		} else {
			request.Renew.SendClocks[i] = unreachedSendClock
		}
	}
	return request
}

// matchesGrant reports whether stored, from the reply to a renewal, is l. A missing lease has TTL 0.
func (l *Lease) matchesGrant(stored kv.Lease) bool {
	return stored.TTLSeconds != 0 && stored.GrantID == l.grantID
}

// executeCallerRenewal is Do for a renewal. The reply says nothing of a Lease that is granted during the call.
func (c *Client) executeCallerRenewal(ctx context.Context, request *kv.Request) (*kv.Response, error) {
	leasesByIndex := map[int]*Lease{}
	c.mutex.Lock()
	for index, id := range request.Renew.IDs {
		if l := c.leases[id]; l != nil {
			leasesByIndex[index] = l
		}
	}
	c.mutex.Unlock()
	response, err := c.executeCall(ctx, request)
	if err != nil || len(leasesByIndex) == 0 {
		return response, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, stored := range response.Leases {
		if l := leasesByIndex[index]; l != nil && !l.matchesGrant(stored) {
			l.end(newLeaseGoneError(l.id))
		}
	}
	return response, nil
}

// hasRenewalTimedOut reports whether the deadline of a renewal's ctx has passed although this process has had time to
// read the reply. Otherwise the renewal is only repeated: dials and held requests would lengthen the run queue.
func hasRenewalTimedOut(ctx context.Context) bool {
	return errors.Is(ctx.Err(), context.DeadlineExceeded) && socket.GetInputLag() < minRenewalTimeout/4
}

func (c *Client) renewLeases() {
	wakeup.GrowStack()
	due, timeout := c.takeDueLeases(time.Now())
	if len(due) == 0 {
		return
	}
	defer c.goroutines.Done()
	ids := make([]kv.LeaseID, len(due))
	var traces []func(Renewal)
	// sentAt precedes the traces, so the validity never exceeds what a trace implies.
	sentAt := bootclock.Now()
	for i, l := range due {
		ids[i] = l.id
		if c.config.TraceRenewal != nil {
			traces = append(traces, c.config.TraceRenewal(l.id))
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), max(timeout, minRenewalTimeout))
	response, err := c.executeCall(ctx, c.newRenewalRequest(due, ids))
	hasTimedOut := err != nil && hasRenewalTimedOut(ctx)
	cancel()
	if err == nil && len(response.Leases) != len(ids) {
		err = kv.NewError(kv.CodeUnavailable, "reply to a renewal of %d leases describes %d", len(ids),
			len(response.Leases))
	}
	completedAt := time.Now()
	getResult := func(index int) Renewal {
		result := Renewal{Lease: ids[index], SentAt: sentAt.Time, CompletedAt: completedAt, Err: err}
		if err == nil {
			result.Revision = response.Revision
			if !due[index].matchesGrant(response.Leases[index]) {
				result.Err = newLeaseGoneError(ids[index])
			}
		}
		return result
	}
	// The traces end first, so that a recorded history has the renewal before anything relies on it.
	for i, endTrace := range traces {
		if endTrace != nil {
			endTrace(getResult(i))
		}
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A node that is not Serving explains the timeout, and may still answer monotonic reads at their full rate.
	active := c.router.GetActive()
	isStalled := hasTimedOut && (active == nil || active.Notice.Serving)
	if !isStalled {
		c.endRenewalStall()
	}
	now := bootclock.Now()
	for i, l := range due {
		l.renewing = false
		switch result := getResult(i); {
		case l.err != nil:
			continue
		case result.Err == nil:
			l.extendValidity(response, sentAt, now)
		case err == nil:
			l.end(result.Err)
			continue
		default:
			l.renewAt = sentAt.Time.Add(min(l.getRenewalPeriod()/2, minRenewalTimeout))
			if isStalled {
				c.addStalledLease(l)
			}
		}
		c.scheduleRenewal(l.renewAt)
	}
	if c.renewalStall == nil {
		c.router.ClearRenewalTimeouts()
	}
}
