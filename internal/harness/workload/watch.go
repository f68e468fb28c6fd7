package workload

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/kv"
)

const drainPollInterval = 20 * time.Millisecond

// watchSpec is one watch that a client keeps, across compacted errors and crashes.
type watchSpec struct {
	scope history.Scope
	// maxEventRate is 0 unless the application is a slow consumer.
	maxEventRate float64
}

// watch consumes events in the library's callback, so it needs no goroutine.
type watch struct {
	watchSpec
	actor *actor
	// resynchronize returns the revision to continue from, at the start and after a compacted error.
	resynchronize func(history.Scope) (kv.Revision, error)

	// mutex makes the order of the history the order of delivery.
	mutex sync.Mutex
	// id is 0 while the watch is not open, and handle is nil until the library has returned it.
	id     history.WatchID
	handle watchHandle
	// busy is true while a slow consumer is working through its last delivery.
	busy bool
	// draining lifts the rate limit, and ended prevents reopening.
	draining, ended bool
}

func (a *actor) addWatch(spec watchSpec, resynchronize func(history.Scope) (kv.Revision, error)) *watch {
	w := &watch{watchSpec: spec, actor: a, resynchronize: resynchronize}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.watches = append(a.watches, w)
	return w
}

func (a *actor) listWatches() []*watch {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clip(a.watches)
}

// open reads the scope and watches from that revision. It fails only when the actor ends.
func (w *watch) open() (watchHandle, error) {
	a := w.actor
	var after kv.Revision
	if err := a.retry(func() (err error) { after, err = w.resynchronize(w.scope); return err }); err != nil {
		return nil, err
	}
	w.mutex.Lock()
	if w.ended {
		w.mutex.Unlock()
		return nil, client.ErrClosed
	}
	w.id = a.writer.OpenWatch(a.id, w.scope, after, w.maxEventRate > 0)
	w.mutex.Unlock()
	handle, err := a.driver.openWatch(a.ctx, a.shapes.GetRange(w.scope), after+1, w.consumeEvents)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil {
		w.handleError(err)
		return nil, err
	}
	w.handle = handle
	w.consumeEventsLocked()
	return handle, nil
}

func (w *watch) consumeEvents() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.consumeEventsLocked()
}

func (w *watch) consumeEventsLocked() {
	a := w.actor
	for w.id != 0 && w.handle != nil && (!w.busy || w.draining) && a.faults.getResumeSignal() == nil {
		events, err := w.handle.Poll()
		if len(events) > 0 {
			w.recordEvents(events)
		}
		if err != nil {
			w.handleError(err)
		}
		if len(events) == 0 {
			return
		}
	}
}

func (w *watch) recordEvents(events []kv.Event) {
	a := w.actor
	var buffer [4]history.Item
	items := buffer[:0]
	for i := range events {
		items = a.appendItem(items, &events[i].KV, events[i].Type == kv.EventDelete)
	}
	a.writer.RecordEvents(w.id, items)
	a.counters.eventCount.Add(int64(len(events)))
	if w.maxEventRate == 0 || w.draining {
		return
	}
	w.busy = true
	const maxBusySeconds = 1e9
	time.AfterFunc(time.Duration(min(float64(len(events))/w.maxEventRate, maxBusySeconds)*float64(time.Second)),
		func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.busy = false
			w.consumeEventsLocked()
		})
}

// handleError ends the current watch and, after a compacted error, opens the next.
func (w *watch) handleError(err error) {
	a := w.actor
	switch {
	case a.ctx.Err() != nil:
		w.recordEnd(history.WatchCanceled, 0)
	case errors.Is(err, kv.ErrCompacted):
		w.recordEnd(history.WatchCompacted, 0)
		go func() { _, _ = w.open() }()
	default:
		slog.Error("a watch failed", "key", string(a.shapes.GetRange(w.scope).Key), "error", err)
		w.recordEnd(history.WatchFailed, 0)
	}
}

func (w *watch) recordEnd(reason history.WatchEnd, through kv.Revision) {
	if w.id != 0 {
		w.actor.writer.EndWatch(w.id, reason, through)
	}
	w.id, w.handle = 0, nil
}

// tryDrain ends the watch if it has delivered everything up to through, or if
// force is set; the checker then reports a drain_timeout.
func (w *watch) tryDrain(through kv.Revision, force bool) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.draining = true
	w.consumeEventsLocked()
	reason := history.WatchDrained
	if w.id != 0 && (w.handle == nil || !w.handle.finishThrough(through)) {
		if !force {
			return false
		}
		reason = history.WatchBehind
	}
	w.ended = true
	w.recordEnd(reason, through)
	return true
}

// drainWatches waits until each watch has delivered every event up to through, or until ctx ends.
func drainWatches(ctx context.Context, watches []*watch, through kv.Revision) {
	for force := false; len(watches) > 0; {
		watches = slices.DeleteFunc(watches, func(w *watch) bool { return w.tryDrain(through, force) })
		force = len(watches) > 0 && !wakeup.Sleep(ctx, drainPollInterval)
	}
}
