package store

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store/serving"
	"github.com/zorvanne/cutover/kv"
)

const (
	// A client is unresponsive if it leaves a notice unanswered for noticeTimeout,
	// or sends neither a report nor a request for two report intervals.
	noticeTimeout = 1500 * time.Millisecond
	idleTimeout   = 2*kv.ReportInterval + noticeTimeout
	// sweepInterval is how often the sessions are checked for those timeouts.
	sweepInterval = 500 * time.Millisecond
	// wakesPerCheck spreads the news of a migration or of a node that has become usable, which goes to every client of
	// the site. It stays below the rate of the progress timers. A client that needs the news sooner probes.
	wakesPerCheck = 25
	// recentRequestAge exceeds the time from a fault that blocks a request until the node stops serving.
	recentRequestAge = 5 * time.Second
)

func (n *Node) getNoticeInputs(v *view) serving.NoticeInputs {
	verdict := serving.Verdict{IsServing: n.health.serving.Load(), IsDisconnected: n.health.disconnected.Load()}
	return serving.GetNoticeInputs(v.View, n.GetInstance, n.raft.GetState().Recovering, verdict)
}

// tally is what one session adds to the counts of its group.
type tally [tallySize]int64

const (
	tallyActive = iota
	tallyUnresponsive
	tallyIdle
	tallyMisplaced
	tallyWatches
	tallyPool
	tallySize
)

// sessionGroup holds the sessions of one client group. Each session keeps counts
// up to date, so that a status request does not visit them.
type sessionGroup struct {
	sessions map[*session]struct{}
	counts   [tallySize]atomic.Int64
	// reportedEpoch is GroupClients.ReportedEpoch.
	reportedEpoch atomic.Uint64
}

func (g *sessionGroup) recordEpoch(epoch kv.GroupEpoch) {
	for epoch <= replication.MaxReportedEpoch {
		if highest := g.reportedEpoch.Load(); uint64(epoch) <= highest ||
			g.reportedEpoch.CompareAndSwap(highest, uint64(epoch)) {
			return
		}
	}
}

// sessionTable holds a node's sessions. The zero value is ready to use.
type sessionTable struct {
	count  atomic.Int64
	mutex  sync.Mutex
	groups map[string]*sessionGroup
	// queuedWakes belongs to the health checks, and holds a session at most once.
	queuedWakes []*session
}

func (t *sessionTable) add(s *session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.groups == nil {
		t.groups = map[string]*sessionGroup{}
	}
	s.group = t.groups[s.hello.Group]
	if s.group == nil {
		s.group = &sessionGroup{sessions: map[*session]struct{}{}}
		t.groups[s.hello.Group] = s.group
	}
	s.group.sessions[s] = struct{}{}
	t.count.Add(1)
}

func (t *sessionTable) remove(s *session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.count.Add(-1)
	delete(s.group.sessions, s)
	if len(s.group.sessions) == 0 {
		delete(t.groups, s.hello.Group)
	}
}

// visitSessions calls visitor, with the session locked, for each session of the groups that include selects.
func (t *sessionTable) visitSessions(include func(group string) bool, visitor func(*session)) {
	var sessions []*session
	t.mutex.Lock()
	for name, group := range t.groups {
		if include(name) {
			sessions = slices.AppendSeq(slices.Grow(sessions, len(group.sessions)), maps.Keys(group.sessions))
		}
	}
	t.mutex.Unlock()
	for _, s := range sessions {
		s.mutex.Lock()
		visitor(s)
		s.mutex.Unlock()
	}
}

// wakeAffected sends a notice at once to each client that has to act on it.
// It queues an idle session if the node has begun to serve, or if its first assignment names this cluster,
// and an active session if a migration has begun, so that its client dials the other cluster.
// Other changes wait for the session's progressTimer, which spreads them out.
func (t *sessionTable) wakeAffected(previous, inputs serving.NoticeInputs) {
	isAffected := func(group string) bool {
		return inputs.IsServing != previous.IsServing || inputs.IsDisconnected != previous.IsDisconnected ||
			inputs.IsLinked && !previous.IsLinked || inputs.Routes.Get(group) != previous.Routes.Get(group)
	}
	t.visitSessions(isAffected, func(s *session) {
		notice := inputs.GetNotice(&s.hello)
		shouldQueue := s.becomesUsable(notice) && (notice.Serving || !notice.AssignsOtherCluster()) ||
			s.active && notice.Linked && !s.notice.Linked
		if s.isUrgent(notice) {
			s.wake()
		} else if shouldQueue && !s.isWakeQueued {
			s.isWakeQueued = true
			t.queuedWakes = append(t.queuedWakes, s)
		}
	})
}

// becomesUsable reports whether next, unlike the last notice, lets the client use s. The caller holds s.mutex.
func (s *session) becomesUsable(next kv.Notice) bool {
	return next.Serving && !s.notice.Serving || next.Assignment.Epoch != 0 && s.notice.Assignment.Epoch == 0
}

// isUrgent reports whether the client has to act on next at once. The caller holds s.mutex.
func (s *session) isUrgent(next kv.Notice) bool {
	if !s.active {
		// Requests in progress stay on a session that their client has left, until it reports that it is not Serving.
		// A client hears that any other idle session has stopped serving as soon as it tries to use it.
		return s.notice.Serving && !next.Serving && s.hasRecentRequest()
	}
	return s.becomesUsable(next) || next.Assignment.Cluster != s.notice.Assignment.Cluster ||
		next.Serving != s.notice.Serving || next.Disconnected && !s.notice.Disconnected
}

// wakeQueued sends the next queued notices. Those to active sessions make clients dial, and are background work.
func (t *sessionTable) wakeQueued(share headroom.Share) {
	count := min(len(t.queuedWakes), wakesPerCheck)
	if count > 0 && t.queuedWakes[0].isActive() {
		count = min(count, int(wakesPerCheck*share))
	}
	for _, s := range t.queuedWakes[:count] {
		s.isWakeQueued = false
		s.wake()
	}
	t.queuedWakes = slices.Delete(t.queuedWakes, 0, count)
}

func (s *session) isActive() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.active
}

// runSweeps notices the clients that have stopped answering.
func (t *sessionTable) runSweeps(ctx context.Context) {
	wakeup.RunEvery(ctx, sweepInterval, func() {
		now := time.Now()
		t.visitSessions(func(string) bool { return true }, func(s *session) { s.updateTally(now) })
	})
}

func (t *sessionTable) countActive() (count int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, group := range t.groups {
		count += group.counts[tallyActive].Load()
	}
	return count
}

// getCounts returns the sessions by group.
func (t *sessionTable) getCounts() (groups []replication.GroupClients) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, group := range t.groups {
		counts := replication.GroupClients{
			Group: name, ActiveCount: group.counts[tallyActive].Load(),
			UnresponsiveCount: group.counts[tallyUnresponsive].Load(),
			IdleCount:         group.counts[tallyIdle].Load(), MisplacedCount: group.counts[tallyMisplaced].Load(),
			WatchCount: group.counts[tallyWatches].Load(),
			PoolCount:  group.counts[tallyPool].Load(),
		}
		if counts != (replication.GroupClients{Group: name}) {
			counts.ReportedEpoch = kv.GroupEpoch(group.reportedEpoch.Load())
			groups = append(groups, counts)
		}
	}
	slices.SortFunc(groups, func(a, b replication.GroupClients) int { return strings.Compare(a.Group, b.Group) })
	return groups
}
