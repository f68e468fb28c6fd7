package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/wakeup"
)

const (
	healthInterval = 20 * time.Millisecond
	// maxLeaderlessTime rides out most elections without telling clients to leave.
	maxLeaderlessTime = 400 * time.Millisecond
	// A node that depends on the other cluster stops serving past maxServingLag,
	// or after that long without contact, and resumes below resumeServingLag.
	maxServingLag    = 500 * time.Millisecond
	resumeServingLag = 250 * time.Millisecond
	// maxSyncServingLag replaces maxServingLag in sync mode, where a stall makes no watch stale. It outlasts the
	// orchestrator's recovery, which would otherwise compete with every client's search for another node.
	maxSyncServingLag = 1200 * time.Millisecond
	// disconnectedCheckCount checks without contact outlast an election on the other cluster.
	// Counting checks, not time, excludes a pause of this process.
	disconnectedCheckCount = int(700 * time.Millisecond / healthInterval)
)

// healthState holds the measurements that depend on this node's clock.
type healthState struct {
	serving atomic.Bool
	// disconnected is kv.Notice.Disconnected.
	disconnected atomic.Bool
	// canStandbyRead is false while a standby's reads would wait for the mirror in vain.
	canStandbyRead atomic.Bool
	// roundTrip measures Confirm. Its writer holds mutex.
	roundTrip roundTripTracker

	mutex sync.Mutex
	// contactAt is when the latest Confirm returned, and confirmStartedAt when it was sent.
	contactAt, confirmStartedAt time.Time
	leaderSeenAt                time.Time
	lag                         lagTracker
	// writeLatencies holds the longest write wait in each interval of the last second.
	writeLatencies [time.Second / healthInterval]time.Duration
	checkCount     int
	// noContactCheckCount counts the consecutive checks with a leader since contactAt.
	noContactCheckCount int
}

// recordContact returns false if a Confirm sent later has already returned.
func (h *healthState) recordContact(startedAt time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if startedAt.Before(h.confirmStartedAt) {
		return false
	}
	h.contactAt, h.confirmStartedAt = time.Now(), startedAt
	h.noContactCheckCount = 0
	h.roundTrip.recordSample(h.contactAt, h.contactAt.Sub(startedAt))
	return true
}

func (n *Node) runHealthChecks(ctx context.Context) {
	var previous noticeInputs
	wakeup.RunEvery(ctx, healthInterval, func() {
		v := n.current.Load()
		n.checkHealth(v, time.Now())
		if inputs := n.getNoticeInputs(v); !inputs.equal(previous) {
			n.sessions.wakeAffected(previous, inputs)
			previous = inputs
		}
		n.sessions.wakeQueued()
	})
}

func (n *Node) checkHealth(v *view, now time.Time) {
	h, raft := &n.health, n.raft.GetState()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.checkCount++
	h.writeLatencies[h.checkCount%len(h.writeLatencies)] = n.writes.takeLongest()
	if raft.Leader != "" {
		h.leaderSeenAt = now
	}
	if v.Control.Link.State == replication.LinkNone || h.contactAt.IsZero() {
		h.contactAt = now
	}
	if h.noContactCheckCount++; raft.Leader == "" || h.contactAt.Equal(now) {
		h.noContactCheckCount = 0
	}
	own, peer := v.Position.Sequence, v.GetPeerPosition().Sequence
	if !v.IsReady() || !v.Control.Link.IsRetaining() {
		peer = own
	}
	h.lag.recordSample(now, max(own, peer), min(own, peer))

	stallLimit := maxServingLag
	if v.Control.Configuration.Mode == replication.ModeSync {
		stallLimit = maxSyncServingLag
	}
	lag, lagLimit := h.lag.getLag(now), resumeServingLag
	stall, contactAge := lag, now.Sub(h.contactAt)
	n.bulk.recordSample(now, v.Keys.GetBulkProgress())
	if h.serving.Load() {
		_, bulkAge := n.bulk.getAges(now)
		lagLimit, stall, contactAge = stallLimit, min(stall, bulkAge), min(contactAge, bulkAge)
	}
	isCurrent := v.IsAuthoritative() ||
		v.SharesStream(&v.Peer.Confirmation) && stall < lagLimit && contactAge < stallLimit
	h.serving.Store(v.IsReady() && isCurrent && !raft.Recovering && !raft.IsLagging && !raft.IsDiskStalled && now.Sub(h.leaderSeenAt) < maxLeaderlessTime)
	h.disconnected.Store(!isCurrent && h.noContactCheckCount >= disconnectedCheckCount)
	h.canStandbyRead.Store(raft.Leader != "" && !raft.Recovering && !raft.IsLagging && lag < maxStandbyReadWait)
}

func (h *healthState) getLag(now time.Time) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.lag.getLag(now)
}

func (h *healthState) fillStatus(status *replication.Status) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	status.Serving = h.serving.Load()
	status.Lag = h.lag.getLag(time.Now())
	status.WriteLatency = slices.Max(h.writeLatencies[:])
	if !h.contactAt.IsZero() {
		status.PeerContactAge = time.Since(h.contactAt)
	}
}
