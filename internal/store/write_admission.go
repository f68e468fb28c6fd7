package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// A write is charged for its apply time before it is proposed, and until it is applied or lost. That bounds the work
// that precedes a renewal in the log. See journal/apply-backlog.md.

// maxUnreservedReplyBytes holds the largest value. A write with a larger reply starts only when that has room.
const maxUnreservedReplyBytes = 2 << 20

// writePermit is the right of one write, or one batch, to be proposed.
type writePermit struct {
	slots *admission.Permit
	// applyLockID, unless 0, has been proposed as a state.Command.AcquireApplyLock.
	applyLockID uint64
}

// endedWrites holds the permits that the next command of runWriteReleases ends. The slots bound their number.
type endedWrites struct {
	mutex   sync.Mutex
	permits []writePermit
	added   chan struct{}
}

func (e *endedWrites) addPermit(permit writePermit) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.permits = append(e.permits, permit)
	wakeup.SendSignal(e.added)
}

func (e *endedWrites) takePermits() (permits []writePermit) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	permits, e.permits = e.permits, nil
	return permits
}

func estimateWrite(keys *mvcc.Store, request *kv.Request) mvcc.Estimate {
	if request.Revoke != nil {
		return keys.EstimateRevocation(request.Revoke.ID)
	}
	return keys.EstimateWrite(&request.Op)
}

// admitWrites waits until writes, which have one group, may start. Unless it fails, finishWrites must follow.
func (n *Node) admitWrites(ctx context.Context, isForwarded bool, writes ...*kv.Request) (writePermit, error) {
	var applyCost admission.Cost
	var replyBytes int64
	keys, requestBytes := n.current.Load().Keys, 0
	for _, write := range writes {
		estimate := estimateWrite(keys, write)
		applyCost, replyBytes = applyCost+admission.GetApplyCost(estimate.ApplyTime), replyBytes+estimate.ReplyBytes
		requestBytes += write.GetSize()
	}
	var call *budget.Call
	if replyBytes > maxUnreservedReplyBytes {
		call = budget.FindWrite(ctx)
	}
	class := admission.GetWriteClass(applyCost, isForwarded)
	for {
		slots, err := n.admission.AcquireCost(ctx, getAdmissionGroup(writes[0].Group), class, len(writes),
			applyCost+admission.GetCost(requestBytes))
		switch {
		case err != nil:
			return writePermit{}, err
		case call == nil || call.TryReserveReply(replyBytes):
			if class.IsExclusive() {
				return n.acquireApplyLock(ctx, slots)
			}
			return writePermit{slots: slots}, nil
		}
		// A client that reads slowly must not wait with slots that other groups need.
		n.admission.ReleaseUnanswered(slots)
		if err := call.ReserveReply(ctx, replyBytes); err != nil {
			return writePermit{}, err
		}
	}
}

// acquireApplyLock releases slots if it fails.
func (n *Node) acquireApplyLock(ctx context.Context, slots *admission.Permit) (writePermit, error) {
	v := n.current.Load()
	if !v.IsPrimary() {
		return writePermit{slots: slots}, nil
	}
	permit := writePermit{slots: slots, applyLockID: rand.Uint64() | 1}
	_, err := n.commit(ctx, state.Command{AcquireApplyLock: permit.applyLockID}, v.role.Done())
	if err == nil {
		err = n.waitForApplyLock(ctx, v, permit.applyLockID)
	}
	if err != nil && !errors.Is(err, errRoleChanged) {
		n.finishWrites(permit, 0, true)
		return writePermit{}, err
	}
	return permit, nil
}

// finishWrites ends permit. isAbandoned means that the caller has left while its command may be in the log.
func (n *Node) finishWrites(permit writePermit, replySize int, isAbandoned bool) {
	if isAbandoned {
		n.endedWrites.addPermit(permit)
		return
	}
	if permit.applyLockID != 0 {
		n.endedWrites.addPermit(writePermit{applyLockID: permit.applyLockID})
	}
	n.admission.Release(permit.slots, replySize)
}

// recordSlowApply tells admission how much of an entry's duration went into examining or copying many keys. progress
// is the rise of mvcc.Store.GetBulkProgress.
func (n *Node) recordSlowApply(commands []state.Command, progress uint64, duration time.Duration) {
	// A small write takes fewer than freeStepCount steps, and a step up to maxStepTime on a busy machine.
	const freeStepCount, maxStepTime = 16, 4 * time.Microsecond
	stepCount := (int(progress) - 1) * mvcc.StepsPerProgress
	for index := 0; index < len(commands) && stepCount > 0; index++ {
		stepCount -= freeStepCount * max(1, len(commands[index].Writes))
		if mirror := commands[index].Mirror; mirror != nil {
			stepCount -= freeStepCount * len(mirror.Changes)
		}
	}
	if stepCount > 0 {
		n.admission.RecordSlowApply(min(duration, maxStepTime*time.Duration(stepCount)))
	}
}

// runWriteReleases frees the slots of abandoned writes, and releases the apply lock. A node's proposals keep their
// order, so once its command is applied, the writes before it have been applied or lost. In sync mode they keep their
// slots until the standby has them too, because each renewal waits for that.
func (n *Node) runWriteReleases(ctx context.Context) {
	// The slots bound these goroutines. The next release of the apply lock does not wait for them.
	var releases sync.WaitGroup
	defer releases.Wait()
	for waitForSignal(ctx, n.endedWrites.added, 0) == nil {
		permits := n.endedWrites.takePermits()
		var command state.Command
		var result state.Result
		for _, permit := range permits {
			if permit.applyLockID != 0 {
				command.ReleaseApplyLocks = append(command.ReleaseApplyLocks, permit.applyLockID)
			}
		}
		// Only a primary applies clients' writes, and a standby forwards them also without a quorum.
		if v := n.current.Load(); len(permits) > 0 && v.IsPrimary() {
			result, _ = n.commit(ctx, command, v.role.Done()) // It fails only if the role has ended or the node stops.
		}
		if permits = slices.DeleteFunc(permits, func(p writePermit) bool { return p.slots == nil }); len(permits) > 0 {
			releases.Go(func() { n.releaseSlots(ctx, permits, result) })
		}
	}
}

// releaseSlots frees the slots of permits once result, which is zero if no command was applied, is visible or lost.
func (n *Node) releaseSlots(ctx context.Context, permits []writePermit, result state.Result) {
	if result.Sequence != 0 {
		_ = n.waitUntilVisible(ctx, result) // It fails only if the role has ended or the node stops.
	}
	for _, permit := range permits {
		n.admission.ReleaseUnanswered(permit.slots)
	}
}
