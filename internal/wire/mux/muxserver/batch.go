package muxserver

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

const (
	// maxBatchedBytes bounds a request that the read loop decodes.
	maxBatchedBytes = 2 << 10
	// A batch stays open for 1/collectionDivisor of the duration of the last one, in whole milliseconds, up to
	// maxCollectionTime. Requests therefore get cheaper as a backlog grows. See journal/batches-of-direct-clients.md.
	collectionDivisor = 8
	maxCollectionTime = 25 * time.Millisecond
)

// batchKey is equal for the requests that may share a batch.
type batchKey struct {
	method                      mux.Method
	group                       string
	isDeferred, isEtcdMigration bool
}

// batch is calls of any of a server's sessions that arrive together. They share a goroutine, the backend's waits, and
// a write on each connection.
type batch struct {
	table  *batchTable
	key    batchKey
	calls  []*serverCall
	ctx    context.Context
	cancel context.CancelFunc
	// filled is closed when calls has kv.MaxBatchSize elements.
	filled chan struct{}
	// referenceCount counts the calls that are not cancelled, and 1 while others may join. At 0 the batch is cancelled.
	referenceCount atomic.Int32
}

// batchTable holds the batches of a server that have not started.
type batchTable struct {
	// lastDurations holds the time.Duration of the last batch of each method.
	lastDurations [mux.MethodCount]atomic.Int64

	mutex sync.Mutex
	open  map[batchKey]*batch
}

// areReadsPrompt reports whether the next reply is likely to precede a delayed ACK. Otherwise an immediate ACK costs
// less than one that a timer sends.
func (t *batchTable) areReadsPrompt() bool {
	return time.Duration(t.lastDurations[mux.MethodDo].Load()) < ackDelay
}

// decodeEarly sets call.request if the call may join a batch. The read loop calls it.
func (call *serverCall) decodeEarly() {
	h := call.channel
	if h.session == nil || h.connection.server.batchService == nil || call.body.GetSize() > maxBatchedBytes {
		return
	}
	request := new(kv.Request)
	decodedBytes, err := h.decodeMessage(call.header, call.body, request)
	call.charge.AddRequestBytes(decodedBytes)
	// The call's handler meets an error again, and reports it.
	if err == nil {
		call.request = request
		call.meterRequest(request)
	}
}

// addCall reports whether call has joined a batch. The caller holds the mutex of the call's channel.
func (t *batchTable) addCall(call *serverCall) bool {
	request, key := call.request, batchKey{method: call.header.Method, isEtcdMigration: call.channel.isEtcdMigration}
	if request == nil || !request.IsBatchable() || (request.Renew != nil) != (key.method == mux.MethodRenew) {
		return false
	}
	// A batch bypasses doRequest, which reports a denial.
	if !call.channel.policy.AdmitToBatch(request) {
		return false
	}
	if request.Renew == nil {
		key.group, key.isDeferred = request.Group, request.IsDeferred
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	b := t.open[key]
	if b == nil {
		b = &batch{table: t, key: key, filled: make(chan struct{})}
		b.ctx, b.cancel = call.channel.newCallContext()
		b.referenceCount.Store(1)
		t.open[key] = b
		call.channel.connection.server.startTask(b, key.method)
	}
	b.calls, call.batch = append(b.calls, call), b
	b.referenceCount.Add(1)
	if len(b.calls) == kv.MaxBatchSize {
		delete(t.open, key)
		close(b.filled)
	}
	return true
}

// leaveBatch follows the cancellation of call, whose reply then waits for the rest of its batch.
func (call *serverCall) leaveBatch() {
	if b := call.batch; b != nil && !call.hasLeftBatch.Swap(true) {
		b.releaseReference()
	}
}

func (b *batch) releaseReference() {
	if b.referenceCount.Add(-1) == 0 {
		b.cancel()
	}
}

// collectCalls returns once no further call can join b.
func (b *batch) collectCalls(timeout time.Duration) {
	if timeout > 0 {
		select {
		case <-b.filled:
		case <-time.After(timeout):
		}
	}
	b.table.mutex.Lock()
	if b.table.open[b.key] == b {
		delete(b.table.open, b.key)
	}
	b.table.mutex.Unlock()
	b.releaseReference()
}

// RunTask implements wakeup.Task.
func (b *batch) RunTask() {
	defer b.cancel()
	lastDuration := &b.table.lastDurations[b.key.method]
	collectionTime := min(time.Duration(lastDuration.Load())/collectionDivisor, maxCollectionTime)
	b.collectCalls(collectionTime.Truncate(time.Millisecond))
	startedAt := time.Now()
	if len(b.calls) == 1 {
		b.calls[0].RunTask()
	} else {
		b.executeCalls()
	}
	lastDuration.Store(int64(time.Since(startedAt)))
}

func (b *batch) executeCalls() {
	requests, responses := make([]*kv.Request, len(b.calls)), make([]*kv.Response, len(b.calls))
	for index, call := range b.calls {
		requests[index] = call.request
	}
	server := b.calls[0].channel.connection.server
	err := server.batchService.DoBatch(b.ctx, requests, responses)
	var unflushed []*connection
	for index, call := range b.calls {
		if responses[index] == nil && err == nil {
			server.startTask(call, b.key.method)
			continue
		}
		h := call.channel
		switch reply, hasOtherCalls, isDue := call.finish(responses[index], err); {
		case !isDue:
		case hasOtherCalls || h.isMultiplexed():
			h.queueReply(reply)
			if !slices.Contains(unflushed, h.connection) {
				unflushed = append(unflushed, h.connection)
			}
		default:
			h.connection.outbox.SendMessage(reply)
		}
	}
	for _, c := range unflushed {
		c.flushReplies()
	}
}

// flushReplies follows channel.queueReply. It does not yield, because the replies of other connections wait for it.
func (c *connection) flushReplies() {
	if m := c.multiplexer; m == nil || m.takeWriteToken() {
		c.outbox.Flush()
	}
}
