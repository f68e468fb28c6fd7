package serving

import (
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
)

const (
	// CheckInterval is the period of Health.Check.
	CheckInterval = 20 * time.Millisecond
	// maxLeaderlessTime rides out most elections without telling clients to leave.
	maxLeaderlessTime = 400 * time.Millisecond
	// MaxLag and maxContactAge stop a node that depends on the other cluster from serving. It resumes below resumeLag.
	// A lag with contact means a busy primary, which the standby's clients would only make busier, so it is borne for
	// longer.
	MaxLag        = time.Second
	maxContactAge = 500 * time.Millisecond
	resumeLag     = 250 * time.Millisecond
	// maxSyncLag replaces both limits in sync mode, where a stall makes no watch stale. It outlasts the
	// orchestrator's recovery, which would otherwise compete with every client's search for another node.
	maxSyncLag = 1200 * time.Millisecond
	// disconnectedCheckCount checks without contact outlast an election on the other cluster.
	// Counting checks, not time, excludes a pause of this process.
	disconnectedCheckCount = int(700 * time.Millisecond / CheckInterval)
)

// Condition is what a node knows of itself besides its view.
type Condition struct {
	HasLeader bool
	// IsBehind is true while the node is recovering or lagging.
	IsBehind      bool
	IsDiskStalled bool
	// IsDegraded is true while the node's network is far worse than its peers'.
	IsDegraded bool
	// BulkAge is the time since either cluster was seen to advance within a bulk write.
	BulkAge time.Duration
}

// Verdict is the result of a health check.
type Verdict struct {
	// IsServing and IsDisconnected are those of kv.Notice.
	IsServing, IsDisconnected bool
	// CanStandbyRead is false while a standby's reads would wait for the mirror in vain.
	CanStandbyRead bool
}

// Health judges whether clients should use a node. The zero value is a node that has just started.
type Health struct {
	isServing bool
	// contactAt is when the latest Confirm returned, and confirmStartedAt when it was sent.
	contactAt, confirmStartedAt time.Time
	leaderSeenAt                time.Time
	lag                         lagTracker
	// backlogEnd is the leading cluster's sequence at the check in which sharesStream became true.
	// The lag does not show the age of the changes up to it, such as those that were made during a seed.
	backlogEnd   replication.Sequence
	sharesStream bool
	// noContactCheckCount counts the consecutive checks with a leader since contactAt.
	noContactCheckCount int
}

// RecordContact notes the reply to a Confirm that was sent at startedAt.
// It returns false if one sent later has already returned, so that this one must not be recorded.
func (h *Health) RecordContact(now, startedAt time.Time) bool {
	if startedAt.Before(h.confirmStartedAt) {
		return false
	}
	h.contactAt, h.confirmStartedAt, h.noContactCheckCount = now, startedAt, 0
	return true
}

// Check judges a node that is at v.
func (h *Health) Check(now time.Time, v *state.View, node Condition) Verdict {
	if node.HasLeader {
		h.leaderSeenAt = now
	}
	if v.Control.Link.State == replication.LinkNone || h.contactAt.IsZero() {
		h.contactAt = now
	}
	h.noContactCheckCount++
	if !node.HasLeader || h.contactAt.Equal(now) {
		h.noContactCheckCount = 0
	}
	own, peer := v.Position.Sequence, v.GetPeerPosition().Sequence
	if !v.IsReady() || !v.Control.Link.IsRetaining() {
		peer = own
	}
	head, tail := max(own, peer), min(own, peer)
	h.lag.recordSample(now, head, tail)
	if !h.sharesStream || head < h.backlogEnd {
		h.backlogEnd = head
	}
	h.sharesStream = v.SharesStream(&v.Peer.Confirmation)

	stallLimit, contactLimit := MaxLag, maxContactAge
	if v.Control.Configuration.Mode == replication.ModeSync {
		stallLimit, contactLimit = maxSyncLag, maxSyncLag
	}
	lag, lagLimit := h.GetLag(now), resumeLag
	stall, contactAge := lag, h.GetContactAge(now)
	if h.isServing {
		lagLimit, stall, contactAge = stallLimit, min(stall, node.BulkAge), min(contactAge, node.BulkAge)
	}
	isCurrent := v.IsAuthoritative() || h.sharesStream && stall < lagLimit && contactAge < contactLimit &&
		(h.isServing || tail >= h.backlogEnd)
	h.isServing = v.IsReady() && !v.Control.IsOutdated() && isCurrent && !node.IsBehind && !node.IsDiskStalled &&
		!node.IsDegraded && now.Sub(h.leaderSeenAt) < maxLeaderlessTime
	return Verdict{
		IsServing: h.isServing,
		IsDisconnected: !isCurrent && (h.noContactCheckCount >= disconnectedCheckCount ||
			node.HasLeader && !node.IsBehind && stall >= stallLimit),
		CanStandbyRead: node.HasLeader && !node.IsBehind && lag < maxStandbyReadWait,
	}
}

// GetLag returns how long the oldest change that one of the clusters lacks has been waiting.
func (h *Health) GetLag(now time.Time) time.Duration { return h.lag.getLag(now) }

// GetContactAge returns the time since the other cluster last answered, or 0 before the first Check.
func (h *Health) GetContactAge(now time.Time) time.Duration {
	if h.contactAt.IsZero() {
		return 0
	}
	return now.Sub(h.contactAt)
}

// FillStatus sets the fields of status that follow from v and h.
func (h *Health) FillStatus(now time.Time, v *state.View, status *replication.Status) {
	status.Cluster, status.Control, status.Position, status.Digest = v.Name, v.Control, v.Position, v.Digest
	status.Visible, status.Acknowledged, status.Compaction = v.GetVisible(), v.GetPeerPosition(), v.GetCompaction()
	status.Serving, status.Lag, status.PeerContactAge = h.isServing, h.GetLag(now), h.GetContactAge(now)
	status.RetainedBytes, status.LockDelay = v.RetainedBytes, v.Control.GetRemainingLockDelay(v.LeaseClock)
	status.LongestTTL = v.LongestTTL
	if v.PinnedSeed != nil {
		status.PinnedSeed = v.PinnedSeed.Header.Control.Link.SeedID
	}
}
