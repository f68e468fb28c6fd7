package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/state"
)

const (
	// applyLockTimeout is for how long the lock waits for a holder that may have stopped. Only latency depends on it.
	applyLockTimeout = time.Second
	// maxApplyLockQueueLength exceeds two requests for each node. Those of stopped nodes stay until somebody waits.
	maxApplyLockQueueLength = 64
)

// applyLock lets the nodes of a cluster propose their exclusive writes one after another, so that a renewal waits for
// one of them instead of one for each node. Every node derives the queue from the log. The zero value is ready to use.
type applyLock struct {
	mutex sync.Mutex
	// queue holds the ids of the requests, the holder's first. That has been the first since acquiredAt.
	queue      []uint64
	acquiredAt time.Time
	changed    signal
}

// recordCommands follows the application of commands.
func (l *applyLock) recordCommands(commands []state.Command, getTime func() time.Time) {
	for index := range commands {
		if command := &commands[index]; command.AcquireApplyLock != 0 || len(command.ReleaseApplyLocks) > 0 {
			l.updateQueue(command.AcquireApplyLock, command.ReleaseApplyLocks, getTime())
		}
	}
}

// updateQueue removes removedIDs, and appends addedID unless that is 0.
func (l *applyLock) updateQueue(addedID uint64, removedIDs []uint64, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.getHolderID()
	l.queue = slices.DeleteFunc(l.queue, func(id uint64) bool { return slices.Contains(removedIDs, id) })
	if addedID != 0 && !slices.Contains(l.queue, addedID) {
		l.queue = append(l.queue[max(0, len(l.queue)+1-maxApplyLockQueueLength):], addedID)
	}
	if l.getHolderID() != previous {
		l.acquiredAt = now
		l.changed.fire()
	}
}

// getHolderID needs l.mutex.
func (l *applyLock) getHolderID() uint64 {
	if len(l.queue) == 0 {
		return 0
	}
	return l.queue[0]
}

// findBlocker returns the holder that id waits for and the end of that wait, or 0.
func (l *applyLock) findBlocker(id uint64) (holderID uint64, deadline time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if slices.Index(l.queue, id) <= 0 {
		return 0, time.Time{}
	}
	return l.getHolderID(), l.acquiredAt.Add(applyLockTimeout)
}

// waitForApplyLock returns once id, whose request this node has applied, holds the lock, or the role of v has ended.
func (n *Node) waitForApplyLock(ctx context.Context, v *view, id uint64) error {
	roleContext, cancel := withRole(ctx, v)
	defer cancel()
	for roleContext.Err() == nil {
		changed := n.applyLock.changed.subscribe()
		holderID, deadline := n.applyLock.findBlocker(id)
		if holderID == 0 {
			return nil
		}
		if timeout := time.Until(deadline); timeout > 0 {
			_ = waitForSignal(roleContext, changed, timeout) // The loop checks roleContext.
			continue
		}
		// The barrier outlasts the holder's write, if that is merely long.
		if err := n.raft.ReadBarrier(roleContext); err != nil && roleContext.Err() == nil {
			return err
		}
		n.applyLock.updateQueue(0, []uint64{holderID}, time.Now())
	}
	return ctx.Err()
}
