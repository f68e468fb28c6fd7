package watch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

const testKeyCount = 40

func formatKey(index int) []byte { return fmt.Appendf(nil, "key/%03d", index) }

func pickRevision(random *rand.Rand, low, high kv.Revision) kv.Revision {
	return low + kv.Revision(random.Int64N(int64(high-low+1)))
}

func makeRange(random *rand.Rand) kv.KeyRange {
	start := random.IntN(testKeyCount)
	ends := [][]byte{
		nil, nil, {0}, formatKey(start + 1 + random.IntN(3)), formatKey(start + 1 + random.IntN(testKeyCount)),
	}
	return kv.KeyRange{Key: formatKey(start), End: ends[random.IntN(len(ends))]}
}

// history is the model: the events of each revision, with Previous, indexed by revision.
// A revision inside a gap is nil, and the end of a gap is empty.
type history [][]kv.Event

func makeHistory(t testing.TB, random *rand.Rand, revisionCount int) history {
	store, events := mvcc.New(), make(history, 2)
	previous := map[string]*kv.KeyValue{}
	for len(events) < revisionCount {
		for random.IntN(25) == 0 {
			events = append(append(events, make(history, random.IntN(8))...), []kv.Event{})
			store.Bump(events.getLastRevision(), 0)
		}
		txn := &kv.TxnRequest{}
		for range 1 + random.IntN(3) {
			op := kv.Op{
				Put: &kv.PutRequest{
					Key: formatKey(random.IntN(1 + random.IntN(testKeyCount))), Value: make([]byte, 1+random.IntN(200)),
				},
			}
			if random.IntN(8) == 0 {
				op = kv.Op{Delete: &kv.DeleteRequest{Keys: makeRange(random)}}
			}
			txn.Then = append(txn.Then, op)
		}
		written := executeOp(t, store, kv.Op{Txn: txn})
		for i := range written {
			if event := &written[i]; event.KV.CreateRevision != event.KV.ModRevision {
				event.Previous = previous[string(event.KV.Key)]
			}
		}
		for _, event := range written {
			delete(previous, string(event.KV.Key))
			if event.Type == kv.EventPut {
				previous[string(event.KV.Key)] = &event.KV
			}
		}
		if len(written) > 0 {
			events = append(events, written)
		}
	}
	return events
}

func (h history) getLastRevision() kv.Revision { return kv.Revision(len(h) - 1) }

// skipGap returns the end of the gap that revision is inside, or else revision.
func (h history) skipGap(revision kv.Revision) kv.Revision {
	for revision > 1 && revision < h.getLastRevision() && h[revision] == nil {
		revision++
	}
	return revision
}

// isLostStart reports whether a watch that starts at start continues a history that was lost.
func (h history) isLostStart(start kv.Revision) bool { return h.skipGap(start-1) > start }

// applyNext applies the revision or the revision bump that follows the revision of store.
func (h history) applyNext(store *mvcc.Store) {
	if next := h.skipGap(store.GetRevision() + 1); len(h[next]) == 0 {
		store.Bump(next, 0)
	} else {
		store.Apply(h[next])
	}
}

func (h history) listEvents(request kv.WatchRequest, after, through kv.Revision) []kv.Event {
	var events []kv.Event
	for revision := after + 1; revision <= through; revision++ {
		for _, event := range h[revision] {
			if !request.WithPrevious {
				event.Previous = nil
			}
			if request.Keys.Contains(event.KV.Key) && ![]bool{request.SkipPuts, request.SkipDeletes}[event.Type] {
				events = append(events, event)
			}
		}
	}
	return events
}

// makeStore returns a store that holds the revisions in (lower bound, head].
func (h history) makeStore(lowerBound, head kv.Revision) *mvcc.Store {
	store := mvcc.New()
	for store.GetRevision() < head {
		h.applyNext(store)
	}
	store.Trim(lowerBound)
	return store
}

type clientWatch struct {
	request  kv.WatchRequest
	cursor   kv.Revision
	caughtUp bool
}

// client checks each Update of one stream against the history.
type client struct {
	t       *testing.T
	history history
	ready   chan struct{}
	stream  *Stream
	watches map[kv.WatchID]*clientWatch
	lastID  kv.WatchID
	// progress is the highest Progress received.
	progress kv.Revision
}

func newClient(t *testing.T, hub *Hub, events history) *client {
	ready := make(chan struct{}, 1)
	return &client{t: t, history: events, ready: ready, stream: hub.NewStream(func() {
		wakeup.SendSignal(ready)
	}), watches: map[kv.WatchID]*clientWatch{}}
}

func (c *client) attach(random *rand.Rand, start kv.Revision) {
	c.lastID++
	request := kv.WatchRequest{
		ID: c.lastID, Keys: makeRange(random), StartRevision: start, Resume: random.IntN(2) == 0,
		WithPrevious: random.IntN(2) == 0, SkipPuts: random.IntN(6) == 0, SkipDeletes: random.IntN(6) == 0,
	}
	c.watches[request.ID] = &clientWatch{request: request, cursor: start - 1}
	if err := c.stream.Attach([]kv.WatchRequest{request}); err != nil {
		c.t.Error(err)
	}
}

func (c *client) cancelRandomWatch(random *rand.Rand) {
	id := kv.WatchID(random.IntN(int(c.lastID) + 1))
	c.stream.Cancel([]kv.WatchID{id})
	delete(c.watches, id)
}

// advanceCursor checks that events are all of w's events up to through.
func (c *client) advanceCursor(w *clientWatch, through kv.Revision, events []kv.Event) {
	if len(events) > 0 && c.history.isLostStart(w.request.StartRevision) {
		c.t.Errorf("watch %+v starts inside a gap, but has events", w.request)
	}
	if expected := c.history.listEvents(w.request, w.cursor, through); !reflect.DeepEqual(events, expected) {
		c.t.Errorf("watch %+v, revisions (%d, %d]: got %d events, expected %d", w.request, w.cursor, through,
			len(events), len(expected))
	}
	w.cursor = max(w.cursor, through)
}

// check consumes update. visible, lower bound and compaction are the highest values so far.
func (c *client) check(update kv.Update, visible, lowerBound, compaction kv.Revision) {
	// A watch that ended before it was cancelled still has its last Update.
	for _, end := range update.Ended {
		if c.watches[end.ID] == nil {
			update.Watches = slices.DeleteFunc(update.Watches, func(delivery kv.WatchEvents) bool {
				return delivery.ID == end.ID
			})
			update.CaughtUp = slices.DeleteFunc(update.CaughtUp, func(id kv.WatchID) bool { return id == end.ID })
		}
	}
	update.Ended = slices.DeleteFunc(update.Ended, func(end kv.WatchEnd) bool { return c.watches[end.ID] == nil })
	newest := update.Progress
	for _, delivery := range update.Watches {
		last := delivery.Events[len(delivery.Events)-1].KV.ModRevision
		c.advanceCursor(c.watches[delivery.ID], last, delivery.Events)
		newest = max(newest, last)
	}
	if newest > visible {
		c.t.Errorf("update has revision %d, after the visible revision %d", newest, visible)
	}
	for _, id := range update.CaughtUp {
		w := c.watches[id]
		if w.caughtUp || w.request.StartRevision-1 > visible {
			c.t.Errorf("watch %+v is in CaughtUp twice, or ahead of revision %d", w.request, visible)
		}
		if c.history.isLostStart(w.request.StartRevision) {
			c.t.Errorf("watch %+v starts inside a gap, but has caught up", w.request)
		}
		w.caughtUp = true
	}
	for _, end := range update.Ended {
		w := c.watches[end.ID]
		justified := w.cursor < lowerBound || (!w.request.Resume && w.request.StartRevision < compaction)
		justified = justified || c.history.isLostStart(w.request.StartRevision)
		if oldest := end.Error.CompactRevision; c.history.isLostStart(oldest) {
			c.t.Errorf("watch %+v ended with CompactRevision %d, which is inside a gap", w.request, oldest)
		}
		if !justified || end.Error.Code != kv.CodeCompacted || end.Error.CompactRevision <= w.cursor+1 {
			c.t.Errorf("watch %+v at cursor %d, lower bound %d: ended with %+v", w.request, w.cursor, lowerBound,
				end.Error)
		}
		delete(c.watches, end.ID)
	}
	for _, w := range c.watches {
		if w.caughtUp {
			c.advanceCursor(w, update.Progress, nil)
		}
	}
	c.progress = max(c.progress, update.Progress)
}

func (c *client) isComplete() bool {
	for _, w := range c.watches {
		if !w.caughtUp || w.cursor != c.history.getLastRevision() {
			return false
		}
	}
	return true
}

// simulation interleaves the hub's steps on one goroutine, with other steps during a scan.
type simulation struct {
	random  *rand.Rand
	history history
	store   *mvcc.Store
	hub     *Hub
	worker  catchUpWorker
	clients []*client
	// These are the highest values so far, across stores.
	visible, lowerBound, compaction kv.Revision
}

func (s *simulation) advance(visible kv.Revision) {
	s.hub.Advance(visible, s.compaction)
	s.visible = max(s.visible, visible)
}

func (s *simulation) poll(c *client) { c.check(c.stream.Poll(), s.visible, s.lowerBound, s.compaction) }

func (s *simulation) runStep() {
	head, c := s.store.GetRevision(), s.clients[s.random.IntN(1+s.random.IntN(len(s.clients)))]
	switch choice := s.random.IntN(200); {
	case choice < 60 && head < s.history.getLastRevision():
		s.history.applyNext(s.store)
	case choice < 80:
		s.advance(s.history.skipGap(pickRevision(s.random, max(1, head-5), head)))
	case choice < 100:
		s.hub.dispatchBatch()
	case choice < 120:
		s.worker.runSlice()
	case choice < 150:
		s.runInterleavedScan()
	case choice < 175:
		s.poll(c)
	case choice < 190:
		c.attach(s.random, min(s.history.getLastRevision(), pickRevision(s.random, max(1, head-60), head+10)))
	case choice < 196:
		c.cancelRandomWatch(s.random)
	case choice < 199:
		s.compaction = max(s.compaction, s.history.skipGap(s.visible-kv.Revision(s.random.IntN(80))))
		s.store.Trim(s.compaction - 1 - kv.Revision(s.random.IntN(20)))
		s.lowerBound = max(s.lowerBound, s.store.GetHistoryLowerBound())
	default:
		head = min(s.history.getLastRevision(), pickRevision(s.random, max(1, head-20), head+20))
		s.store = s.history.makeStore(head-kv.Revision(s.random.IntN(100)), head)
		s.lowerBound = max(s.lowerBound, s.store.GetHistoryLowerBound())
		s.hub.ReplaceStore(s.store)
	}
}

func (s *simulation) runInterleavedScan() {
	stream, kind := s.hub.catchUpQueue.pop(smallScan)
	if stream == nil {
		return
	}
	if next, found := stream.beginScan(kind); found {
		for range s.random.IntN(6) {
			s.runStep()
		}
		s.worker.runScan(next)
	}
	stream.endSlice(kind)
}

func TestHubMatchesModel(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			s := &simulation{random: random, history: makeHistory(t, random, 400), store: mvcc.New()}
			s.hub = NewHub(s.store)
			s.hub.maxQueueBytes, s.worker.hub = []int{1, 2000, 20_000, 1 << 20}[seed%4], s.hub
			for range 4 {
				s.clients = append(s.clients, newClient(t, s.hub, s.history))
			}
			for s.store.GetRevision() < s.history.getLastRevision() && !t.Failed() {
				s.runStep()
			}
			s.advance(s.store.GetRevision())
			// From here on a client polls only when signalled, so a lost signal leaves it incomplete.
			for _, c := range s.clients {
				for runUntilIdle(s.hub); len(c.ready) > 0; runUntilIdle(s.hub) {
					<-c.ready
					s.poll(c)
				}
				update := c.stream.Poll()
				requireEqual(t, "update without a signal", update, kv.Update{Progress: s.visible})
				c.check(update, s.visible, s.lowerBound, s.compaction)
				requireEqual(t, "all watches complete", c.isComplete(), true)
				requireEqual(t, "watch count", c.stream.GetWatchCount(), len(c.watches))
				c.stream.Close()
			}
			requireEqual(t, "hub is empty", s.hub.index.isEmpty() && s.hub.waiting.Len() == 0 &&
				len(s.hub.streams) == 0, true)
		})
	}
}

func startHub(t testing.TB, hub *Hub) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { hub.Run(ctx) })
	t.Cleanup(func() { cancel(); group.Wait() })
}

// Nothing is trimmed, so every watch must receive every event.
func TestConcurrentClientsReceiveEveryEvent(t *testing.T) {
	events := makeHistory(t, rand.New(rand.NewPCG(1, 0)), 1500)
	last, store := events.getLastRevision(), mvcc.New()
	hub := NewHub(store)
	hub.maxQueueBytes = 20_000
	startHub(t, hub)
	// The pool holds one addition at a time, so the streams that use it wait for each other.
	shared := budget.New(budget.Limits{budget.Updates: 24})
	var group sync.WaitGroup
	for seed := range uint64(9) {
		group.Go(func() {
			random, c := rand.New(rand.NewPCG(seed, 1)), newClient(t, hub, events)
			if seed >= 6 {
				c.stream.SetAccount(shared.OpenAccount(func() {}))
			}
			deadline := time.Now().Add(time.Minute)
			for (c.lastID < 20 || !c.isComplete()) && !t.Failed() {
				if c.lastID < 20 && c.progress >= kv.Revision(c.lastID)*50 {
					c.attach(random, pickRevision(random, 1, min(last, c.progress+100)))
					c.cancelRandomWatch(random)
				}
				select {
				case <-c.ready:
				case <-time.After(time.Millisecond):
				}
				c.check(c.stream.Poll(), last, 0, 0)
				if time.Now().After(deadline) {
					t.Errorf("client %d is still at revision %d of %d", seed, c.progress, last)
				}
			}
			c.stream.Close()
		})
	}
	for batchIndex := 1; store.GetRevision() < last; batchIndex++ {
		for end := min(last, store.GetRevision()+5); store.GetRevision() < end; {
			events.applyNext(store)
		}
		if head := store.GetRevision(); batchIndex%80 == 0 {
			store = events.makeStore(1, head-20)
			hub.ReplaceStore(store)
			for store.GetRevision() < head {
				hub.Advance(store.GetRevision(), 0)
				events.applyNext(store)
			}
		}
		hub.Advance(store.GetRevision(), 0)
		time.Sleep(100 * time.Microsecond)
	}
	group.Wait()
	requireEqual(t, "usage", shared.GetUsage().Used, budget.Limits{})
}
