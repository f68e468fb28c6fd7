package muxserver

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

// maxBatchedBytes bounds a request that the read loop decodes.
const maxBatchedBytes = 2 << 10

// batchKey is equal for the requests that may share a batch.
type batchKey struct {
	method mux.Method
	group  string
}

// batch is the calls of a multiplexed connection that arrive before a worker is free. They share
// a goroutine, the backend's waits and a write. No call waits for others to arrive.
type batch struct {
	table  *batchTable
	key    batchKey
	calls  []*serverCall
	ctx    context.Context
	cancel context.CancelFunc
	// waitingCount counts the calls that are not cancelled. At 0 the batch is.
	waitingCount atomic.Int32
}

// batchTable holds the batches of a connection that have not started.
type batchTable struct {
	mutex sync.Mutex
	open  map[batchKey]*batch
}

// decodeEarly sets call.request if the call may join a batch. The read loop calls it.
func (call *serverCall) decodeEarly() {
	h := call.channel
	if !h.isMultiplexed() || h.connection.server.batchService == nil || call.body.GetSize() > maxBatchedBytes {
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
	request, key := call.request, batchKey{method: call.header.Method}
	if request == nil || !request.IsBatchable() || (request.Renew != nil) != (key.method == mux.MethodRenew) {
		return false
	}
	// A batch bypasses doRequest, which reports a denial, and changes no batchable request.
	if call.channel.policy.Check(request) != nil {
		return false
	}
	if request.Renew == nil {
		key.group = request.Group
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	b := t.open[key]
	if b == nil || len(b.calls) == kv.MaxBatchSize {
		b = &batch{table: t, key: key}
		b.ctx, b.cancel = context.WithCancel(context.Background())
		t.open[key] = b
		call.channel.connection.server.startTask(b, key.method)
	}
	b.calls, call.batch = append(b.calls, call), b
	b.waitingCount.Add(1)
	return true
}

// leaveBatch follows the cancellation of call, whose reply then waits for the rest of its batch.
func (call *serverCall) leaveBatch() {
	if b := call.batch; b != nil && !call.hasLeftBatch.Swap(true) && b.waitingCount.Add(-1) == 0 {
		b.cancel()
	}
}

// RunTask implements wakeup.Task.
func (b *batch) RunTask() {
	defer b.cancel()
	b.table.mutex.Lock()
	if b.table.open[b.key] == b {
		delete(b.table.open, b.key)
	}
	b.table.mutex.Unlock()
	if len(b.calls) == 1 {
		b.calls[0].RunTask()
		return
	}
	requests, responses := make([]*kv.Request, len(b.calls)), make([]*kv.Response, len(b.calls))
	for index, call := range b.calls {
		requests[index] = call.request
	}
	c := b.calls[0].channel.connection
	c.server.batchService.DoBatch(b.ctx, requests, responses)
	for index, call := range b.calls {
		if responses[index] == nil {
			c.server.startTask(call, b.key.method)
		} else if reply, _, isDue := call.finish(responses[index], nil); isDue {
			call.channel.queueReply(reply)
		}
	}
	c.multiplexer.flushOutbox()
}
