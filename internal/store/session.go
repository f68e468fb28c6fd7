package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/admission"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/watch"
	"github.com/zorvanne/cutover/kv"
)

// session implements kv.Session.
type session struct {
	node   *Node
	hello  kv.Hello
	group  *sessionGroup
	stream *watch.Stream
	// ready wakes Receive to poll the stream and the notice.
	ready wakeup.Signal
	// isUpdateDue is true if the client awaits an update, and isTimerDue if HandleTick was called.
	isUpdateDue, isTimerDue atomic.Bool
	closeOnce               sync.Once
	// progressTimer is reset by each update. It is nil in a multiplexed session, whose connection calls HandleTick.
	progressTimer *time.Timer
	// updatedAt is the time of the last update. It and topologyCursor belong to the receiver.
	updatedAt      time.Time
	topologyCursor kv.TopologyCursor
	// hasRequest is true if a request has arrived since the last updateTally.
	hasRequest atomic.Bool
	// isWakeQueued belongs to the health checks.
	isWakeQueued bool
	flowHold     admission.FlowHold

	mutex  sync.Mutex
	notice kv.Notice
	active bool
	// requestedAt is the time of the last updateTally that found hasRequest true.
	requestedAt time.Time
	// heardAt is the time of the last message or request, and unansweredSince that of the first notice after the last
	// message.
	heardAt, unansweredSince time.Time
	watchCount               int
	isClosed                 bool
	tally                    tally
}

// Open implements kv.Service.
func (n *Node) Open(hello kv.Hello) (kv.Session, error) {
	if err := kv.ValidateGroupName(hello.Group); err != nil {
		return nil, err
	}
	if hello.Group == "" && !hello.Unmanaged {
		hello.Group = kv.DefaultGroup
	}
	// Each reply looks the group up, and one copy of its name stays in the CPU's cache.
	hello.Group = unique.Make(hello.Group).Value()
	s := &session{node: n, hello: hello, topologyCursor: hello.Topology, heardAt: time.Now()}
	s.ready.Initialize()
	s.isUpdateDue.Store(true)
	if !hello.IsMultiplexed {
		s.progressTimer = time.AfterFunc(kv.IdleHeartbeatInterval, s.HandleTick)
	}
	s.stream = n.hub.NewStream(s.wake)
	s.stream.SetGroup(hello.Group)
	if hello.IsPoolSession() {
		// A gateway applies the limit to each of its clients.
		s.stream.RemoveWatchLimit()
	}
	n.sessions.add(s)
	return s, nil
}

// SetAccount implements budget.Session.
func (s *session) SetAccount(account *budget.Account) { s.stream.SetAccount(account) }

// SetPool implements muxserver.PooledSession.
func (s *session) SetPool(pool *wakeup.Pool) { s.ready.SetPool(pool) }

// CheckWatchLimits implements etcdapi.WatchLimiter.
func (s *session) CheckWatchLimits(keys kv.KeyRange) *kv.Error {
	return s.stream.CheckWatchLimits(keys)
}

// RecordRequest implements muxserver.RequestRecorder.
func (s *session) RecordRequest() { s.hasRequest.Store(true) }

// hasRecentRequest reports whether a request has arrived within recentRequestAge. The caller holds s.mutex.
func (s *session) hasRecentRequest() bool {
	return s.hasRequest.Load() || time.Since(s.requestedAt) < recentRequestAge
}

// HandleTick implements muxserver.TickedSession.
func (s *session) HandleTick() {
	s.isTimerDue.Store(true)
	s.wake()
}

func (s *session) scheduleTick(delay time.Duration) {
	if s.progressTimer != nil {
		s.progressTimer.Reset(alignTickDelay(time.Now(), delay))
	}
}

// isMonitor is true for a gateway's own session.
func (s *session) isMonitor() bool { return s.hello.IsMonitor && s.hello.IsMultiplexed }

func (s *session) isEtcdMigration() bool {
	return s.node.format == codec.V2 && replication.IsEtcdMigrationSession(&s.hello)
}

func (s *session) wake() { s.ready.Send() }

// Send implements kv.Session.
func (s *session) Send(message *kv.SessionMessage) error {
	if len(message.Cancel) > 0 {
		s.stream.Cancel(message.Cancel)
	}
	if len(message.Attach) > 0 {
		if err := s.stream.Attach(message.Attach); err != nil {
			s.Close()
			return err
		}
	}
	watchCount := s.stream.GetWatchCount()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heardAt, s.unansweredSince, s.watchCount = time.Now(), time.Time{}, watchCount
	defer s.updateTally(s.heardAt)
	// A session that becomes active needs progress at the shorter interval, from now on.
	becameActive := message.Report != nil && message.Report.Active && !s.active
	if message.Report != nil {
		s.active = message.Report.Active
		s.group.recordEpoch(message.Report.Epoch)
	}
	if s.isMonitor() && !s.isClosed {
		s.node.gateways.recordReport(s, message.Slowness)
	}
	if becameActive || message.RequestProgress {
		s.requestUpdate()
	}
	return nil
}

// Receive implements kv.Session.
func (s *session) Receive(ctx context.Context) (*kv.Update, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return wakeup.PollOrWait(ctx, &s.ready, s.poll)
}

// ReceiveOrPark implements mux.ParkingSession.
func (s *session) ReceiveOrPark(resume func()) (*kv.Update, error) {
	return wakeup.PollOrPark(&s.ready, s.poll, resume)
}

// requestUpdate makes Receive return even if it has only progress to report.
func (s *session) requestUpdate() {
	s.isUpdateDue.Store(true)
	s.wake()
}

// poll returns nil, nil if there is nothing to send and no update is due.
func (s *session) poll() (*kv.Update, error) {
	isRequested, isTimerDue := s.isUpdateDue.Swap(false), s.isTimerDue.Swap(false)
	notice := s.node.getNoticeInputs(s.node.current.Load()).GetNotice(&s.hello)
	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		return nil, kv.NewError(kv.CodeUnavailable, "the session is closed")
	}
	noticeChanged, active := notice != s.notice, s.active
	// A gateway sends other notices with its next frame. No step waits for their answer, so its clients send none.
	needsReport := active && (!s.hello.IsMultiplexed || notice.AssignsOtherCluster())
	isDeferrable := s.hello.IsMultiplexed && !isRequested &&
		(!noticeChanged || !needsReport && !s.isUrgent(notice) && !s.becomesUsable(notice))
	s.notice = notice
	if noticeChanged {
		now := time.Now()
		if needsReport && s.unansweredSince.IsZero() {
			s.unansweredSince = now
		}
		s.updateTally(now)
	}
	s.mutex.Unlock()

	update := s.stream.Poll()
	// A view is published before its events, so this one is at least as recent as the update.
	if s.node.current.Load().requiresEtcdGateways && !s.isEtcdMigration() &&
		(s.stream.GetWatchCount() > 0 || len(update.Watches)+len(update.Ended) > 0) {
		return nil, errEtcdMigration
	}
	// A new version wakes no session, so the progress timers spread it out.
	update.Topology = s.topologyCursor.Advance(&s.node.current.Load().Control.Topology)
	isRequested = isRequested || update.Topology != nil
	hasWatchData := len(update.Watches)+len(update.CaughtUp)+len(update.Ended) > 0
	update.IsPeriodic = isDeferrable && !hasWatchData
	if !isRequested && !noticeChanged && !hasWatchData {
		if !isTimerDue {
			return nil, nil
		}
		if !active && (s.hello.IsMultiplexed || !isIdleHeartbeatDue(&s.hello, time.Since(s.updatedAt))) {
			// The timer keeps its interval, because it also finds a changed notice.
			s.scheduleTick(kv.IdleHeartbeatInterval)
			return nil, nil
		}
		update.IsPeriodic = active
	}
	s.updatedAt = time.Now()
	if len(update.Ended) > 0 {
		s.mutex.Lock()
		s.watchCount = s.stream.GetWatchCount()
		s.mutex.Unlock()
	}
	// A client paces its reaction to a topology by SessionCount.
	if noticeChanged || update.Topology != nil {
		update.Notice = new(notice)
		update.Notice.SessionCount = s.node.sessions.count.Load()
	}
	// While events flow, the revision alone keeps the client's minimum revision current.
	if visible := s.node.current.Load().GetVisible(); len(update.Watches) == 0 && visible.Revision == update.Progress {
		update.Sequence = kv.ChangeSequence(visible.Sequence)
	}
	if active {
		s.scheduleTick(kv.ProgressInterval)
	} else {
		s.scheduleTick(kv.IdleHeartbeatInterval)
	}
	// A poll that finds nothing allocates nothing.
	return new(update), nil
}

// Close implements kv.Session.
func (s *session) Close() {
	s.closeOnce.Do(func() {
		s.mutex.Lock()
		s.isClosed = true
		s.updateTally(time.Now())
		s.mutex.Unlock()
		s.node.sessions.remove(s)
		s.node.gateways.removeReport(s)
		s.stream.Close()
		if s.progressTimer != nil {
			s.progressTimer.Stop()
		}
		s.wake()
	})
}

// updateTally brings the counts of the session's group up to date. The caller holds s.mutex.
func (s *session) updateTally(now time.Time) {
	if s.hasRequest.Swap(false) {
		s.heardAt, s.requestedAt = now, now
	}
	next := tally{tallyWatches: int64(s.watchCount)}
	switch {
	case s.isClosed || s.hello.Unmanaged || s.isMonitor():
		next = tally{}
	case !s.active:
		next[tallyIdle] = 1
	case now.Sub(s.heardAt) > idleTimeout || !s.unansweredSince.IsZero() && now.Sub(s.unansweredSince) > noticeTimeout:
		next[tallyUnresponsive] = 1
	default:
		next[tallyActive] = 1
		if s.hello.IsPoolSession() {
			next[tallyPool] = 1
		}
		if s.notice.AssignsOtherCluster() {
			next[tallyMisplaced] = 1
		}
	}
	for index, count := range next {
		if count != s.tally[index] {
			s.group.counts[index].Add(count - s.tally[index])
		}
	}
	s.tally = next
}
