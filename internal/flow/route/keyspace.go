package route

import (
	"slices"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// A starting client compares the first notices of both clusters. After the first, the other host has connectMargin
// to accept the connection. One that has accepted it has as long again as the first took, plus noticeMargin.
// If that node does not show its cluster's data, the client dials further ones; see compareClusters.
const (
	connectMargin = 5 * time.Millisecond
	noticeMargin  = 100 * time.Millisecond
	// maxRoundTrip is that of the most distant cluster that is compared. The first notice says nothing of the other
	// cluster's distance.
	maxRoundTrip = 500 * time.Millisecond
	// maxHandshakeDuration allows a round trip each for TCP, TLS, HTTP/2 and the session.
	maxHandshakeDuration = 4 * maxRoundTrip
	// comparedNodeCount nodes of five include a member of every quorum.
	comparedNodeCount = 3
)

// PinKeyspace makes every other keyspace foreign, unless keyspace is 0. It must precede any Notice with one.
func (r *Router) PinKeyspace(keyspace kv.KeyspaceID) { r.keyspace = keyspace }

// GetKeyspace returns the pinned keyspace, or that of the first Notice that named one, or 0.
func (r *Router) GetKeyspace() kv.KeyspaceID { return r.keyspace }

// HasStarted reports whether the client has ever chosen a session.
func (r *Router) HasStarted() bool { return r.hasStarted }

// IsForeign reports whether notice comes from a node with other data than the client's keyspace.
// The driver must close that session, and must not pass notice to HandleNotice.
func (r *Router) IsForeign(notice kv.Notice) bool {
	return r.keyspace != 0 && hasData(notice) && notice.Keyspace != r.keyspace
}

func hasData(notice kv.Notice) bool {
	return notice.Keyspace != 0 || notice.Assignment.Epoch != 0 || notice.Serving
}

// HandleConnect records that a host has accepted a dial, whose handshakes are still to come.
func (r *Router) HandleConnect(now time.Time, id SessionID) {
	if s := r.findSession(id); s != nil && !s.isConnected {
		s.isConnected, s.connectedAt = true, now
	}
}

// isObsolete reports whether s is on a cluster that was restored to a time before the migration. That cluster is
// a primary with the client's keyspace, but lacks the writes of the cluster that the client is assigned to.
func (r *Router) isObsolete(s *Session) bool {
	return r.isBehindOtherCluster(s) || !s.Notice.Linked && s.Notice.Assignment.Epoch < r.announced.Epoch &&
		s.Notice.Cluster == s.Notice.Assignment.Cluster && s.Notice.Cluster != r.announced.Cluster
}

// isBehindOtherCluster reports whether s is on a standalone cluster whose epoch the other one has seen end.
// Its assignments mean nothing, although a restart may have raised their epochs above the current ones.
func (r *Router) isBehindOtherCluster(s *Session) bool {
	if s.Notice.Linked || s.Notice.ClusterEpoch == 0 {
		return false
	}
	for index := range r.clusters {
		if other := &r.clusters[index]; index != s.Cluster && s.Notice.ClusterEpoch < other.epoch {
			return true
		}
	}
	return false
}

// recordClusterEpoch follows each Notice of s.
func (r *Router) recordClusterEpoch(s *Session) {
	// An emptied cluster still outranks the other one for the clients that it has served.
	if !hasData(s.Notice) && (!s.Notice.Empty || r.announced.Cluster == s.Notice.Cluster) {
		return
	}
	own := &r.clusters[s.Cluster]
	own.epoch, own.isStandalone = s.Notice.ClusterEpoch, !s.Notice.Linked && s.Notice.Assignment.Epoch != 0
	for index := range r.clusters {
		switch other := &r.clusters[index]; {
		case other == own:
		case other.name == own.name && other.isConfigured != own.isConfigured:
			other.epoch = 0 // One is an alias of the other.
		case other.epoch != 0 && own.epoch > other.epoch:
			if other.isStandalone && r.announced.Cluster == other.name {
				r.announced, r.assignment = kv.Assignment{}, kv.Assignment{}
			}
			if own.isStandalone {
				other.epoch = 0 // That cluster has left the site, so it does not outrank a later restore of this one.
			}
		}
	}
}

// compareClusters reports whether a starting client may use first: each cluster has shown its data,
// or comparedNodeCount of its nodes have failed to. It starts the dials that this needs.
func (r *Router) compareClusters(first *Session) (isComplete bool) {
	isComplete = true
	for index := range r.clusters {
		if !r.clusters[index].isCompared && r.canDial(index) && r.pollCluster(index, first) {
			isComplete = false
		}
	}
	return isComplete
}

// pollCluster dials further nodes of a cluster once its first has failed or timed out, and reports whether to wait for
// one.
func (r *Router) pollCluster(index int, first *Session) (shouldWait bool) {
	c, handshakeDuration := &r.clusters[index], first.openedAt.Sub(first.dialedAt)
	if c.totalDialCount == 0 {
		// A topology has named the cluster.
		r.dialNextEndpoint(index)
		r.recordDial(index, demandUrgent)
	}
	if c.polledAt.IsZero() {
		if r.hasUnexpiredDial(index, first.openedAt, connectMargin, handshakeDuration+noticeMargin) {
			return true
		}
		c.polledAt = r.now
		for range min(comparedNodeCount, len(c.order)) - c.totalDialCount {
			r.dialNextEndpoint(index)
		}
	}
	return r.hasUnexpiredDial(index, c.polledAt.Add(handshakeDuration), maxRoundTrip, maxHandshakeDuration)
}

func (r *Router) dialNextEndpoint(index int) {
	if endpoint, found := r.chooseEndpoint(index); found && r.reserveSlot(index) {
		r.dialEndpoint(index, endpoint)
	}
}

// hasUnexpiredDial reports whether a cluster has a pending dial within its timeout from startedAt:
// acceptTimeout, or noticeTimeout once the host has accepted the connection. Only three round trips follow that.
func (r *Router) hasUnexpiredDial(index int, startedAt time.Time, acceptTimeout, noticeTimeout time.Duration) bool {
	return slices.ContainsFunc(r.sessions, func(s *Session) bool {
		timeout := acceptTimeout
		if s.isConnected {
			timeout = min(noticeTimeout, max(s.connectedAt.Sub(startedAt), 0)+maxHandshakeDuration-maxRoundTrip)
		}
		return s.Cluster == index && !s.open && !r.hasPassed(startedAt.Add(timeout))
	})
}
