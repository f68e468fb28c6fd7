package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/kv"
)

// Watches of the same keys share one library watch, so a node sends each event to a gateway once.
//
// Each watch begins with a feed of its own, which checks its start revision and catches up. The feeds of a topic
// deliver the same events, so once two have last delivered the same revision, either can serve the other's subscribers.
// A subscriber without room leaves its feed, and so delays no other. See journal/shared-watches.md.
//
// The lock order is feed.mutex, session.mutex, and then topicTable.mutex or the library's.

// cancelledContext turns a wait into a check.
var cancelledContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// topicKey holds all that determines the events of a watch, apart from its start revision.
type topicKey struct {
	key, end                            string
	withPrevious, skipPuts, skipDeletes bool
	maxRevisionBytes                    int64
}

type topic struct {
	key topicKey
	// feedCount is guarded by topicTable.mutex.
	feedCount int
	// leader is the feed that has delivered the highest revision, or one that has been closed since.
	leader atomic.Pointer[feed]
}

// topicTable holds the topics of one pool. The zero value is ready to use.
type topicTable struct {
	mutex  sync.Mutex
	topics map[topicKey]*topic
}

func (t *topicTable) addFeed(key topicKey) *topic {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.topics == nil {
		t.topics = map[topicKey]*topic{}
	}
	found := t.topics[key]
	if found == nil {
		found = &topic{key: key}
		t.topics[key] = found
	}
	found.feedCount++
	return found
}

func (t *topicTable) removeFeed(f *feed) {
	f.topic.leader.CompareAndSwap(f, nil)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	f.topic.feedCount--
	if f.topic.feedCount == 0 {
		delete(t.topics, f.topic.key)
	}
}

// feed is one library watch and its subscribers.
type feed struct {
	pool *pool
	// clientIndex selects the library client of source in pool.
	clientIndex int
	topic       *topic
	source      *client.Watch
	// references counts the subscriptions that have not ended. The last one closes source.
	references referenceCount
	// isDelivering is true while the cursor of source may be ahead of what a subscriber has got.
	isDelivering atomic.Bool
	// revision is that of the last event that every subscriber has got, or 0 if there is none or it may be uncertain.
	// It changes under mutex.
	revision atomic.Int64

	mutex sync.Mutex
	// subscriptions keeps those that have ended until the next delivery.
	subscriptions []*subscription
	// isCaughtUp is true once the first subscriber has been told so. Only then may it move to another feed.
	isCaughtUp bool
}

// subscription connects a watch to a feed.
type subscription struct {
	session *session
	watch   *sessionWatch
	// feed is guarded by session.mutex, and is nil once the subscription has ended.
	feed *feed
}

// openFeed returns the one subscription of a new feed. The caller holds s.mutex.
func (s *session) openFeed(w *sessionWatch, options client.WatchOptions) (*subscription, error) {
	f := &feed{pool: s.pool, clientIndex: s.clientIndex}
	first := &subscription{session: s, watch: w}
	f.subscriptions = []*subscription{first}
	f.references.Store(1)
	options.OnReady = func(*client.Watch) { f.deliverAll() }
	// OnReady may run before Watch returns. Nobody else holds this mutex yet, so the lock order does not apply.
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var err error
	// With a start revision, Watch does not block and does not use its context.
	f.source, err = s.pool.clients[f.clientIndex].Watch(context.Background(), w.request.Keys, options)
	if err != nil {
		return nil, err
	}
	f.topic = s.pool.topics.addFeed(topicKey{
		string(w.request.Keys.Key), string(w.request.Keys.End),
		options.WithPrevious, options.SkipPuts, options.SkipDeletes, options.MaxRevisionBytes,
	})
	first.setFeed(f)
	return first, nil
}

// setFeed releases the previous feed. The caller holds the session's mutex, and a reference to next unless that is nil.
func (s *subscription) setFeed(next *feed) {
	if previous := s.feed; previous != nil {
		s.session.feedCounts[previous.clientIndex]--
		previous.release()
	}
	s.feed = next
	if next != nil {
		s.session.feedCounts[next.clientIndex]++
	}
}

func (f *feed) release() {
	if f.references.Add(-1) == 0 {
		f.source.Close()
		f.pool.topics.removeFeed(f)
	}
}

// getCursor returns a revision through which each subscriber has got every event, or 0.
// The caller holds the mutex of one subscriber's session, so no delivery to it ends between the two reads.
func (f *feed) getCursor() kv.Revision {
	cursor := f.source.GetCursor()
	if f.isDelivering.Load() {
		return 0
	}
	return cursor
}

// deliverAll empties the library's buffer, in which events would count in no budget.
func (f *feed) deliverAll() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// The events that precede this answer are in the buffer by now.
	hasCaughtUp := !f.isCaughtUp && f.source.WaitCaughtUp(cancelledContext) == nil
	for hasMore := true; hasMore && len(f.subscriptions) > 0; {
		f.isDelivering.Store(true)
		hasMore = f.deliverBatch()
		f.isDelivering.Store(false)
	}
	if hasCaughtUp {
		f.isCaughtUp = true
		f.notifySubscribers((*session).reportCaughtUp)
	}
	if f.isCaughtUp {
		f.mergeIntoLeader()
	}
}

// notifySubscribers calls notify with the session's mutex for each subscription, and drops those that have ended.
func (f *feed) notifySubscribers(notify func(*session, *sessionWatch)) {
	f.subscriptions = slices.DeleteFunc(f.subscriptions, func(subscriber *subscription) (hasEnded bool) {
		s := subscriber.session
		defer s.wakeReceiver()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if subscriber.feed != nil {
			notify(s, subscriber.watch)
		}
		return subscriber.feed == nil
	})
}

// deliverBatch passes on the events or the end of source, and reports whether there was either.
func (f *feed) deliverBatch() bool {
	batch, err := f.source.PollBatch()
	if len(batch.Events) == 0 && err == nil {
		return false
	}
	size := 0
	for index := range batch.Events {
		size += batch.Events[index].GetSize()
	}
	f.revision.Store(0)
	if size > 0 && batch.GapEnd == 0 {
		f.revision.Store(int64(batch.Events[len(batch.Events)-1].KV.ModRevision))
	}
	if size > 0 && size < maxClonedBytes {
		batch.Events = cloneEvents(batch.Events, size)
	}
	f.notifySubscribers(func(s *session, w *sessionWatch) {
		if size > 0 {
			s.queueEvents(w, batch, size)
		} else {
			s.handleFeedError(w, f.source.GetCursor(), err)
		}
	})
	return true
}

// mergeIntoLeader moves f's subscribers to its topic's leader if both are at the same revision. It needs f.mutex.
func (f *feed) mergeIntoLeader() {
	revision := f.revision.Load()
	if revision == 0 || len(f.subscriptions) == 0 {
		return
	}
	leader := f.topic.leader.Load()
	if leader == nil || leader.revision.Load() < revision || leader.references.Load() == 0 {
		f.topic.leader.CompareAndSwap(leader, f)
		return
	}
	// A leader that is delivering is about to be ahead, and two feeds that waited for each other would deadlock.
	if leader == f || !leader.mutex.TryLock() {
		return
	}
	defer leader.mutex.Unlock()
	if leader.revision.Load() != revision || !leader.references.tryAcquire() {
		return
	}
	defer leader.release()
	for _, subscriber := range f.subscriptions {
		subscriber.session.mutex.Lock()
		if subscriber.feed != nil {
			leader.references.Add(1)
			subscriber.setFeed(leader)
			leader.subscriptions = append(leader.subscriptions, subscriber)
		}
		subscriber.session.mutex.Unlock()
	}
	f.subscriptions = nil
}
