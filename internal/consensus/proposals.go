package consensus

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

const (
	maxQueuedCommands = 65536
	maxQueuedBytes    = 64 << 20
	// forwardingSlack multiplies both limits for forwarded commands.
	forwardingSlack  = 4
	maxEntryCommands = 4096
	maxEntryBytes    = 1 << 20
	// proposalTimeout is how long commands are held while no leader takes any.
	proposalTimeout = 2 * time.Second
)

// commandBatch is the payload of a log entry.
type commandBatch struct {
	Commands [][]byte `field:"1"`
}

// proposalQueue holds commands until the loop appends or forwards them.
type proposalQueue struct {
	wakeLoop chan<- struct{}
	isFull   atomic.Bool

	mutex     sync.Mutex
	commands  [][]byte
	byteCount int
	// progressTime is when the queue last became non-empty or shrank.
	progressTime time.Time
	// shrunk is non-nil while a push waits for space.
	shrunk chan struct{}
}

func newProposalQueue(wakeLoop chan<- struct{}) *proposalQueue {
	return &proposalQueue{wakeLoop: wakeLoop}
}

// push appends command once the queue is below its limits.
func (q *proposalQueue) push(ctx context.Context, stopped <-chan struct{}, command []byte) error {
	for {
		select {
		case <-stopped:
			return ErrStopped
		default:
		}
		shrunk := q.tryPush(command)
		if shrunk == nil {
			return nil
		}
		select {
		case <-shrunk:
		case <-stopped:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// tryPush returns nil on success, and otherwise a channel to wait on.
func (q *proposalQueue) tryPush(command []byte) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isFull.Load() {
		q.appendLocked(command)
		return nil
	}
	if q.shrunk == nil {
		q.shrunk = make(chan struct{})
	}
	return q.shrunk
}

// addForwarded appends a peer's commands. It must not block, because
// acknowledgements follow on the same connection. Peers stop forwarding when
// they hear that the queue is full; what exceeds the slack meanwhile is lost.
func (q *proposalQueue) addForwarded(commands [][]byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.hasReachedLimits(forwardingSlack) {
		q.appendLocked(commands...)
	}
}

func (q *proposalQueue) hasReachedLimits(factor int) bool {
	return len(q.commands) >= factor*maxQueuedCommands || q.byteCount >= factor*maxQueuedBytes
}

func (q *proposalQueue) appendLocked(commands ...[]byte) {
	if len(q.commands) == 0 {
		// The loop comes back by itself to a queue that it has not emptied.
		q.progressTime = time.Now()
		wakeup.SendSignal(q.wakeLoop)
	}
	q.commands = append(q.commands, commands...)
	q.byteCount += sumLengths(commands)
	q.isFull.Store(q.hasReachedLimits(1))
}

// getFill reports whether there are commands, and whether waiting for more would not make the next entry larger.
func (q *proposalQueue) getFill() (hasCommands, hasFullEntry bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.commands) > 0, len(q.commands) >= maxEntryCommands || q.byteCount >= maxEntryBytes
}

// peekBatch returns the oldest commands that fit one entry, and at least one
// unless the queue is empty. The result is valid until the next remove.
func (q *proposalQueue) peekBatch() [][]byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, byteCount := 0, 0
	for count < min(len(q.commands), maxEntryCommands) {
		byteCount += len(q.commands[count])
		if count > 0 && byteCount > maxEntryBytes {
			break
		}
		count++
	}
	return q.commands[:count:count]
}

// remove drops the count oldest commands.
func (q *proposalQueue) remove(count int, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.removeLocked(count, now)
}

// dropExpired empties a queue that has not moved for proposalTimeout, and
// returns the number of commands dropped.
func (q *proposalQueue) dropExpired(now time.Time) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := len(q.commands)
	if count == 0 || now.Sub(q.progressTime) < proposalTimeout {
		return 0
	}
	q.removeLocked(count, now)
	return count
}

func (q *proposalQueue) removeLocked(count int, now time.Time) {
	q.byteCount -= sumLengths(q.commands[:count])
	q.commands = slices.Delete(q.commands, 0, count)
	q.progressTime = now
	q.isFull.Store(q.hasReachedLimits(1))
	if q.shrunk != nil {
		close(q.shrunk)
		q.shrunk = nil
	}
}

func sumLengths(commands [][]byte) int {
	total := 0
	for _, command := range commands {
		total += len(command)
	}
	return total
}
