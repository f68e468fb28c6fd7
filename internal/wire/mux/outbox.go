package mux

import (
	"runtime"
	"sync"
	"sync/atomic"
)

var batchPool = sync.Pool{New: func() any { return new([]byte) }}

// Outbox writes a connection's messages. The sender that finds it idle writes one batch
// itself, without blocking. A goroutine exists only while more remains, and whatever
// is sent during one write shares the next. The in-flight limits, the session
// windows and a server's memory budget bound the queue.
type Outbox struct {
	transport Transport
	flushes   sync.WaitGroup
	// isYielding is true while a caller of SendMessageInBatch waits for other senders.
	isYielding atomic.Bool

	mutex     sync.Mutex
	scheduler scheduler
	flushing  bool
	closed    bool
}

// Initialize must precede every other call.
func (o *Outbox) Initialize(transport Transport) {
	o.transport = transport
	o.scheduler = scheduler{encoder: transport}
}

// QueueMessage queues next for a write that the caller must start afterwards.
func (o *Outbox) QueueMessage(next Message) {
	next.trimPayload()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.closed {
		o.scheduler.addMessage(next)
	}
}

// SendMessageInBatch is SendMessage for a connection with other calls in progress. The first sender lets the runnable
// goroutines run before it writes, so that their messages share its system call and packet. It waits for nothing else.
func (o *Outbox) SendMessageInBatch(next Message) {
	o.QueueMessage(next)
	o.FlushInBatch()
}

// FlushInBatch is the part of SendMessageInBatch that follows QueueMessage.
func (o *Outbox) FlushInBatch() {
	if o.isYielding.Swap(true) {
		return
	}
	runtime.Gosched()
	o.isYielding.Store(false)
	o.flushQueue()
}

// SendMessage queues next. It never blocks, and drops next if the outbox is closed.
func (o *Outbox) SendMessage(next Message) {
	o.mutex.Lock()
	if o.closed || o.flushing || !o.scheduler.isEmpty() || !o.scheduler.window.isOpen() ||
		next.GetSize() > MaxFragmentBytes {
		o.mutex.Unlock()
		o.QueueMessage(next)
		o.flushQueue()
		return
	}
	batch := o.beginFlush()
	*batch = o.scheduler.appendMessage(*batch, next)
	o.mutex.Unlock()
	o.writeBatch(batch)
}

// Flush starts the write that follows QueueMessage. It never blocks.
func (o *Outbox) Flush() { o.flushQueue() }

// flushQueue starts to write the queued messages, unless that is in progress. A closed outbox has none.
func (o *Outbox) flushQueue() {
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
func (o *Outbox) beginFlush() *[]byte {
	o.flushing = true
	o.flushes.Add(1)
	batch := batchPool.Get().(*[]byte)
	*batch = (*batch)[:0]
	return batch
}

// writeBatch leaves to a new goroutine whatever it cannot write at once.
func (o *Outbox) writeBatch(batch *[]byte) {
	if written := o.transport.TryWrite(*batch); written < len(*batch) {
		go o.flushBatches(batch, written)
	} else if o.refillBatch(batch) {
		go o.flushBatches(batch, 0)
	}
}

// refillBatch replaces the contents of batch, or ends the flush and returns false.
func (o *Outbox) refillBatch(batch *[]byte) bool {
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

func (o *Outbox) flushBatches(batch *[]byte, offset int) {
	for more := true; more; more, offset = o.refillBatch(batch), 0 {
		if err := o.transport.Write((*batch)[offset:]); err != nil {
			// The read loop reports the failure, after any FrameClose that explains it.
			o.Close()
		}
	}
}

// WaitForWrites returns once no write is in progress. The outbox must be closed.
func (o *Outbox) WaitForWrites() { o.flushes.Wait() }

// DropSession drops the queued messages of a session, apart from its FrameOpen, its FrameClose and those that are
// partly sent. Their receipts get no call.
func (o *Outbox) DropSession(id SessionID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.scheduler.dropSession(id)
}

// GetQueuedBytes returns the size of the payloads that are not completely sent.
func (o *Outbox) GetQueuedBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.scheduler.queuedBytes
}

// Close drops the queued messages and all later ones.
func (o *Outbox) Close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.closed = true
	o.scheduler = scheduler{}
}
