package client

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/flow/route"
	"github.com/zorvanne/cutover/kv"
)

// modelWatch is a watch as a node sees it.
type modelWatch struct {
	id       kv.WatchID
	key      byte
	next     kv.Revision
	caughtUp bool
}

// modelSession is a node that lags by a random amount, behind FIFO links with random delay.
type modelSession struct {
	*session
	revision kv.Revision
	watches  []*modelWatch
	updates  []*kv.Update
}

func (m *modelSession) receiveMessage() {
	message := m.takeMessage()
	if message == nil {
		return
	}
	m.watches = slices.DeleteFunc(m.watches, func(w *modelWatch) bool { return slices.Contains(message.Cancel, w.id) })
	for _, request := range message.Attach {
		m.watches = append(m.watches,
			&modelWatch{id: request.ID, key: request.Keys.Key[0], next: request.StartRevision})
	}
}

// sendUpdate sends each watch a random number of whole revisions, and the highest legal progress or 0.
func (m *modelSession) sendUpdate(random *rand.Rand, history [][]kv.Event, isComplete bool) {
	head := kv.Revision(len(history) - 1)
	m.revision = min(m.revision+kv.Revision(random.IntN(6)), head)
	if isComplete {
		m.revision = head
	}
	update := &kv.Update{Progress: m.revision}
	for _, w := range m.watches {
		batch := kv.WatchEvents{ID: w.id}
		for ; w.next <= m.revision && (isComplete || random.IntN(5) > 0); w.next++ {
			batch.Events = append(batch.Events, selectEvents(history[w.next:w.next+1], w.key)...)
		}
		if len(batch.Events) > 0 {
			update.Watches = append(update.Watches, batch)
		}
		if !w.caughtUp && w.next == m.revision+1 {
			w.caughtUp = true
			update.CaughtUp = append(update.CaughtUp, w.id)
		}
		if w.caughtUp {
			update.Progress = min(update.Progress, w.next-1)
		}
	}
	if !isComplete && random.IntN(4) == 0 {
		update.Progress = 0
	}
	m.updates = append(m.updates, update)
}

func selectEvents(history [][]kv.Event, key byte) []kv.Event {
	return slices.DeleteFunc(slices.Concat(history...), func(event kv.Event) bool { return event.KV.Key[0] != key })
}

func TestCursorDeliversExactlyOnceAcrossSessions(t *testing.T) {
	for seed := range uint64(400) {
		checkCursorHistory(t, seed)
	}
}

func checkCursorHistory(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	c := &Client{router: route.New(nil, 0), watches: map[*Watch]struct{}{}}
	history := make([][]kv.Event, 2)
	var sessions []*modelSession
	var watches []*Watch
	delivered := map[*Watch][]kv.Event{}

	addSession := func() {
		// With sending set, the outbox is left for the model to read.
		s := &session{sending: true, attachments: map[kv.WatchID]*attachment{}}
		c.sessions, sessions = append(c.sessions, s), append(sessions, &modelSession{session: s, revision: 1})
		c.attachWatches()
	}
	applyUpdate := func(m *modelSession) {
		if _, err := c.applyUpdate(m.session, m.updates[0], nil); err != nil {
			t.Fatal(err)
		}
		m.updates = m.updates[1:]
	}
	consumeEvents := func(w *Watch) {
		events, err := w.Poll()
		if err != nil {
			t.Fatal(err)
		}
		delivered[w] = append(delivered[w], events...)
		start, cursor := w.options.StartRevision, w.GetCursor()
		var expected []kv.Event
		if cursor >= start {
			expected = selectEvents(history[start:cursor+1], w.keys.Key[0])
		}
		if !slices.EqualFunc(delivered[w], expected, func(a, b kv.Event) bool { return a.KV.Version == b.KV.Version }) {
			t.Fatalf("seed %d: watch from %d has cursor %d and delivered %v, expected %v", seed, start, cursor,
				delivered[w], expected)
		}
	}

	addSession()
	for eventCount, step := int64(0), 0; step < 400; step++ {
		m := sessions[random.IntN(len(sessions))]
		switch choice := random.IntN(40); {
		case choice < 8:
			var events []kv.Event
			for range 1 + random.IntN(3) {
				eventCount++
				events = append(events, kv.Event{
					KV: kv.KeyValue{
						Key: []byte{'a' + byte(random.IntN(4))}, ModRevision: kv.Revision(len(history)),
						Version: eventCount,
					},
				})
			}
			history = append(history, events)
		case choice < 14:
			m.receiveMessage()
		case choice < 22:
			m.sendUpdate(random, history, false)
		case choice < 32 && len(m.updates) > 0:
			applyUpdate(m)
		case choice < 36 && len(watches) > 0:
			consumeEvents(watches[random.IntN(len(watches))])
		case choice == 36 && len(sessions) < 2:
			addSession()
		case choice == 37:
			c.sessions = slices.DeleteFunc(c.sessions, func(s *session) bool { return s == m.session })
			c.detachWatches(m.session)
			sessions = slices.DeleteFunc(sessions, func(other *modelSession) bool { return other == m })
			if len(sessions) == 0 {
				addSession()
			}
		case choice == 38 && len(watches) < 6:
			options := WatchOptions{
				StartRevision: kv.Revision(1 + random.IntN(len(history)+3)), BufferBytes: 1 + random.IntN(1000),
			}
			w, err := c.Watch(t.Context(), kv.KeyRange{Key: []byte{'a' + byte(random.IntN(4))}}, options)
			if err != nil {
				t.Fatal(err)
			}
			watches = append(watches, w)
		}
	}

	for range 3 {
		for _, m := range sessions {
			m.receiveMessage()
			m.sendUpdate(random, history, true)
			for len(m.updates) > 0 {
				applyUpdate(m)
				for _, w := range watches {
					consumeEvents(w)
				}
			}
		}
	}
	for _, w := range watches {
		if head := kv.Revision(len(history) - 1); w.GetCursor() < head {
			t.Fatalf("seed %d: final cursor is %d, expected %d", seed, w.GetCursor(), head)
		}
	}
	for _, m := range sessions {
		if m.laggingCount != 0 {
			t.Fatalf("seed %d: laggingCount is %d after every watch caught up", seed, m.laggingCount)
		}
	}
}

func TestCompactionOnOneSessionDoesNotEndAWatchThatAnotherCarries(t *testing.T) {
	c := &Client{router: route.New(nil, 0), watches: map[*Watch]struct{}{}}
	for range 2 {
		c.sessions = append(c.sessions, &session{sending: true, attachments: map[kv.WatchID]*attachment{}})
	}
	active, candidate := c.sessions[0], c.sessions[1]
	w, _ := c.Watch(t.Context(), kv.SingleKey("a"), WatchOptions{StartRevision: 5})
	endWatch := func(s *session) kv.WatchRequest {
		request := s.takeMessage().Attach[0]
		_, _ = c.applyUpdate(s, &kv.Update{
			Ended: []kv.WatchEnd{{ID: request.ID, Error: *kv.NewCompactedError(5, 8)}}, Progress: 50,
		}, nil)
		return request
	}
	endWatch(candidate)
	_, _ = c.applyUpdate(active, &kv.Update{CaughtUp: []kv.WatchID{active.takeMessage().Attach[0].ID}, Progress: 9},
		nil)
	if _, err := w.Poll(); err != nil {
		t.Fatalf("Poll returned %v while the active session carried the watch", err)
	}
	c.detachWatches(active)
	if request := endWatch(candidate); request.StartRevision != 10 || !request.Resume {
		t.Errorf("second attach is %+v, expected a resumption from revision 10", request)
	}
	if _, err := w.Poll(); kv.ConvertError(err) == nil || kv.ConvertError(err).CompactRevision != 8 {
		t.Errorf("Poll returned %v, expected a compacted error", err)
	}
}

func TestEarlierProgressDoesNotApplyToAWatchThatCatchesUpAtALowerRevision(t *testing.T) {
	s := &session{sending: true, attachments: map[kv.WatchID]*attachment{}}
	c := &Client{router: route.New(nil, 0), watches: map[*Watch]struct{}{}, sessions: []*session{s}}
	first, _ := c.Watch(t.Context(), kv.SingleKey("a"), WatchOptions{StartRevision: 5})
	second, _ := c.Watch(t.Context(), kv.SingleKey("b"), WatchOptions{StartRevision: 5})
	_, _ = c.applyUpdate(s, &kv.Update{CaughtUp: []kv.WatchID{1}, Progress: 50}, nil)
	// The node has restored an older store.
	_, _ = c.applyUpdate(s, &kv.Update{CaughtUp: []kv.WatchID{2}}, nil)
	if first.GetCursor() != 50 || second.GetCursor() != 4 {
		t.Errorf("cursors are %d and %d, expected 50 and 4", first.GetCursor(), second.GetCursor())
	}
}

func TestOutboxSplitsLargeAttachesAndOmitsCancelledWatches(t *testing.T) {
	const watchCount = 50_000
	s := &session{sending: true, attachments: map[kv.WatchID]*attachment{}}
	c := &Client{router: route.New(nil, 0), watches: map[*Watch]struct{}{}, sessions: []*session{s}}
	for i := range watchCount {
		if w, _ := c.Watch(t.Context(), kv.Prefix("/a/long/enough/prefix/"), WatchOptions{StartRevision: 1}); i%2 == 0 {
			w.Close()
		}
	}
	messageCount, attached := 0, map[kv.WatchID]bool{}
	for message := s.takeMessage(); message != nil; message = s.takeMessage() {
		messageCount++
		for _, request := range message.Attach {
			if attached[request.ID] || request.ID%2 == 1 {
				t.Fatalf("watch %d was sent twice or after its cancellation", request.ID)
			}
			attached[request.ID] = true
		}
	}
	if messageCount != 2 || len(attached) != watchCount/2 {
		t.Errorf("%d messages attached %d watches, expected 2 and %d", messageCount, len(attached), watchCount/2)
	}
}
