package wire

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/network/socket"
	"github.com/zorvanne/cutover/internal/wire/mux"
	"github.com/zorvanne/cutover/kv"
)

const (
	// attemptInterval is the least time between the starts of two connection attempts.
	attemptInterval = 10 * time.Millisecond
	// attemptTimeout is how long calls wait for one attempt.
	attemptTimeout = time.Second
	// slowAttemptTimeout bounds the one attempt that continues past attemptTimeout.
	slowAttemptTimeout = 2 * mux.HandshakeTimeout
)

// attempt is the outcome of one try to connect. Its fields are set before done is closed.
type attempt struct {
	done   chan struct{}
	client *mux.Client
	err    error
}

// reconnector keeps one connection, made on demand. Short attempts recover promptly from
// a partition, and one slow attempt beside them connects over a link of high latency.
type reconnector struct {
	format  codec.Format
	address string
	dial    socket.DialFunc
	// hello is nil for a replication connection.
	hello *kv.Hello

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	current    atomic.Pointer[mux.Client]
	// slowAttemptRunning is true while an attempt continues past attemptTimeout.
	slowAttemptRunning atomic.Bool

	mutex     sync.Mutex
	pending   *attempt
	lastStart time.Time
}

func (r *reconnector) getLiveClient() *mux.Client {
	if client := r.current.Load(); client != nil && client.Err() == nil {
		return client
	}
	return nil
}

func (r *reconnector) newClosedError() error {
	return kv.NewError(kv.CodeUnavailable, "client of %s is closed", r.address)
}

// getClient returns the connection, or waits for one attempt to make it.
func (r *reconnector) getClient(ctx context.Context) (*mux.Client, error) {
	if client := r.getLiveClient(); client != nil {
		return client, nil
	}
	r.mutex.Lock()
	if client := r.getLiveClient(); client != nil {
		r.mutex.Unlock()
		return client, nil
	}
	if r.ctx.Err() != nil {
		r.mutex.Unlock()
		return nil, r.newClosedError()
	}
	if r.pending == nil {
		started, delay := &attempt{done: make(chan struct{})}, max(attemptInterval-time.Since(r.lastStart), 0)
		r.pending, r.lastStart = started, time.Now().Add(delay)
		r.goroutines.Go(func() { r.runAttempt(started, delay) })
	}
	awaited := r.pending
	r.mutex.Unlock()
	select {
	case <-awaited.done:
		return awaited.client, awaited.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r *reconnector) runAttempt(started *attempt, delay time.Duration) {
	time.Sleep(delay)
	ctx, cancel := context.WithTimeout(r.ctx, slowAttemptTimeout)
	defer cancel()
	dialed := make(chan struct{})
	r.goroutines.Go(func() {
		defer close(dialed)
		client, err := dialClient(ctx, r.format, r.address, r.hello, r.dial)
		r.finishAttempt(started, client, err)
	})
	select {
	case <-dialed:
	case <-time.After(attemptTimeout):
		r.finishAttempt(started, nil,
			kv.NewError(kv.CodeUnavailable, "cannot connect to %s within %s", r.address, attemptTimeout))
		if !r.slowAttemptRunning.Swap(true) {
			<-dialed
			r.slowAttemptRunning.Store(false)
		}
	}
}

// finishAttempt keeps client, if there is no other, and wakes the calls that the outcome concerns.
func (r *reconnector) finishAttempt(finished *attempt, client *mux.Client, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		err = r.newClosedError()
	}
	if live := r.getLiveClient(); live != nil || err != nil {
		if client != nil {
			client.Close()
		}
		client = live
	}
	if client != nil {
		r.current.Store(client)
		err = nil
	}
	if r.pending != nil && (r.pending == finished || client != nil) {
		r.pending.client, r.pending.err = client, err
		close(r.pending.done)
		r.pending = nil
	}
}

func (r *reconnector) close() {
	r.mutex.Lock()
	r.cancel()
	r.mutex.Unlock()
	if client := r.current.Load(); client != nil {
		client.Close()
	}
	r.goroutines.Wait()
}
