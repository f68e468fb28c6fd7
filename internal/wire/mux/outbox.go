package mux

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/flow/budget"
)

var batchPool = sync.Pool{New: func() any { return new([]byte) }}

// outbox writes a connection's messages. The sender that finds it idle writes one batch
// itself, without blocking. A goroutine exists only while more remains, and whatever
// is sent during one write shares the next. The in-flight limits, the session
// windows and the connection's account bound the queue.
type outbox struct {
	transport Transport
	flushes   sync.WaitGroup
	// account, if set, is told of the progress.
	account atomic.Pointer[budget.Account]
	// isYielding is true while a caller of sendMessageInBatch waits for other senders.
	isYielding atomic.Bool

	mutex     sync.Mutex
	scheduler scheduler
	flushing  bool
	closed    bool
}

func (o *outbox) initialize(transport Transport, onSent func(message)) {
	o.transport = transport
	o.scheduler = scheduler{appendFrame: transport.AppendFrame, onSent: onSent}
}

// queueMessage queues next for a write that the caller must start afterwards.
func (o *outbox) queueMessage(next message) {
	next.trimPayload()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.closed {
		o.scheduler.addMessage(next)
	}
}

// sendMessageInBatch is sendMessage for a connection with other calls in progress. The first sender lets the runnable
// goroutines run before it writes, so that their messages share its system call and packet. It waits for nothing else.
func (o *outbox) sendMessageInBatch(next message) {
	o.queueMessage(next)
	if o.isYielding.Swap(true) {
		return
	}
	runtime.Gosched()
	o.isYielding.Store(false)
	o.flushQueue()
}

// sendMessage queues next. It never blocks, and drops next if the outbox is closed.
func (o *outbox) sendMessage(next message) {
	o.mutex.Lock()
	if o.closed || o.flushing || !o.scheduler.isEmpty() || !o.scheduler.window.isOpen() || next.getSize() > MaxFragmentBytes {
		o.mutex.Unlock()
		o.queueMessage(next)
		o.flushQueue()
		return
	}
	batch := o.beginFlush()
	*batch = o.scheduler.appendMessage(*batch, next)
	o.mutex.Unlock()
	o.writeBatch(batch)
}

// flushQueue starts to write the queued messages, unless that is in progress. A closed outbox has none.
func (o *outbox) flushQueue() {
	o.mutex.Lock()
	if o.flushing || !o.scheduler.canFillBatch() {
		o.mutex.Unlock()
		return
	}
	batch := o.beginFlush()
	*batch = o.scheduler.fillBatch(*batch)
	o.mutex.Unlock()
	o.writeBatch(batch)
}

// beginFlush returns an empty batch. The caller holds the mutex.
func (o *outbox) beginFlush() *[]byte {
	o.flushing = true
	o.flushes.Add(1)
	batch := batchPool.Get().(*[]byte)
	*batch = (*batch)[:0]
	return batch
}

// writeBatch leaves to a new goroutine whatever it cannot write at once.
func (o *outbox) writeBatch(batch *[]byte) {
	if written := o.transport.TryWrite(*batch); written < len(*batch) {
		go o.flushBatches(batch, written)
	} else if o.refillBatch(batch) {
		go o.flushBatches(batch, 0)
	}
}

// refillBatch replaces the contents of batch, or ends the flush and returns false.
func (o *outbox) refillBatch(batch *[]byte) bool {
	if account := o.account.Load(); account != nil {
		account.RecordProgress(len(*batch))
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.scheduler.canFillBatch() {
		batchPool.Put(batch)
		o.flushing = false
		o.flushes.Done()
		return false
	}
	*batch = o.scheduler.fillBatch((*batch)[:0])
	return true
}

func (o *outbox) flushBatches(batch *[]byte, offset int) {
	for more := true; more; more, offset = o.refillBatch(batch), 0 {
		if err := o.transport.Write((*batch)[offset:]); err != nil {
			// The read loop reports the failure, after any FrameClose that explains it.
			o.close()
		}
	}
}

func (o *outbox) getQueuedBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.scheduler.queuedBytes
}

// close drops the queued messages and all later ones.
func (o *outbox) close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.closed = true
	o.scheduler = scheduler{}
}
