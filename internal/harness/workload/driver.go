package workload

import (
	"context"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/kv"
)

// driver is the client that an actor sends its requests through: our library, or stock clientv3.
type driver interface {
	Do(ctx context.Context, request *kv.Request) (*kv.Response, error)
	// grantLease returns a lease that the driver renews.
	grantLease(ctx context.Context, ttl time.Duration) (*grantedLease, error)
	// openWatch calls onReady when the watch has events or has ended.
	openWatch(ctx context.Context, keys kv.KeyRange, start kv.Revision, onReady func()) (watchHandle, error)
	// getStatus returns false if the client has no status.
	getStatus() (client.Status, bool)
}

type grantedLease struct {
	id       kv.LeaseID
	revision kv.Revision
	// abandon stops the renewals.
	abandon func()
	newLock func(name string) lockHandle
}

// lockHandle has the methods of concurrency.Lock.
type lockHandle interface {
	TryLock(ctx context.Context) (kv.Revision, error)
	Unlock(ctx context.Context) (kv.Revision, error)
}

// watchHandle has the methods of client.Watch.
type watchHandle interface {
	Poll() ([]kv.Event, error)
	WaitCaughtUp(ctx context.Context) error
	// finishThrough reports whether Poll has returned every event up to revision. If so, the watch may end.
	finishThrough(revision kv.Revision) bool
}

type libraryDriver struct{ *client.Client }

func (d libraryDriver) grantLease(ctx context.Context, ttl time.Duration) (*grantedLease, error) {
	lease, err := d.Grant(ctx, ttl)
	if err != nil {
		return nil, err
	}
	return &grantedLease{
		id: lease.GetID(), revision: lease.GetGrantRevision(), abandon: lease.Abandon,
		newLock: func(name string) lockHandle { return concurrency.NewLock(lease, name) },
	}, nil
}

func (d libraryDriver) openWatch(
	ctx context.Context, keys kv.KeyRange, start kv.Revision, onReady func(),
) (watchHandle, error) {
	handle, err := d.Watch(ctx, keys, client.WatchOptions{StartRevision: start, OnReady: func(*client.Watch) {
		onReady()
	}})
	return libraryWatch{handle}, err
}

func (d libraryDriver) getStatus() (client.Status, bool) { return d.GetStatus(), true }

type libraryWatch struct{ *client.Watch }

func (w libraryWatch) finishThrough(revision kv.Revision) bool { return w.GetCursor() >= revision }
