package etcdlock

import (
	"context"
	"sync"
)

// callTable counts one server's running calls by their key. A client that repeats a call has two with one key, and the
// end of the first must not take that key from the second. The zero value is ready to use.
type callTable struct {
	mutex sync.Mutex
	keys  map[string]*keyCalls
}

type keyCalls struct {
	count int
	// removed is nil, or is closed once the key's latest removal has ended.
	removed chan struct{}
}

// beginCall waits for a removal of key that is in progress. endCall must follow.
func (t *callTable) beginCall(ctx context.Context, key string) {
	t.mutex.Lock()
	if t.keys == nil {
		t.keys = map[string]*keyCalls{}
	}
	calls := t.keys[key]
	if calls == nil {
		calls = &keyCalls{}
		t.keys[key] = calls
	}
	calls.count++
	removed := calls.removed
	t.mutex.Unlock()
	if removed != nil {
		select {
		case <-removed:
		case <-ctx.Done():
		}
	}
}

// endCall runs removeKey, unless that is nil or another call uses key.
func (t *callTable) endCall(key string, removeKey func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	calls := t.keys[key]
	if removeKey != nil && calls.count == 1 {
		removed := make(chan struct{})
		calls.removed = removed
		t.mutex.Unlock()
		removeKey()
		close(removed)
		t.mutex.Lock()
	}
	if calls.count--; calls.count == 0 {
		delete(t.keys, key)
	}
}
