package budget

import (
	"sync"
	"sync/atomic"
)

// maxExcessBytes is by how much an addition may exceed the reservation that a Buffer was granted.
const maxExcessBytes = 2 << 20

// Session is a kv.Session whose queued events count in an account.
type Session interface {
	// SetAccount precedes the session's other calls. The events of an update count until the next
	// call that receives one, so the receiver must have encoded and charged for them by then.
	SetAccount(account *Account)
}

// Buffer is what one queue of watch events holds of an account. A nil Buffer accepts everything.
// The queue's owner must be able to drop events that are refused, and to get them again after onRoom.
type Buffer struct {
	account *Account
	onRoom  func()
	// hasEvents is true while queuedBytes or flushedBytes is positive.
	hasEvents atomic.Bool

	mutex sync.Mutex
	// queuedBytes were added since the last Flush, and flushedBytes before it.
	queuedBytes, flushedBytes int64
	// grantedBytes is reserved for the addition that was refused.
	grantedBytes int64
	waiter       *waiter
	closeOnce    sync.Once
}

// NewBuffer returns an empty buffer. It calls onRoom on another goroutine when a refused addition has room.
func (a *Account) NewBuffer(onRoom func()) *Buffer {
	a.bufferCount.Add(1)
	return &Buffer{account: a, onRoom: onRoom}
}

// TryAdd reports whether size more bytes may be queued. After a refusal it refuses everything until onRoom.
func (b *Buffer) TryAdd(size int) bool {
	if b == nil {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	addedBytes := int64(size)
	switch {
	case b.waiter != nil:
		return false
	case b.grantedBytes == 0 && b.account.TryReserve(Updates, addedBytes):
	case b.grantedBytes == 0 || addedBytes > b.grantedBytes+maxExcessBytes:
		b.releaseGrant()
		b.startWait(addedBytes)
		return false
	case addedBytes < b.grantedBytes/2:
		// This is not the addition that waited, which would starve if each smaller one could use up its grant.
		b.account.Charge(Updates, addedBytes)
	default:
		b.account.Charge(Updates, addedBytes-b.grantedBytes)
		b.grantedBytes = 0
	}
	if b.queuedBytes += addedBytes; !b.hasEvents.Load() {
		b.hasEvents.Store(true)
	}
	return true
}

// TryPrepare reports whether the buffer has room for a later addition of size bytes. A refusal is like that of TryAdd.
func (b *Buffer) TryPrepare(size int) bool {
	if b == nil {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.waiter == nil && b.grantedBytes < int64(size) {
		b.releaseGrant()
		if b.account.TryReserve(Updates, int64(size)) {
			b.grantedBytes = int64(size)
		} else {
			b.startWait(int64(size))
		}
	}
	return b.waiter == nil
}

// IsWaiting reports whether the buffer has refused an addition and has not called onRoom yet.
func (b *Buffer) IsWaiting() bool {
	if b == nil {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.waiter != nil
}

func (b *Buffer) startWait(size int64) {
	b.waiter = b.account.addWaiter(&waiter{account: b.account, kind: Updates, size: size, onEnd: b.endWait, buffer: b})
}

// endWait may be that of an earlier waiter. It leaves the buffer waiting for good if the account is closed.
func (b *Buffer) endWait() {
	b.mutex.Lock()
	isGranted := b.waiter != nil && b.waiter.hasGrant()
	if isGranted {
		b.grantedBytes, b.waiter = b.waiter.size, nil
	}
	b.mutex.Unlock()
	if isGranted {
		b.onRoom()
	}
}

// Flush says that the queue has been emptied into an update, and that the previous update is no longer in memory.
// hasBacklog says whether any refused events are still to be added.
func (b *Buffer) Flush(hasBacklog bool) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.account.Release(Updates, b.flushedBytes)
	b.flushedBytes, b.queuedBytes = b.queuedBytes, 0
	b.hasEvents.Store(b.flushedBytes > 0)
	if hasBacklog {
		return
	}
	if b.waiter != nil && b.waiter.stopWait() {
		b.grantedBytes = b.waiter.size
	}
	b.waiter = nil
	b.releaseGrant()
}

// Close releases everything. No addition may follow.
func (b *Buffer) Close() {
	if b == nil {
		return
	}
	b.Flush(false)
	b.Flush(false)
	b.closeOnce.Do(func() { b.account.bufferCount.Add(-1) })
}

func (b *Buffer) releaseGrant() {
	b.account.Release(Updates, b.grantedBytes)
	b.grantedBytes = 0
}
