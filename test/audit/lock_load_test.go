//go:build faults

package audit_test

import (
	"context"
	"math/rand/v2"
	"path"
	"time"
)

func (a *actor) runLocks(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 500*time.Millisecond)) {
		a.contendWithNewLease(ctx, random, busyLockName, kindLock)
	}
}

func (a *actor) runTryLocks(ctx context.Context, random *rand.Rand) {
	kinds := []operationKind{kindTryLock, kindTryLock, kindTryLock, kindLock}
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 2*time.Second)) {
		a.contendWithNewLease(ctx, random, idleLockName, kinds[random.IntN(len(kinds))])
	}
}

func (a *actor) runElections(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 2*time.Second)) {
		a.recordOperation(operation{Kind: kindLeaderRead, Key: electionName + "/"}, 0)
		a.contendWithNewLease(ctx, random, electionName, kindCampaign)
	}
}

func (a *actor) runObservers(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; sleepFor(ctx, drawDuration(random, 4*time.Second)) {
		observerCtx, cancel := context.WithTimeout(ctx, drawDuration(random, 8*time.Second))
		observer := observerRecord{a.name, a.driver.observeLeaders(observerCtx)}
		cancel()
		a.recorder.updateRecord(func(r *record) { r.Observers = append(r.Observers, observer) })
	}
}

// runCancelledLocks lets the context end during acquisitions and releases. The
// lease outlives the run, so a key that the library fails to delete is in the final state.
func (a *actor) runCancelledLocks(ctx context.Context, random *rand.Rand) {
	c, err := a.driver.createContender(ctx, cancelledLockName, progressTimeout)
	for ; err == nil && ctx.Err() == nil; sleepFor(ctx, drawDuration(random, time.Second)) {
		timeout := 1 + drawDuration(random, 20*time.Millisecond)
		a.recordCall(ctx, c, operation{Kind: kindLock, Key: c.getKey(kindLock)}, timeout)
		releaseCtx, cancel := context.WithTimeout(ctx, timeout/2)
		c.releaseKey(releaseCtx)
		cancel()
	}
}

// contendWithNewLease acquires name, writes as its holder, and releases it, or sometimes only abandons the lease.
func (a *actor) contendWithNewLease(ctx context.Context, random *rand.Rand, name string, kind operationKind) {
	const timeout = 2 * stockTimeout
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c, err := a.driver.createContender(ctx, name, shortTTL)
	if err != nil {
		return
	}
	defer c.abandonLease()
	acquisition := operation{Kind: kind, Key: c.getKey(kind)}
	if kind == kindCampaign {
		acquisition.Value = a.createValue(0)
	}
	acquisition = a.recordCall(ctx, c, acquisition, timeout)
	if !acquisition.HadEffect {
		return
	}
	hold := lockHold{Client: a.name, Name: name, Token: acquisition.Revision, Start: acquisition.End}
	sleepFor(ctx, drawDuration(random, 40*time.Millisecond))
	createWrite := func(kind operationKind, key string) operation {
		return operation{
			Kind: kind, Key: key, Value: a.createValue(hold.Token), GuardKey: acquisition.Key,
			ExpectedRevision: hold.Token,
		}
	}
	if kind == kindCampaign {
		a.recordCall(ctx, c, createWrite(kindProclaim, acquisition.Key), timeout)
	}
	if write := a.recordOperation(createWrite(kindGuardedPut, resourcePrefix+path.Base(name)), 0); write.HadEffect {
		hold.End = write.Start
	}
	isAbandoned := random.IntN(40) == 0
	if now, deadline := a.recorder.getTime(), c.getDeadline(); !deadline.IsZero() {
		hold.End = now
		if isAbandoned {
			hold.End = deadline.Sub(a.recorder.startedAt)
		}
	}
	if !isAbandoned {
		c.releaseKey(ctx)
	}
	if hold.End > hold.Start {
		a.recorder.updateRecord(func(r *record) { r.Holds = append(r.Holds, hold) })
	}
}
