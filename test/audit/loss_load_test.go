//go:build faults

package audit_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path"
	"time"
)

const (
	// holderTTL is the longest TTL of a run with losses. A restore takes less, so a holder that is cut off still
	// believes in its lock when the restored cluster serves.
	holderTTL          = 10 * time.Second
	beliefPollInterval = 10 * time.Millisecond
)

type holderFault string

const (
	holderConnected holderFault = "connected"
	holderCutOff    holderFault = "cut-off"
	// holderPaused is cut off, does not check its lock meanwhile, and then writes as the holder.
	holderPaused holderFault = "paused"
)

// holder is a client that holds its own lock or election across each loss, while rivals wait for it.
type holder struct {
	*actor
	lockName string
	kind     operationKind
	fault    holderFault
}

// connectHolders omits clientv3's Election, whose Campaign succeeds with a revoked lease on etcd too.
func (r *auditRun) connectHolders() (holders []holder) {
	for _, fault := range []holderFault{holderConnected, holderCutOff, holderPaused} {
		library, stock := r.createActor("holder_library-"+string(fault)), r.createActor("holder_stock-"+string(fault))
		r.t.Cleanup(r.connectLibrary(library, groups[0], r.getSite().Source, r.getSite().Target))
		r.t.Cleanup(r.connectStock(stock, r.createStockConfig(r.listStockEndpoints())))
		holders = append(holders,
			holder{library, fmt.Sprint(lockPrefix, "lock-", fault), kindLock, fault},
			holder{library, fmt.Sprint(lockPrefix, "election-", fault), kindCampaign, fault},
			holder{stock, fmt.Sprint(lockPrefix, "mutex-", fault), kindLock, fault})
	}
	return holders
}

// recordHold acquires name, and polls its client's belief in that until isDone, which gets the time since the
// acquisition. isDone may block, as a pause does. The last act of the holder is a guarded write, whatever it believes.
func (a *actor) recordHold(ctx context.Context, name string, kind operationKind, isDone func(time.Duration) bool) {
	c, err := a.driver.createContender(ctx, name, holderTTL)
	if err != nil {
		return
	}
	defer c.abandonLease()
	acquisition := operation{Kind: kind, Key: c.getKey(kind)}
	if kind == kindCampaign {
		acquisition.Value = a.createValue(0)
	}
	acquisition = a.recordCall(ctx, c, acquisition, progressTimeout)
	if !acquisition.HadEffect {
		return
	}
	hold := lockHold{Client: a.name, Name: name, Token: acquisition.Revision, Start: acquisition.End}
	for isFinished := false; !isFinished && ctx.Err() == nil; time.Sleep(beliefPollInterval) {
		isFinished = isDone(a.recorder.getTime() - hold.Start)
		now := a.recorder.getTime()
		if !c.isHeld() {
			break
		}
		hold.End = now
	}
	write := a.recordOperation(operation{
		Kind: kindGuardedPut, Key: resourcePrefix + path.Base(name), Value: a.createValue(hold.Token),
		GuardKey: c.getKey(kind), ExpectedRevision: hold.Token,
	}, stockTimeout)
	if write.HadEffect {
		hold.End = write.Start
	}
	if hold.End > hold.Start {
		a.recorder.updateRecord(func(r *record) { r.Holds = append(r.Holds, hold) })
	}
	releaseCtx, cancel := context.WithTimeout(context.Background(), stockTimeout)
	defer cancel()
	c.releaseKey(releaseCtx)
}

// runRival keeps contending for name. It completes its last attempt, so that it leaves no key to expire.
func (a *actor) runRival(ctx context.Context, random *rand.Rand, name string) {
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 100*time.Millisecond)) {
		duration := drawDuration(random, 300*time.Millisecond)
		a.recordHold(context.WithoutCancel(ctx), name, kindLock, func(elapsed time.Duration) bool {
			return elapsed > duration
		})
	}
}

// holdUntil acquires the holder's lock, calls onHeld at least once, and keeps the lock until it is lost or ctx ends.
func (h holder) holdUntil(ctx context.Context, onHeld func()) {
	for isAcquired := false; !isAcquired && ctx.Err() == nil; sleepFor(ctx, 100*time.Millisecond) {
		h.recordHold(ctx, h.lockName, h.kind, func(time.Duration) bool {
			isAcquired = true
			onHeld()
			if h.fault == holderPaused {
				h.gate.waitUntilOpen()
			}
			return false
		})
	}
}

// followWithResync watches every key, and after a compacted error continues from a new read, as an application does.
func (a *actor) followWithResync(ctx context.Context) {
	for a.followRevisions(ctx); ctx.Err() == nil; sleepFor(ctx, 100*time.Millisecond) {
		if read := a.recordOperation(operation{Kind: kindRead, Key: rootPrefix},
			time.Second); read.Outcome == outcomeAcknowledged {
			a.watchedRevision.Store(read.Revision)
			a.recordWatch(ctx, watchRecord{Prefix: rootPrefix, StartRevision: read.Revision + 1},
				a.watchedRevision.Store)
		}
	}
}
