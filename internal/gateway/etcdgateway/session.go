package etcdgateway

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/state/watch"
	"github.com/zorvanne/cutover/kv"
)

// session implements kv.Session, budget.Session and etcdapi.WatchLimiter.
type session struct {
	*watch.Stream
	history                 *history
	ready                   wakeup.Signal
	isProgressDue, isClosed atomic.Bool
	// progressTimer and hasSentNotice belong to Receive.
	progressTimer *time.Timer
	hasSentNotice bool
}

func newSession(source *history) *session {
	s := &session{history: source}
	s.ready.Initialize()
	s.Stream, s.progressTimer = source.hub.NewStream(s.ready.Send), time.AfterFunc(0, s.requestProgress)
	return s
}

func (s *session) requestProgress() {
	s.isProgressDue.Store(true)
	s.ready.Send()
}

// Send implements kv.Session.
func (s *session) Send(message *kv.SessionMessage) error {
	s.Cancel(message.Cancel)
	if message.RequestProgress {
		defer s.requestProgress()
	}
	if slices.ContainsFunc(message.Attach, func(request kv.WatchRequest) bool { return request.WithPrevious }) {
		s.history.requirePrevious()
	}
	return s.Attach(message.Attach)
}

// Receive implements kv.Session.
func (s *session) Receive(ctx context.Context) (*kv.Update, error) {
	return wakeup.PollOrWait(ctx, &s.ready, s.pollUpdate)
}

// pollUpdate returns nil, nil if there is nothing to send.
func (s *session) pollUpdate() (*kv.Update, error) {
	if s.isClosed.Load() {
		return nil, kv.NewError(kv.CodeUnavailable, "the session is closed")
	}
	isProgressDue, update := s.isProgressDue.Swap(false), s.Poll()
	if !isProgressDue && len(update.Watches)+len(update.CaughtUp)+len(update.Ended) == 0 {
		return nil, nil
	}
	if !s.hasSentNotice {
		// The connection table reports an outage, to every stream of the gateway.
		update.Notice, s.hasSentNotice = &kv.Notice{Serving: true}, true
	}
	s.progressTimer.Reset(kv.ProgressInterval)
	return &update, nil
}

// Close implements kv.Session.
func (s *session) Close() {
	s.isClosed.Store(true)
	s.progressTimer.Stop()
	s.Stream.Close()
	s.ready.Send()
}
