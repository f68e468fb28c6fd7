package concurrency

import (
	"context"
	"sync"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
)

// minRecordedKeyCount is the number of a lease's most recently created keys whose tokens are kept.
const minRecordedKeyCount = 16384

// tokenHistory holds the last create revision of each key that one Lease has written. A key with that create revision
// or an earlier one was released, and has returned with a restore. A later one is that of another user of the lease's ID.
type tokenHistory struct {
	mutex             sync.Mutex
	current, previous map[string]kv.Revision
}

// tokenHistories maps a *client.Lease to its *tokenHistory until the lease ends.
var tokenHistories sync.Map

func getTokenHistory(lease *client.Lease) *tokenHistory {
	stored, found := tokenHistories.LoadOrStore(lease, &tokenHistory{})
	if !found {
		context.AfterFunc(lease.GetLifetime(), func() { tokenHistories.Delete(lease) })
	}
	return stored.(*tokenHistory)
}

func (h *tokenHistory) recordToken(key []byte, token kv.Revision) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.current == nil || len(h.current) == minRecordedKeyCount {
		h.current, h.previous = map[string]kv.Revision{}, h.current
	}
	h.current[string(key)] = max(h.current[string(key)], token)
}

// getLastToken returns 0 for an unknown key.
func (h *tokenHistory) getLastToken(key []byte) kv.Revision {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return max(h.current[string(key)], h.previous[string(key)])
}
