package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zorvanne/cutover/client/internal/leaseinfo"
	"github.com/zorvanne/cutover/internal/base/bootclock"
	"github.com/zorvanne/cutover/kv"
)

// ErrLeaseLapsed means that no renewal was confirmed in time. The store may
// still hold the lease, so renewals continue and it may become valid again.
var ErrLeaseLapsed = errors.New("lease validity lapsed: no renewal was confirmed in time")

// A lease's validity ends early by this margin, which covers clock drift and timer delay.
const (
	driftMarginDivisor = 20
	minDriftMargin     = 100 * time.Millisecond
)

// Lease is a lease that its client renews every TTL/3.
type Lease struct {
	client        *Client
	id            kv.LeaseID
	grantID       kv.GrantID
	ttl           time.Duration
	grantRevision kv.Revision

	deadline time.Time
	renewAt  time.Time
	renewing bool
	// sentAt and clockSample are those of the last confirmed grant or renewal.
	sentAt      bootclock.Reading
	clockSample kv.LeaseClockSample
	// isSuperseded is true if the client may since have been granted the id again.
	isSuperseded bool
	// err is the reason that the lease ended, or nil.
	err error
	// changed signals a confirmed renewal or the end.
	changed signal
	// The contexts and lapseTimer are created on first use.
	lifetime, validity       context.Context
	endLifetime, endValidity context.CancelCauseFunc
	lapseTimer               *time.Timer
}

// Grant creates a lease and renews it until it is revoked or abandoned.
// ttl is rounded up to whole seconds. If the reply arrives after the lease has lapsed,
// Grant also waits for the first renewal, and grants another lease if that one has expired.
func (c *Client) Grant(ctx context.Context, ttl time.Duration) (*Lease, error) {
	return c.GrantWithID(ctx, 0, ttl)
}

// GrantWithID is Grant with a chosen id; 0 lets the store choose. It returns kv.ErrLeaseExists if id is in use.
func (c *Client) GrantWithID(ctx context.Context, id kv.LeaseID, ttl time.Duration) (*Lease, error) {
	if ttl <= 0 {
		return nil, kv.NewError(kv.CodeInvalidRequest, "lease TTL is %v; it must be positive", ttl)
	}
	c.limitUploads(ttl)
	for {
		l, err := c.grantOnce(ctx, id, ttl)
		// A chosen id may be known to others, for whom a second grant would be a second effect.
		if err != nil || id != 0 || !l.hasExpiredUnused(ctx) {
			return l, err
		}
	}
}

// hasExpiredUnused reports whether a lease that has just been granted is gone. A grant
// has no priority in an overload, and its holder cannot renew it before the reply.
func (l *Lease) hasExpiredUnused(ctx context.Context) bool {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	if deadline := l.deadline; l.checkValidity(bootclock.Now()) != nil {
		for l.err == nil && l.deadline.Equal(deadline) && ctx.Err() == nil {
			_ = l.changed.wait(ctx, &l.client.mutex)
		}
	}
	return errors.Is(l.err, kv.ErrLeaseNotFound)
}

func (c *Client) grantOnce(ctx context.Context, id kv.LeaseID, ttl time.Duration) (*Lease, error) {
	sentAt := bootclock.Now()
	response, err := c.Do(ctx, &kv.Request{Grant: &kv.GrantRequest{ID: id, TTLSeconds: int64((ttl-1)/time.Second) + 1}})
	if err != nil {
		return nil, err
	}
	granted := response.Leases[0]
	l := &Lease{
		client: c, id: granted.ID, grantID: granted.GrantID, ttl: time.Duration(granted.TTLSeconds) * time.Second,
		grantRevision: response.Revision,
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	l.extendValidity(response, sentAt, bootclock.Now())
	if previous := c.leases[l.id]; previous != nil {
		previous.end(newLeaseGoneError(l.id))
	}
	if c.closed {
		l.end(ErrClosed)
		return l, nil
	}
	c.leases[l.id] = l
	c.scheduleRenewal(l.renewAt)
	return l, nil
}

// Revoke ends a lease and deletes its keys in one revision, which it returns.
// If id is that of a [Lease] of this client, also of one of the last 16,384 that have ended, it revokes only this
// client's latest grant of id, which may be one through [Client.Do] or one of the last 16 with an unknown outcome. To
// name one Lease, use [Lease.Revoke]. For any other id it revokes whichever lease has it now, as a kv.RevokeRequest
// passed to [Client.Do] always does.
func (c *Client) Revoke(ctx context.Context, id kv.LeaseID) (revision kv.Revision, err error) {
	c.mutex.Lock()
	l := c.leases[id]
	isSuperseded := l != nil && l.isSuperseded
	if isSuperseded {
		l.end(newLeaseGoneError(id))
	}
	grantIDs := c.endedGrants.findGrants(id)
	c.mutex.Unlock()
	if l != nil && !isSuperseded {
		return l.Revoke(ctx)
	}
	if grantIDs == nil {
		return c.executeForRevision(ctx, &kv.Request{Revoke: &kv.RevokeRequest{ID: id}})
	}
	for _, grantID := range slices.Backward(grantIDs) {
		revision, err = c.executeForRevision(ctx,
			&kv.Request{Revoke: &kv.RevokeRequest{ID: id, ChecksGrant: true, GrantID: grantID}})
		if !errors.Is(err, kv.ErrLeaseNotFound) {
			break
		}
	}
	return revision, err
}

// Revoke ends the lease and deletes its keys in one revision, which it returns. The lease ends locally first,
// even if Revoke fails. A later lease with the same ID is not affected, also if this one has already ended.
func (l *Lease) Revoke(ctx context.Context) (kv.Revision, error) {
	l.client.mutex.Lock()
	l.end(kv.NewError(kv.CodeLeaseNotFound, "lease %x was revoked", int64(l.id)))
	l.client.mutex.Unlock()
	return l.client.executeForRevision(ctx,
		&kv.Request{Revoke: &kv.RevokeRequest{ID: l.id, ChecksGrant: true, GrantID: l.grantID}})
}

// GetID returns the lease's ID.
func (l *Lease) GetID() kv.LeaseID { return l.id }

// GetClient returns the client that renews the lease.
func (l *Lease) GetClient() *Client { return l.client }

// GetTTL returns the TTL that the store granted.
func (l *Lease) GetTTL() time.Duration { return l.ttl }

// GetGrantRevision returns the store's revision at the grant.
func (l *Lease) GetGrantRevision() kv.Revision { return l.grantRevision }

// GetDeadline returns the time before which the store cannot expire the lease.
func (l *Lease) GetDeadline() time.Time {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	return l.deadline
}

// Err returns nil while the lease is valid. Otherwise it returns ErrLeaseLapsed, which
// may pass; kv.ErrLeaseNotFound, if the lease has expired or was revoked; or ErrClosed.
// It reads the clock, so unlike a channel it is correct immediately after a process pause or a suspend.
func (l *Lease) Err() error {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	return l.checkValidity(bootclock.Now())
}

// GetValidity returns a context that ends when Err stops being nil, with Err as
// its cause. After the lease has recovered from a lapse, it returns a new one.
func (l *Lease) GetValidity() context.Context {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	if l.validity == nil {
		l.validity, l.endValidity = context.WithCancelCause(context.Background())
		if l.checkValidity(bootclock.Now()) == nil {
			l.lapseTimer = time.AfterFunc(time.Until(l.deadline), func() { _ = l.Err() })
		}
	}
	return l.validity
}

// GetLifetime returns a context that ends when the lease has ended permanently, with Err as its cause.
func (l *Lease) GetLifetime() context.Context {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	if l.lifetime == nil {
		l.lifetime, l.endLifetime = context.WithCancelCause(leaseinfo.NewContext(l.grantID))
		if l.err != nil {
			l.endLifetime(l.err)
		}
	}
	return l.lifetime
}

// Lapsed is GetValidity().Done(). It is closed before the store can expire the lease.
func (l *Lease) Lapsed() <-chan struct{} { return l.GetValidity().Done() }

// Done is GetLifetime().Done().
func (l *Lease) Done() <-chan struct{} { return l.GetLifetime().Done() }

// WaitValid waits until the lease is valid. It returns an error if the lease or ctx ends first.
func (l *Lease) WaitValid(ctx context.Context) error {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	for l.err == nil && l.checkValidity(bootclock.Now()) != nil {
		if err := l.changed.wait(ctx, &l.client.mutex); err != nil {
			return err
		}
	}
	return l.err
}

// Abandon stops renewing the lease, so that it expires after its TTL.
func (l *Lease) Abandon() {
	l.client.mutex.Lock()
	defer l.client.mutex.Unlock()
	l.end(ErrClosed)
}

// checkValidity returns the value of Err, and ends the validity context unless that is nil.
func (l *Lease) checkValidity(now bootclock.Reading) error {
	err := l.err
	// The age has a small reading error, but a context that has ended stays so until a renewal.
	hasValidityEnded := l.validity != nil && l.validity.Err() != nil
	if err == nil && (hasValidityEnded || now.Sub(l.sentAt) >= l.getValidityDuration()) {
		err = ErrLeaseLapsed
	}
	if err != nil && l.validity != nil {
		l.endValidity(err)
	}
	return err
}

// extendValidity applies a grant or renewal that was sent at sentAt and that response confirms at now.
func (l *Lease) extendValidity(response *kv.Response, sentAt, now bootclock.Reading) {
	hadLapsed := l.checkValidity(now) != nil
	l.clockSample = kv.LeaseClockSample{Reading: response.LeaseClock, SentAt: sentAt.Time}
	l.sentAt = sentAt
	l.deadline = sentAt.Time.Add(l.getValidityDuration())
	l.renewAt = sentAt.Time.Add(l.getRenewalPeriod())
	if hadLapsed {
		l.validity = nil
	} else if l.validity != nil {
		l.lapseTimer.Reset(l.deadline.Sub(now.Time))
	}
	l.changed.broadcast()
}

func (l *Lease) getValidityDuration() time.Duration {
	return l.ttl - max(l.ttl/driftMarginDivisor, minDriftMargin)
}

func (l *Lease) getRenewalPeriod() time.Duration { return l.ttl / 3 }

func (l *Lease) end(err error) {
	if l.err != nil {
		return
	}
	l.err = err
	delete(l.client.leases, l.id)
	if !l.isSuperseded {
		l.client.endedGrants.recordGrant(l.id, l.grantID)
	}
	l.client.removeStalledLease(l)
	if l.validity != nil {
		l.endValidity(err)
	}
	if l.lifetime != nil {
		l.endLifetime(err)
	}
	if l.lapseTimer != nil {
		l.lapseTimer.Stop()
	}
	l.changed.broadcast()
}

func newLeaseGoneError(id kv.LeaseID) error {
	return kv.NewError(kv.CodeLeaseNotFound, "lease %x has expired or was revoked", int64(id))
}
