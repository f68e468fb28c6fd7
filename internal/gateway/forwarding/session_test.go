package forwarding

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// modelStore has one event at each revision, for the watch whose ID is eventOwners[revision].
type modelStore struct {
	random      *rand.Rand
	eventOwners []kv.WatchID
	// beforeReturn runs while an update is on its way to the session.
	beforeReturn func()
	// attached records each request that a side has received.
	attached []kv.WatchRequest
}

func (m *modelStore) Do(context.Context, *kv.Request) (*kv.Response, error) {
	return nil, kv.ErrUnavailable
}

func (m *modelStore) Open(kv.Hello) (kv.Session, error) {
	return &modelSide{
		store: m, isGateway: m.random.IntN(2) == 0, cursors: map[kv.WatchID]kv.Revision{},
		listed: map[kv.WatchID]bool{},
	}, nil
}

func (m *modelStore) getHead() kv.Revision { return kv.Revision(len(m.eventOwners) - 1) }

// modelSide advances each watch by a random amount. A gateway lists a watch in CaughtUp at once, and a node at the
// head.
type modelSide struct {
	store     *modelStore
	isGateway bool
	cursors   map[kv.WatchID]kv.Revision
	listed    map[kv.WatchID]bool
}

func (s *modelSide) Send(message *kv.SessionMessage) error {
	for _, request := range message.Attach {
		s.cursors[request.ID] = request.StartRevision - 1
	}
	s.store.attached = append(s.store.attached, message.Attach...)
	return nil
}

func (s *modelSide) Receive(context.Context) (*kv.Update, error) {
	head := s.store.getHead()
	update := &kv.Update{Progress: head}
	for _, id := range slices.Sorted(maps.Keys(s.cursors)) {
		for range min(int(head-s.cursors[id]), s.store.random.IntN(12)) {
			s.cursors[id]++
			if s.store.eventOwners[s.cursors[id]] == id {
				event := kv.Event{KV: kv.KeyValue{ModRevision: s.cursors[id]}}
				update.Watches = append(update.Watches, kv.WatchEvents{ID: id, Events: []kv.Event{event}})
			}
		}
		if !s.listed[id] && (s.isGateway || s.cursors[id] == head) {
			s.listed[id], update.CaughtUp = true, append(update.CaughtUp, id)
		}
		if s.listed[id] {
			update.Progress = min(update.Progress, s.cursors[id])
		}
	}
	s.store.beforeReturn()
	return update, nil
}

func (s *modelSide) Close() {}

// modelReceiver checks the promises of kv.Update.
type modelReceiver struct {
	t *testing.T
	// cursors holds the revision through which each watch has been delivered or promised.
	cursors map[kv.WatchID]kv.Revision
	listed  map[kv.WatchID]bool
}

func (r *modelReceiver) advanceCursor(store *modelStore, id kv.WatchID, revision kv.Revision) {
	for ; r.cursors[id] < revision; r.cursors[id]++ {
		if store.eventOwners[r.cursors[id]+1] == id {
			r.t.Fatalf("watch %d has passed its event at revision %d", id, r.cursors[id]+1)
		}
	}
}

func (r *modelReceiver) checkUpdate(store *modelStore, update *kv.Update) {
	for _, batch := range update.Watches {
		revision := batch.Events[0].KV.ModRevision
		if revision <= r.cursors[batch.ID] {
			r.t.Fatalf("watch %d delivered revision %d after %d", batch.ID, revision, r.cursors[batch.ID])
		}
		r.advanceCursor(store, batch.ID, revision-1)
		r.cursors[batch.ID] = revision
	}
	for _, id := range update.CaughtUp {
		if r.listed[id] {
			r.t.Fatalf("watch %d is listed in CaughtUp twice", id)
		}
		r.listed[id] = true
	}
	for id := range r.listed {
		r.advanceCursor(store, id, update.Progress)
	}
}

func TestSwitchLeavesNoGapRepeatOrFalseProgress(t *testing.T) {
	const watchCount = 6
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := &modelStore{random: random, eventOwners: []kv.WatchID{0, 0}}
		first, _ := store.Open(kv.Hello{})
		s := newSession(kv.Hello{}, first, false, func(*session) {})
		receiver := &modelReceiver{t: t, cursors: map[kv.WatchID]kv.Revision{}, listed: map[kv.WatchID]bool{}}
		store.beforeReturn = func() {
			if random.IntN(5) != 0 {
				return
			}
			store.attached = nil
			testsupport.RequireNoError(t, s.switchSide(store, s.hello, true))
			// An earlier start would be safe, but a compaction could end it.
			for _, request := range store.attached {
				if cursor := receiver.cursors[request.ID]; request.StartRevision <= cursor ||
					receiver.listed[request.ID] && !request.Resume {
					t.Fatalf("seed %d: a watch with cursor %d continues as %+v", seed, cursor, request)
				}
			}
		}
		for step := range 200 {
			if step < 100 {
				// The last watch stays idle.
				store.eventOwners = append(store.eventOwners, kv.WatchID(random.IntN(watchCount)))
			}
			if id := kv.WatchID(step/10 + 1); step%10 == 0 && id <= watchCount {
				start := 1 + kv.Revision(random.IntN(int(store.getHead())))
				receiver.cursors[id] = start - 1
				testsupport.RequireNoError(t,
					s.Send(&kv.SessionMessage{Attach: []kv.WatchRequest{{ID: id, StartRevision: start}}}))
			}
			update, err := s.Receive(t.Context())
			testsupport.RequireNoError(t, err)
			receiver.checkUpdate(store, update)
		}
		for id, cursor := range receiver.cursors {
			if cursor != store.getHead() {
				t.Fatalf("seed %d: watch %d ends at revision %d, expected %d", seed, id, cursor, store.getHead())
			}
		}
	}
}
