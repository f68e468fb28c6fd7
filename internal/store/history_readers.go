package store

import (
	"context"
	"errors"
	"sync"

	"github.com/zorvanne/cutover/kv"
)

var errReaderEnded = kv.NewError(kv.CodeRefused, "the node is short of memory or disk, and has ended this backup or "+
	"verification to free the compacted history that it held; repeat it at a lower write rate or over a faster link")

// historyReaders holds the backups and scans that pin history. The zero value is ready to use.
type historyReaders struct {
	mutex   sync.Mutex
	readers map[*historyReader]struct{}
}

type historyReader struct {
	revision kv.Revision
	cancel   context.CancelCauseFunc
}

// register adds a reader that pins revision, and that releases it after cancel.
func (h *historyReaders) register(revision kv.Revision, cancel context.CancelCauseFunc) (unregister func()) {
	reader := &historyReader{revision, cancel}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.readers == nil {
		h.readers = map[*historyReader]struct{}{}
	}
	h.readers[reader] = struct{}{}
	return func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.readers, reader)
	}
}

// cancelBelow cancels the readers that prevent a trim to revision, and returns their number.
func (h *historyReaders) cancelBelow(revision kv.Revision) (cancelledCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for reader := range h.readers {
		if reader.revision < revision {
			reader.cancel(errReaderEnded)
			delete(h.readers, reader)
			cancelledCount++
		}
	}
	return cancelledCount
}

// getSpaceCause returns errReaderEnded if that has ended ctx, and otherwise nil.
func getSpaceCause(ctx context.Context) error {
	if cause, isFound := errors.AsType[*kv.Error](context.Cause(ctx)); isFound && cause == errReaderEnded {
		return cause
	}
	return nil
}
