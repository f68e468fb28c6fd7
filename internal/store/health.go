package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store/serving"
)

// healthState holds the measurements that depend on this node's clock.
type healthState struct {
	serving atomic.Bool
	// disconnected is kv.Notice.Disconnected.
	disconnected   atomic.Bool
	canStandbyRead atomic.Bool
	degraded       atomic.Bool
	// roundTrip measures Confirm. Its writer holds mutex.
	roundTrip roundTripTracker

	mutex sync.Mutex
	judge serving.Health
	// writeLatencies holds the longest write wait in each interval of the last second.
	writeLatencies [time.Second / serving.CheckInterval]time.Duration
	checkCount     int
}

// recordContact returns false if a Confirm sent later has already returned.
func (h *healthState) recordContact(startedAt time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	if !h.judge.RecordContact(now, startedAt) {
		return false
	}
	h.roundTrip.recordSample(now, now.Sub(startedAt))
	return true
}

func (n *Node) runHealthChecks(ctx context.Context) {
	var previous serving.NoticeInputs
	wakeup.RunEvery(ctx, serving.CheckInterval, func() {
		v := n.current.Load()
		n.checkHealth(v, time.Now())
		if inputs := n.getNoticeInputs(v); !inputs.Equal(previous) {
			n.sessions.wakeAffected(previous, inputs)
			previous = inputs
		}
		n.sessions.wakeQueued(n.getCopyShare())
	})
}

func (n *Node) checkHealth(v *view, now time.Time) {
	h, raft := &n.health, n.raft.GetState()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.checkCount++
	h.writeLatencies[h.checkCount%len(h.writeLatencies)] = n.writes.takeLongest()
	n.bulk.recordSample(now, v.Keys.GetBulkProgress())
	_, bulkAge := n.bulk.getAges(now)
	verdict := h.judge.Check(now, v.View, serving.Condition{
		HasLeader: raft.Leader != "", IsBehind: raft.Recovering ||
			raft.IsLagging, IsDiskStalled: raft.IsDiskStalled, BulkAge: bulkAge,
		IsDegraded: raft.IsDegraded,
	})
	h.degraded.Store(raft.IsDegraded)
	h.serving.Store(verdict.IsServing)
	h.disconnected.Store(verdict.IsDisconnected)
	h.canStandbyRead.Store(verdict.CanStandbyRead)
}

func (h *healthState) getLag(now time.Time) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.judge.GetLag(now)
}

func (h *healthState) getContactAge(now time.Time) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.judge.GetContactAge(now)
}

func (h *healthState) fillStatus(v *view, status *replication.Status) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.judge.FillStatus(time.Now(), v.View, status)
	status.WriteLatency = slices.Max(h.writeLatencies[:])
}

// IsServing reports what the node tells library clients in kv.Notice.Serving.
func (n *Node) IsServing() bool { return n.getNoticeInputs(n.current.Load()).IsServing }

// IsDegraded reports whether the node does not serve because of its own network, so that clients should leave it at
// once.
func (n *Node) IsDegraded() bool { return n.health.degraded.Load() }
