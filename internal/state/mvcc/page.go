package mvcc

import (
	"bytes"
	"fmt"

	"github.com/zorvanne/cutover/kv"
)

// Page is a part of an image that has been copied into records. See Loader.CopyPage.
type Page struct {
	// base has position 0. history is numbered from 1 until AddPage has its position in the log.
	base, history []*record
	// skippedRevision, unless 0, is that of an event at or below the lower bound.
	skippedRevision kv.Revision
	slabs           []*slab
}

// CopyPage checks and copies keys as they were at the lower bound, and events. It skips the events at or below the
// lower bound. Unlike the other methods it is safe for concurrent use.
func (l *Loader) CopyPage(base []kv.KeyValue, history []kv.Event) (*Page, error) {
	lowerBound, page := l.store.GetHistoryLowerBound(), &Page{}
	for len(history) > 0 && history[0].KV.ModRevision <= lowerBound {
		page.skippedRevision, history = max(1, history[0].KV.ModRevision), history[1:]
	}
	copier := allocator{maxSlabWords: l.store.allocator.maxSlabWords}
	for index := range base {
		copier.expectRecord(&base[index])
	}
	for index := range history {
		copier.expectRecord(&history[index].KV)
	}

	page.base, page.history = make([]*record, len(base)), make([]*record, len(history))
	for index := range base {
		keyValue := &base[index]
		if keyValue.ModRevision > lowerBound {
			return nil, fmt.Errorf("base key %.64q has revision %d, which is after the history lower bound %d",
				keyValue.Key, keyValue.ModRevision, lowerBound)
		}
		if err := checkEvent(kv.EventPut, keyValue); err != nil {
			return nil, err
		}
		page.base[index] = copier.newRecord(keyValue, 0)
		if err := checkKeyOrder(page.base[:index], page.base[index]); err != nil {
			return nil, err
		}
	}
	for index, event := range history {
		if err := checkEvent(event.Type, &event.KV); err != nil {
			return nil, err
		}
		if event.Type == kv.EventDelete {
			event.KV = kv.KeyValue{Key: event.KV.Key, ModRevision: event.KV.ModRevision, Version: tombstoneVersion}
		}
		page.history[index] = copier.newRecord(&event.KV, logPosition(index+1))
	}
	page.slabs = copier.takeUnregistered()
	return page, nil
}

func checkKeyOrder(earlier []*record, next *record) error {
	if len(earlier) == 0 {
		return nil
	}
	if last := earlier[len(earlier)-1].getKey(); bytes.Compare(last, next.getKey()) >= 0 {
		return fmt.Errorf("base key %.64q is not after key %.64q", next.getKey(), last)
	}
	return nil
}

func checkEvent(eventType kv.EventType, keyValue *kv.KeyValue) error {
	switch {
	case len(keyValue.Key) == 0:
		return fmt.Errorf("revision %d has an empty key", keyValue.ModRevision)
	case eventType > kv.EventDelete:
		return fmt.Errorf("key %.64q has unknown event type %d", keyValue.Key, eventType)
	case eventType == kv.EventPut && keyValue.Version < 0:
		return fmt.Errorf("key %.64q has negative version %d", keyValue.Key, keyValue.Version)
	}
	return nil
}
