package gateway

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/state/watch"
	"github.com/zorvanne/cutover/kv"
)

// maxTotalWeight bounds the watches of a gateway, as watch.GetWeight counts them, so that it cannot fill a node.
const maxTotalWeight = watch.MaxWatchesPerNode / 2

// Progress takes a scan of all watches, and a forwarding node requests it for each of thousands of clients. So two
// scans are scanIntervalPerWatch apart for each watch, up to maxScanInterval, which is well within a probe's timeout.
const scanIntervalPerWatch, maxScanInterval = 20 * time.Microsecond, 100 * time.Millisecond

// totalWeight is that of the watches of this process.
var totalWeight atomic.Int64

var errSessionClosed = kv.NewError(kv.CodeUnavailable, "the session is closed")

// session implements kv.Session with a feed for each watch. It suspends a watch
// whose events have no room, so a slow session delays no other on the same library client.
//
// Progress is the lowest cursor of all its watches, including those that have not caught up.
type session struct {
	service *Service
	hello   kv.Hello
	pool    *pool
	// clientIndex selects the library client of pool that opens new feeds.
	clientIndex int
	buffer      *budget.Buffer
	// ready wakes Receive.
	ready chan struct{}
	// heartbeat, nextScanAt and notice belong to Receive.
	heartbeat  *time.Timer
	nextScanAt time.Time
	notice     *kv.Notice

	mutex   sync.Mutex
	closed  bool
	watches map[kv.WatchID]*sessionWatch
	// feedCounts counts the subscriptions by the library client of their feeds.
	feedCounts [poolSize]int
	// suspended holds the watches whose events had no room.
	// resumed holds the watches that have left suspended and have not had their events again.
	suspended, resumed list.List
	// pending is the next Update, and pendingBytes the size of its events.
	pending      kv.Update
	pendingBytes int
	progressDue  bool
}

func newSession(service *Service, p *pool, hello kv.Hello) *session {
	return &session{
		service: service, pool: p, clientIndex: int(p.sessionCount.Add(1) % poolSize), hello: hello,
		ready: make(chan struct{}, 1), heartbeat: time.NewTimer(0), watches: map[kv.WatchID]*sessionWatch{},
	}
}

// getMaxWatchCount has no limit of its own for a node, which applies one to each of its clients.
func (s *session) getMaxWatchCount() int {
	if s.hello.IsPoolSession() {
		return maxTotalWeight
	}
	return watch.MaxWatchesPerStream
}

func (s *session) wakeReceiver() { wakeup.SendSignal(s.ready) }

// iterateLibraries yields the library clients that the session depends on. It needs s.mutex.
func (s *session) iterateLibraries(yield func(*client.Client) bool) {
	for index, library := range s.pool.clients {
		if (index == s.clientIndex || s.feedCounts[index] > 0) && !yield(library) {
			return
		}
	}
}

// SetAccount implements budget.Session.
func (s *session) SetAccount(account *budget.Account) { s.buffer = account.NewBuffer(s.wakeReceiver) }

// CheckWatchLimits implements etcdapi.WatchLimiter.
func (s *session) CheckWatchLimits(keys kv.KeyRange) *kv.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkLimits(keys)
}

func (s *session) checkLimits(keys kv.KeyRange) *kv.Error {
	switch {
	case len(s.watches) >= s.getMaxWatchCount():
		return kv.NewError(kv.CodeLimitExceeded, "session has %d watches; the limit is %d", len(s.watches),
			s.getMaxWatchCount())
	case totalWeight.Load()+int64(watch.GetWeight(keys)) > maxTotalWeight:
		return kv.NewError(kv.CodeLimitExceeded, "the gateway has reached its limit of %d watches", maxTotalWeight)
	}
	return nil
}

// Send implements kv.Session.
func (s *session) Send(message *kv.SessionMessage) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return errSessionClosed
	}
	for _, id := range message.Cancel {
		if w := s.watches[id]; w != nil {
			s.removeWatch(w)
		}
	}
	for _, request := range message.Attach {
		if count := len(s.pending.CaughtUp) + len(s.pending.Ended); count >= 2*s.getMaxWatchCount() {
			return kv.NewError(kv.CodeLimitExceeded, "%d answers to watches have not been received", count)
		}
		s.addWatch(request)
	}
	if message.RequestProgress {
		for library := range s.iterateLibraries {
			library.RequestProgress()
		}
		s.progressDue = true
	}
	s.wakeReceiver()
	return nil
}

// Receive implements kv.Session.
func (s *session) Receive(ctx context.Context) (*kv.Update, error) {
	for {
		heartbeatDue := false
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.ready:
		case <-s.heartbeat.C:
			heartbeatDue = true
			s.heartbeat.Reset(kv.ActiveHeartbeatInterval)
		}
		if update, err := s.pollUpdate(heartbeatDue); update != nil || err != nil {
			// The next call must poll at once, which releases this update or repeats the error.
			s.wakeReceiver()
			return update, err
		}
	}
}

// pollUpdate returns nil, nil if there is nothing to send and no Update is due.
func (s *session) pollUpdate(heartbeatDue bool) (*kv.Update, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closed {
		return nil, errSessionClosed
	}
	s.buffer.Flush(s.suspended.Len()+s.resumed.Len() > 0)
	s.resumeWatches()
	if delay := time.Until(s.nextScanAt); s.progressDue && !heartbeatDue && delay > 0 {
		s.progressDue = false
		s.heartbeat.Reset(delay)
	}
	update, progressDue := s.pending, heartbeatDue || s.progressDue || s.notice == nil
	s.pending, s.pendingBytes, s.progressDue = kv.Update{}, 0, false
	if !progressDue {
		if len(update.Watches)+len(update.CaughtUp)+len(update.Ended) == 0 {
			return nil, nil
		}
		return &update, nil
	}
	own := s.pool.clients[s.clientIndex]
	status := own.GetStatus()
	for library := range s.iterateLibraries {
		status.Serving = status.Serving && (library == own || library.GetStatus().Serving)
	}
	if notice := s.service.getNotice(&s.hello, status.Serving, status.Keyspace); s.notice == nil ||
		notice != *s.notice {
		s.notice, update.Notice = &notice, &notice
	}
	if site := s.service.getSite(); site != nil {
		update.Topology = s.hello.Topology.Advance(&site.Topology)
	}
	// The minimum revision bounds the cursor of a watch that starts at a future revision.
	update.Progress = own.GetFloor()
	for _, w := range s.watches {
		update.Progress = min(update.Progress, w.getCursor())
	}
	s.nextScanAt = time.Now().Add(min(time.Duration(len(s.watches))*scanIntervalPerWatch, maxScanInterval))
	return &update, nil
}

// Close implements kv.Session.
func (s *session) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.closed {
		s.service.counts.addSessions(&s.hello, -1)
		s.pool.users.Add(-1)
	}
	for _, w := range s.watches {
		s.removeWatch(w)
	}
	s.closed, s.pending = true, kv.Update{}
	s.buffer.Close()
	s.wakeReceiver()
}
