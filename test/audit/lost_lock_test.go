//go:build faults

package audit_test

import (
	"context"
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/harness/testbed"
)

// restoreWithHeldLocks restores a backup that has the leases of two locks, but only the key of one. The other
// must be lost within maxWait of its holder's reconnection, although its renewals succeed.
func restoreWithHeldLocks(r *auditRun) {
	ctx := r.t.Context()
	a := r.actors[slices.IndexFunc(r.actors, func(a *actor) bool {
		_, isLibrary := a.driver.(libraryDriver)
		return isLibrary
	})]
	acquireLock := func(c contender) {
		if acquisition := a.recordCall(ctx, c, operation{Kind: kindLock, Key: c.getKey(kindLock)},
			progressTimeout); !acquisition.HadEffect {
			r.t.Fatalf("the lock was not acquired: %+v", acquisition)
		}
	}
	kept, err := a.driver.createContender(ctx, lockPrefix+"kept", progressTimeout)
	r.requireSuccess(err)
	lost, err := a.driver.createContender(ctx, lockPrefix+"lost", progressTimeout)
	r.requireSuccess(err)

	acquireLock(kept)
	restore := r.takeBackup(source)
	acquireLock(lost)
	// A bridge or gateway that had seen the lost writes would fence the source.
	start := r.killRoles(source, bridges, testbed.RoleGateway)
	restore()
	start()
	r.waitForWrites()
	reconnectedAt := r.recorder.getTime()
	r.requireSuccess(testbed.WaitUntil(ctx, progressTimeout, func(context.Context) error {
		now := r.recorder.getTime()
		if lost.getDeadline().IsZero() {
			return nil
		}
		err := fmt.Errorf("%s still holds %s, which the restore has lost, %v after it has reconnected", a.name,
			lost.getKey(kindLock), now-reconnectedAt)
		if now-reconnectedAt-r.sumStalls(reconnectedAt, now) > maxWait {
			r.t.Fatal(err)
		}
		return err
	}))
	if kept.getDeadline().IsZero() {
		r.t.Errorf("%s no longer holds %s, which the backup has", a.name, kept.getKey(kindLock))
	}
	kept.releaseKey(ctx)
}
