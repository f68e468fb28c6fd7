package client

import (
	"bytes"
	"context"
	"fmt"

	"github.com/zorvanne/cutover/kv"
)

// DefaultWatchBufferBytes is the default of WatchOptions.BufferBytes.
const DefaultWatchBufferBytes = 1 << 20

// WatchOptions configures a watch.
type WatchOptions struct {
	// StartRevision is the first revision to deliver. 0 means the one after the current revision.
	StartRevision kv.Revision
	// Resume lets StartRevision precede the compaction revision while a node still holds that
	// history. Set it to continue an earlier watch from its cursor.
	Resume bool
	// GapEnd is that of the last events of the earlier watch's PollBatch. Without it, a watch cannot
	// continue after a revision that a restart of the cluster has made uncertain.
	GapEnd kv.Revision
	// WithPrevious fills Event.Previous.
	WithPrevious bool
	SkipPuts     bool
	SkipDeletes  bool
	// OnReady, if set, is called when the buffer stops being empty and when the watch
	// ends other than by Watch.Close, so that a program needs no goroutine for each watch.
	// It may call Poll, and must not block, because it runs on a connection's goroutine.
	// It may run before Client.Watch returns, and, during a move, concurrently with itself.
	OnReady func(*Watch)
	// BufferBytes bounds the events that await the consumer; one message may exceed it.
	// At the bound the watch stops receiving, and it resumes when the buffer is consumed.
	BufferBytes int
	// MaxRevisionBytes, if positive, bounds the sum of Event.GetSize over one revision. Before a larger revision is
	// sent, the watch ends with kv.ErrReplyTooLarge, whose RevisionBytes is that sum. It can resume from its cursor.
	MaxRevisionBytes int64
}

// Watch delivers each change to a range of keys exactly once, in revision order.
type Watch struct {
	client  *Client
	keys    kv.KeyRange
	options WatchOptions

	// cursor is the revision through which events have been buffered, apart from
	// the progress of the attachments' sessions; see getReceivedRevision.
	cursor kv.Revision
	// lastEvent is the revision of the last buffered event, or 0.
	lastEvent kv.Revision
	// gapEnd is the kv.WatchEvents.GapEnd that came with lastEvent.
	gapEnd kv.Revision
	// attachments has one element for each session that carries the watch.
	attachments []*attachment
	// accepted is true once a node has accepted the start revision.
	accepted bool
	caughtUp bool
	// paused is true from a buffer overflow until the buffer is consumed.
	paused bool

	events      []kv.Event
	bufferBytes int
	// bufferedGapEnd is the kv.WatchEvents.GapEnd of events.
	bufferedGapEnd kv.Revision
	err            error
	// changed signals a change to events, err or caughtUp.
	changed signal
}

// Watch starts a watch, which lasts until Close; ctx bounds only this call. It waits
// for a node only if StartRevision is 0. Next reports a compacted start revision.
func (c *Client) Watch(ctx context.Context, keys kv.KeyRange, options WatchOptions) (*Watch, error) {
	if options.StartRevision < 0 || options.BufferBytes < 0 {
		return nil, kv.NewError(kv.CodeInvalidRequest,
			"watch has StartRevision %d and BufferBytes %d; neither may be negative",
			options.StartRevision, options.BufferBytes)
	}
	if err := (&kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: keys}}}).Validate(); err != nil &&
		!c.isStockWatch(keys) {
		return nil, err
	}
	if options.BufferBytes == 0 {
		options.BufferBytes = DefaultWatchBufferBytes
	}
	if options.StartRevision == 0 {
		revision, err := c.GetRevision(ctx)
		if err != nil {
			return nil, fmt.Errorf("read the watch's start revision: %w", err)
		}
		options.StartRevision = revision + 1
	}
	keys = kv.KeyRange{Key: bytes.Clone(keys.Key), End: bytes.Clone(keys.End)}
	w := &Watch{
		client: c, keys: keys, options: options, cursor: options.StartRevision - 1, accepted: options.Resume,
		gapEnd: options.GapEnd,
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return nil, ErrClosed
	}
	// A node does not count a paused watch, so it would accept this one and end that one when it resumes.
	if len(c.watches) >= kv.MaxWatchesPerClient && !c.config.IsPool {
		w.err = kv.NewError(kv.CodeLimitExceeded, "client has %d watches; the limit is %d", len(c.watches),
			kv.MaxWatchesPerClient)
		c.goroutines.Go(func() { notifyWatches([]*Watch{w}) })
		return w, nil
	}
	c.watches[w] = struct{}{}
	c.attachWatch(w)
	return w, nil
}

// isStockWatch reports whether c is a gateway's, and a v1 node would accept keys from an etcd client: only the gRPC
// message bounds them.
func (c *Client) isStockWatch(keys kv.KeyRange) bool {
	const maxMessageBytes = 2 << 20
	return c.config.IsPool && len(keys.Key) > 0 && len(keys.Key)+len(keys.End) <= maxMessageBytes
}

// RequestProgress makes the cursors of idle watches advance after one round trip,
// instead of within 5 s. It does not wait.
func (c *Client) RequestProgress() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, s := range c.sessions {
		if s.attachments != nil {
			s.outbox.RequestProgress = true
			c.flushOutbox(s)
		}
	}
}

// Next waits for events and returns all that are buffered, as whole revisions.
// After the last event of a watch that has ended, it returns the cause: ErrClosed,
// or an error that matches kv.ErrCompacted if the remaining history is gone.
// If ctx ends, the watch continues.
func (w *Watch) Next(ctx context.Context) ([]kv.Event, error) {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	for len(w.events) == 0 && w.err == nil {
		if err := w.changed.wait(ctx, &w.client.mutex); err != nil {
			return nil, err
		}
	}
	return w.takeEvents()
}

// Poll is Next without the wait: it returns nil, nil if nothing is buffered.
// After OnReady, call it until it returns no events.
func (w *Watch) Poll() ([]kv.Event, error) {
	batch, err := w.PollBatch()
	return batch.Events, err
}

// PollBatch is Poll, but also returns the WatchOptions.GapEnd for a later watch that starts at or after one of the
// events.
func (w *Watch) PollBatch() (batch kv.WatchEvents, err error) {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	batch.GapEnd = w.bufferedGapEnd
	batch.Events, err = w.takeEvents()
	return batch, err
}

// GetCursor returns the revision through which Next and Poll have returned every event.
// It also advances while no event matches, so cursor+1 is a recent start for a later watch.
func (w *Watch) GetCursor() kv.Revision {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	if len(w.events) > 0 {
		return w.events[0].KV.ModRevision - 1
	}
	return w.getReceivedRevision()
}

// WaitCaughtUp waits until the watch has first received all events up to a node's
// current revision, or ends. A backlog larger than the buffer must be consumed meanwhile.
func (w *Watch) WaitCaughtUp(ctx context.Context) error {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	for !w.caughtUp {
		if w.err != nil {
			return w.err
		}
		if err := w.changed.wait(ctx, &w.client.mutex); err != nil {
			return err
		}
	}
	return nil
}

// Close ends the watch and discards its buffered events.
func (w *Watch) Close() {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	w.client.endWatch(w, ErrClosed)
	if len(w.events) > 0 {
		w.cursor, w.events = w.events[0].KV.ModRevision-1, nil
	}
}

func (w *Watch) takeEvents() ([]kv.Event, error) {
	if len(w.events) == 0 {
		return nil, w.err
	}
	events := w.events
	w.events, w.bufferBytes, w.bufferedGapEnd = nil, 0, 0
	if w.paused {
		w.paused = false
		w.client.attachWatch(w)
	}
	return events, nil
}

func notifyWatches(watches []*Watch) {
	for _, w := range watches {
		if w.options.OnReady != nil {
			w.options.OnReady(w)
		}
	}
}
