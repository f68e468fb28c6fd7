package route

import (
	"time"

	"github.com/zorvanne/cutover/kv"
)

// A starting client compares the first notices of both clusters. After the first, the other host has connectMargin
// to accept the connection. One that has accepted it has as long again as the first took, plus noticeMargin.
const (
	connectMargin = 5 * time.Millisecond
	noticeMargin  = 100 * time.Millisecond
)

// GetKeyspace returns the keyspace of the first Notice that named one, or 0.
func (r *Router) GetKeyspace() kv.KeyspaceID { return r.keyspace }

// HasStarted reports whether the client has ever chosen a session.
func (r *Router) HasStarted() bool { return r.hasStarted }

// IsForeign reports whether notice comes from a node with other data than the client's keyspace.
// The driver must close that session, and must not pass notice to HandleNotice.
func (r *Router) IsForeign(notice kv.Notice) bool {
	hasData := notice.Keyspace != 0 || notice.Assignment.Epoch != 0 || notice.Serving
	return r.keyspace != 0 && hasData && notice.Keyspace != r.keyspace
}

// HandleConnect records that a host has accepted a dial, whose handshakes are still to come.
func (r *Router) HandleConnect(id SessionID) {
	if s := r.findSession(id); s != nil {
		s.isConnected = true
	}
}

// isObsolete reports whether s is on a cluster that was restored to a time before the migration. That cluster is
// a primary with the client's keyspace, but lacks the writes of the cluster that the client is assigned to.
func (r *Router) isObsolete(s *Session) bool {
	return !s.Notice.Linked && s.Notice.Assignment.Epoch < r.announced.Epoch &&
		s.Notice.Cluster == s.Notice.Assignment.Cluster && s.Notice.Cluster != r.announced.Cluster
}

// isAwaitingFirstNotice reports whether the client, before it uses first, should wait for the other cluster's first Notice.
func (r *Router) isAwaitingFirstNotice(first *Session) bool {
	if r.hasStarted {
		return false
	}
	for _, s := range r.sessions {
		if r.clusters[s.Cluster].name != "" {
			continue
		}
		timeout := connectMargin
		if s.isConnected {
			timeout = first.openedAt.Sub(first.dialedAt) + noticeMargin
		}
		if !r.hasPassed(first.openedAt.Add(timeout)) {
			return true
		}
	}
	return false
}
