package forwarding

import (
	"bytes"
	"context"
	"sync"

	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/wire/etcdconn"
	"github.com/zorvanne/cutover/kv"
)

var errSessionClosed = kv.NewError(kv.CodeUnavailable, "the session is closed")

// session is a kv.Session that can replace the one behind it. It records how far each watch has been delivered,
// discards what the old side has not delivered, and resumes each watch from there.
type session struct {
	// hello is that of side. After Open, only the goroutine of switchSide uses it.
	hello   kv.Hello
	caller  etcdconn.Caller
	onClose func(*session)

	mutex sync.Mutex
	side  kv.Session
	// isForwarded says which kind side is.
	isForwarded, isClosed bool
	account               *budget.Account
	report                *kv.Report
	watches               map[kv.WatchID]*trackedWatch
	// resuming holds the watches that an earlier side has listed in CaughtUp, and this one has not.
	resuming map[kv.WatchID]*trackedWatch
	// progress is the latest Progress of side, which came with update number progressIndex.
	progress                   kv.Revision
	progressIndex, updateCount uint64
}

type trackedWatch struct {
	// request continues the watch after its last event.
	request kv.WatchRequest
	// caughtUpIndex numbers the update of the current side that listed the watch in CaughtUp, or is 0.
	caughtUpIndex uint64
}

func newSession(hello kv.Hello, side kv.Session, isForwarded bool, onClose func(*session)) *session {
	return &session{
		hello: hello, side: side, isForwarded: isForwarded, onClose: onClose,
		caller:  etcdconn.Caller{Identity: hello.Identity, Address: hello.Address},
		watches: map[kv.WatchID]*trackedWatch{}, resuming: map[kv.WatchID]*trackedWatch{},
	}
}

// SetAccount implements budget.Session.
func (s *session) SetAccount(account *budget.Account) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.account = account
	s.applyAccount()
}

func (s *session) applyAccount() {
	if budgeted, isBudgeted := s.side.(budget.Session); isBudgeted && s.account != nil {
		budgeted.SetAccount(s.account)
	}
}

// CheckWatchLimits implements etcdapi.WatchLimiter.
func (s *session) CheckWatchLimits(keys kv.KeyRange) *kv.Error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if limiter, hasLimits := s.side.(interface{ CheckWatchLimits(kv.KeyRange) *kv.Error }); hasLimits {
		return limiter.CheckWatchLimits(keys)
	}
	return nil
}

// HandleTick implements muxserver.TickedSession, for a multiplexed session that returns to the node's store. It must
// not block, and the next tick repeats it.
func (s *session) HandleTick() {
	if !s.mutex.TryLock() {
		return
	}
	defer s.mutex.Unlock()
	if ticked, isTicked := s.side.(interface{ HandleTick() }); isTicked {
		ticked.HandleTick()
	}
}

// Send implements kv.Session.
func (s *session) Send(message *kv.SessionMessage) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range message.Cancel {
		s.removeWatch(id)
	}
	for _, request := range message.Attach {
		if s.watches[request.ID] == nil {
			request.Keys = kv.KeyRange{Key: bytes.Clone(request.Keys.Key), End: bytes.Clone(request.Keys.End)}
			s.watches[request.ID] = &trackedWatch{request: request}
		}
	}
	if message.Report != nil {
		s.report = new(*message.Report)
	}
	return s.side.Send(message)
}

func (s *session) removeWatch(id kv.WatchID) {
	delete(s.watches, id)
	delete(s.resuming, id)
}

// Receive implements kv.Session.
func (s *session) Receive(ctx context.Context) (*kv.Update, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !s.isClosed {
		side := s.side
		s.mutex.Unlock()
		update, err := side.Receive(ctx)
		s.mutex.Lock()
		switch {
		case side != s.side:
		case err != nil:
			return nil, err
		default:
			s.recordUpdate(update)
			return update, nil
		}
	}
	return nil, errSessionClosed
}

// recordUpdate also edits update, so that it continues those of earlier sides.
func (s *session) recordUpdate(update *kv.Update) {
	s.updateCount++
	for _, batch := range update.Watches {
		if w := s.watches[batch.ID]; w != nil && len(batch.Events) > 0 {
			w.request.StartRevision = batch.Events[len(batch.Events)-1].KV.ModRevision + 1
			w.request.Resume, w.request.GapEnd = true, batch.GapEnd
		}
	}
	var firstCaughtUp []kv.WatchID
	for _, id := range update.CaughtUp {
		if w := s.watches[id]; w != nil {
			w.caughtUpIndex, w.request.Resume = s.updateCount, true
		}
		if s.resuming[id] == nil {
			firstCaughtUp = append(firstCaughtUp, id)
		}
		delete(s.resuming, id)
	}
	update.CaughtUp = firstCaughtUp
	for _, end := range update.Ended {
		s.removeWatch(end.ID)
	}
	if update.Progress == 0 {
		return
	}
	if update.Progress < s.progress {
		s.advanceCursors()
	}
	s.progress, s.progressIndex = update.Progress, s.updateCount
	// The receiver applies Progress to the resuming watches too.
	for _, w := range s.resuming {
		if cursor := w.request.StartRevision - 1; cursor < update.Progress {
			update.Progress, update.Sequence = cursor, 0
		}
	}
}

// advanceCursors applies progress to the watches that had caught up when it came.
func (s *session) advanceCursors() {
	for _, w := range s.watches {
		if w.caughtUpIndex != 0 && w.caughtUpIndex <= s.progressIndex {
			w.request.StartRevision = max(w.request.StartRevision, s.progress+1)
		}
	}
}

// getState returns the current side's kind and the number of watches.
func (s *session) getState() (isForwarded bool, watchCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isForwarded, len(s.watches)
}

// switchSide continues the session on service. If that refuses a session, it stays where it is.
func (s *session) switchSide(service kv.Service, hello kv.Hello, isForwarded bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil
	}
	next, err := service.Open(hello)
	if err != nil {
		return err
	}
	s.side.Close()
	s.advanceCursors()
	s.side, s.hello, s.isForwarded, s.progress = next, hello, isForwarded, 0
	s.applyAccount()
	// The old side may owe the answer to a request for progress.
	message := kv.SessionMessage{Report: s.report, RequestProgress: true}
	for id, w := range s.watches {
		if w.caughtUpIndex != 0 {
			s.resuming[id], w.caughtUpIndex = w, 0
		}
		message.Attach = append(message.Attach, w.request)
	}
	if err := next.Send(&message); err != nil {
		next.Close() // Receive then ends the stream, whose watches would otherwise be unresponsive.
		return err
	}
	return nil
}

// Close implements kv.Session.
func (s *session) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.side.Close()
	s.mutex.Unlock()
	s.onClose(s)
}
