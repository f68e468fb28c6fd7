package workload

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/harness/history"
	storelease "github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
)

// leaseSpec is one lease that a client keeps, across losses and crashes.
type leaseSpec struct {
	keyspace *keyspace
	ttl      time.Duration
	isFirst  bool
	serials  *serialSource
}

// serialSource numbers lease keys so that no two shards of a site use the same number.
type serialSource struct {
	shardIndex, shardCount uint64
	count                  atomic.Uint64
}

func (s *serialSource) takeSerial() uint64 { return (s.count.Add(1)-1)*s.shardCount + s.shardIndex }

type heldLease struct {
	spec  leaseSpec
	lease *grantedLease
}

// establishLease grants a lease and writes its key. The library renews it.
func (a *actor) establishLease(spec leaseSpec, random *rand.Rand) error {
	// The history must have the TTL that the store grants.
	ttl := time.Duration(max(math.Ceil(spec.ttl.Seconds()), storelease.MinTTLSeconds)) * time.Second
	var lease *grantedLease
	err := a.retry(func() error {
		_, err := a.recordCall(&history.Invocation{Type: history.Grant, TTL: ttl},
			func(_ history.OperationID, reply *history.Reply) (err error) {
				if lease, err = a.driver.grantLease(a.ctx, ttl); err == nil {
					reply.Lease, reply.Revision = lease.id, lease.revision
				}
				return err
			})
		return err
	})
	if err != nil {
		return err
	}
	a.mutex.Lock()
	if a.leases == nil {
		a.leases = map[kv.LeaseID]heldLease{}
	}
	a.leases[lease.id] = heldLease{spec: spec, lease: lease}
	if spec.isFirst {
		a.firstLease.Store(lease)
	}
	a.mutex.Unlock()

	keys := []history.Key{spec.keyspace.sampleLeaseKey(spec.serials.takeSerial(), random)}
	return a.retry(func() error {
		_, err := a.write(&history.Invocation{Type: history.Put, Keys: keys, Lease: lease.id},
			a.sampleValueSizes(keys, random))
		if errors.Is(err, kv.ErrLeaseNotFound) {
			a.replaceLease(lease.id)
			return nil
		}
		return err
	})
}

// replaceLease records that the store no longer has a lease, and grants another. It does not block.
func (a *actor) replaceLease(id kv.LeaseID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	held, found := a.leases[id]
	if !found {
		return
	}
	delete(a.leases, id)
	a.firstLease.CompareAndSwap(held.lease, nil)
	a.writer.RecordLeaseLost(a.id, id)
	go func() {
		held.lease.abandon()
		_ = a.establishLease(held.spec, newRandom(uint64(id))) // It fails only when the actor ends.
	}()
}

func (a *actor) traceRenewal(lease kv.LeaseID) func(client.Renewal) {
	leases := []kv.LeaseID{lease}
	id := a.writer.Invoke(&history.Invocation{Type: history.Renew, Client: a.id, Leases: leases})
	return func(renewal client.Renewal) {
		if !errors.Is(renewal.Err, kv.ErrLeaseNotFound) {
			a.writer.Return(id, &history.Reply{Outcome: classifyError(renewal.Err), Revision: renewal.Revision})
			return
		}
		a.writer.Return(id, &history.Reply{
			Outcome: history.OutcomeOK, Revision: renewal.Revision, MissingLeases: leases,
		})
		a.replaceLease(lease)
	}
}

// attemptLock makes one attempt on a lock, and holds it for holdTime or until load ends.
func (a *actor) attemptLock(load context.Context, key history.Key, scheduled time.Time, holdTime time.Duration) {
	lease := a.firstLease.Load()
	for ; lease == nil; lease = a.firstLease.Load() {
		if !wakeup.Sleep(a.ctx, time.Millisecond) {
			return
		}
	}
	lock := lease.newLock(strings.TrimSuffix(string(a.shapes.AppendKey(nil, key)), "/"))
	send := func(call *history.Invocation, method func(context.Context) (kv.Revision, error),
		conflict error) (history.Reply, error) {
		call.Keys, call.Lease = []history.Key{key}, lease.id
		return a.recordCall(call, func(_ history.OperationID, reply *history.Reply) (err error) {
			// A cancellation would make the library undo the request, which a crashed client cannot do.
			if reply.Revision, err = method(context.Background()); errors.Is(err, conflict) {
				reply.Outcome, err = history.OutcomeConflict, nil
			}
			return err
		})
	}
	reply, _ := send(&history.Invocation{Type: history.Lock, Scheduled: scheduled}, lock.TryLock, concurrency.ErrLocked)
	if reply.Outcome == history.OutcomeLeaseNotFound {
		a.replaceLease(lease.id)
	}
	if reply.Outcome != history.OutcomeOK || !a.waitUntilRunning() {
		return
	}
	token := reply.Revision
	a.writer.RecordToken(a.id, key, token)
	select {
	case <-time.After(holdTime):
	case <-a.ctx.Done():
		return
	case <-load.Done():
		return
	}
	if a.waitUntilRunning() {
		a.writer.RecordToken(a.id, key, token)
		// The history has the outcome.
		_, _ = send(&history.Invocation{Type: history.Unlock, Revision: token}, lock.Unlock, concurrency.ErrNotHeld)
	}
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, seed*idMultiplier)) }
