package muxserver

import (
	"slices"
	"sync"

	"github.com/zorvanne/cutover/internal/network/access"
	"github.com/zorvanne/cutover/kv"
)

// errWatchDenied omits the keys, so that an unsent denial takes only the bytes of its ID.
var errWatchDenied = kv.NewError(kv.CodePermissionDenied, "the client is not permitted to read the keys of the watch")

// watchGuard keeps the watches that a limited client may not have from the backend, and ends them instead.
type watchGuard struct {
	policy *access.Policy
	mutex  sync.Mutex
	// deniedIDs holds the watches whose end has not been sent.
	deniedIDs []kv.WatchID
}

// newWatchGuard returns nil, which denies nothing, if policy is nil.
func newWatchGuard(policy *access.Policy) *watchGuard {
	if policy == nil {
		return nil
	}
	return &watchGuard{policy: policy}
}

// sendMessage passes message to backend without its denied watches. It may modify message.
func (g *watchGuard) sendMessage(backend kv.Session, message *kv.SessionMessage) error {
	if g == nil {
		return backend.Send(message)
	}
	var deniedIDs []kv.WatchID
	message.Attach = slices.DeleteFunc(message.Attach, func(request kv.WatchRequest) bool {
		isDenied := g.policy.AdmitRead(request.Keys) != nil
		if isDenied {
			deniedIDs = append(deniedIDs, request.ID)
		}
		return isDenied
	})
	// A client takes the end of a watch as proof that the backend has the earlier ones.
	if err := backend.Send(message); err != nil || len(deniedIDs) == 0 {
		return err
	}
	g.mutex.Lock()
	g.deniedIDs = append(g.deniedIDs, deniedIDs...)
	unsentCount := len(g.deniedIDs)
	g.mutex.Unlock()
	if unsentCount > kv.MaxWatchesPerClient {
		return kv.NewError(kv.CodeLimitExceeded, "the session has %d denied watches; the limit is %d",
			unsentCount, kv.MaxWatchesPerClient)
	}
	return backend.Send(&kv.SessionMessage{RequestProgress: true})
}

// restrictUpdate moves the denials to update, and removes the values that the policy hides.
func (g *watchGuard) restrictUpdate(update *kv.Update) {
	if g == nil {
		return
	}
	g.policy.HideValues(update)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	update.Ended = slices.Clip(update.Ended)
	for _, id := range g.deniedIDs {
		update.Ended, update.IsPeriodic = append(update.Ended, kv.WatchEnd{ID: id, Error: *errWatchDenied}), false
	}
	g.deniedIDs = nil
}
