package history

import (
	"container/heap"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// The keyspaces of the tests.
const (
	dataKeyspace = iota
	leaseKeyspace
	lockKeyspace
)

var testOrigin = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func getTestTime(offset microseconds) time.Time {
	return testOrigin.Add(time.Duration(offset) * time.Microsecond)
}

type observerMode int

const (
	observerAlways observerMode = iota
	observerNever
	observerWithOutage
	observerOfLeases
	observerModeCount
)

// storeBug is a defect that the simulated store shows once, in the middle of the load.
type storeBug int

const (
	bugNone storeBug = iota
	bugLostWrite
	bugStaleRead
	bugDroppedEvent
	bugRepeatedEvent
	bugDoubleLock
	bugStalledWrite
	bugRepeatedPut
	bugEarlyExpiry
	bugImmortalLease
	bugCorruptRead
	bugCorruptEvent
)

type simulationConfig struct {
	seed                              uint64
	shardCount, clientCount, keyCount int
	operationCount                    int
	clockError                        microseconds
	observer                          observerMode
	bug                               storeBug
}

const (
	simulatedTTL      = 2 * second
	simulatedLoadTime = 20 * second
	maxNetworkDelay   = 10 * millisecond
)

// simulation runs concurrent clients against a simulatedStore in virtual time, with
// crashes, pauses, unknown outcomes and expiries, and records their history.
type simulation struct {
	simulationConfig
	random    *rand.Rand
	now       microseconds
	tasks     taskQueue
	store     simulatedStore
	writers   []*Writer
	clients   []*simulatedClient
	watches   map[Scope][]*simulatedWatch
	lastLease kv.LeaseID
	isBugDone bool
}

type simulatedClient struct {
	writer      *Writer
	id          ClientID
	lease       kv.LeaseID
	isCrashed   bool
	pausedUntil microseconds
}

type simulatedWatch struct {
	client  *simulatedClient
	id      WatchID
	isEnded bool
	queue   [][]Item
}

type task struct {
	time microseconds
	run  func()
}

type taskQueue []task

func (q taskQueue) Len() int           { return len(q) }
func (q taskQueue) Less(i, j int) bool { return q[i].time < q[j].time }
func (q taskQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *taskQueue) Push(next any)     { *q = append(*q, next.(task)) }
func (q *taskQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (s *simulation) scheduleTask(delay microseconds, run func()) {
	heap.Push(&s.tasks, task{s.now + delay, run})
}

// scheduleOnClient runs a task once c is not paused, and never if c has crashed.
func (s *simulation) scheduleOnClient(c *simulatedClient, delay microseconds, run func()) {
	s.scheduleTask(delay, func() {
		if s.now < c.pausedUntil {
			s.scheduleOnClient(c, c.pausedUntil-s.now, run)
		} else if !c.isCrashed {
			run()
		}
	})
}

func (s *simulation) runUntil(end microseconds) {
	for len(s.tasks) > 0 && s.tasks[0].time <= end {
		next := heap.Pop(&s.tasks).(task)
		s.now = next.time
		next.run()
	}
	s.now = end
}

func (s *simulation) drawDelay(limit microseconds) microseconds {
	return 1 + microseconds(s.random.Int64N(int64(limit)))
}

func (s *simulation) triggerBug(bug storeBug) bool {
	if s.bug != bug || s.isBugDone || s.now < simulatedLoadTime/2 {
		return false
	}
	s.isBugDone = true
	return true
}

// corruptItems changes one field of one put in items, if bug triggers.
func (s *simulation) corruptItems(bug storeBug, items []Item) []Item {
	index := slices.IndexFunc(items, func(item Item) bool { return item.Version != 0 && !item.Key.IsLock() })
	if index < 0 || !s.triggerBug(bug) {
		return items
	}
	switch item := &items[index]; s.seed % 6 {
	case 0:
		item.Key = NewKey(item.Key.GetKeyspace(), item.Key.GetIndex()+1)
	case 1:
		item.Value++
	case 2:
		item.CreateRevision--
	case 3:
		item.ModRevision--
	case 4:
		item.Version++
	case 5:
		item.Lease++
	}
	return items
}

// simulateHistory writes a history and returns its directory.
func simulateHistory(t testing.TB, config simulationConfig) string {
	directory := t.TempDir()
	prefixCount := uint64(config.keyCount/20 + 11)
	keyspaces := Keyspaces{{"data", prefixCount}, {"services", prefixCount}, {"locks", 2}}
	s := &simulation{
		simulationConfig: config, random: rand.New(rand.NewPCG(config.seed, 1)), watches: map[Scope][]*simulatedWatch{},
	}
	s.store = simulatedStore{keyspaces, 1, map[Scope]map[Key]Item{}, map[kv.LeaseID]*simulatedLease{}, s.publishEvents}
	for shard := range config.shardCount {
		skew := s.drawDelay(config.clockError+1) - 1
		writer, err := newWriter(directory, shard, func() time.Time { return getTestTime(s.now + skew) })
		if err != nil {
			t.Fatal(err)
		}
		s.writers = append(s.writers, writer)
	}
	s.startObserver()
	for range config.clientCount {
		s.clients = append(s.clients, s.startClient())
	}
	for i := range config.operationCount {
		s.runUntil(second + simulatedLoadTime*microseconds(i)/microseconds(config.operationCount))
		s.startOperation()
	}
	loadEnd := s.now
	s.runUntil(loadEnd + 3*simulatedTTL)
	s.finishRun()

	manifest := Manifest{
		Keyspaces: keyspaces, Sites: []Site{{}}, ShardCount: config.shardCount,
		ClockError: time.Duration(config.clockError) * time.Microsecond,
		LoadStart:  getTestTime(second), LoadEnd: getTestTime(loadEnd),
		Limits: Limits{
			MaxWriteLatencyMS: new(100.0), MaxReadLatencyMS: new(100.0), MaxStalenessMS: new(100.0),
			MaxLeaseExpiryDelayMS: new(500.0),
		},
	}
	saveHistory(t, directory, &manifest, s.writers...)
	if config.bug != bugNone && !s.isBugDone {
		t.Fatalf("bug %d was never triggered", config.bug)
	}
	return directory
}

func saveHistory(t testing.TB, directory string, manifest *Manifest, writers ...*Writer) {
	for _, writer := range writers {
		if err := writer.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if err := manifest.Save(directory); err != nil {
		t.Fatal(err)
	}
}

func (s *simulation) finishRun() {
	for _, watches := range s.watches {
		for _, w := range watches {
			if !w.isEnded && !w.client.isCrashed {
				s.deliverEvents(w)
				w.client.writer.EndWatch(w.id, WatchDrained, s.store.revision)
			}
		}
	}
	for _, cluster := range []kv.ClusterName{"source", "target"} {
		scan := s.writers[0].BeginScan(Scan{Cluster: cluster, Revision: s.store.revision, Final: true})
		for keyspace := range s.store.keyspaces {
			for page := range slices.Chunk(s.store.listItems(Scope{ScopeKeyspace, NewKey(keyspace, 0)}), 1000) {
				s.writers[0].RecordScanItems(scan, page)
			}
		}
		s.writers[0].EndScan(scan)
	}
	for _, c := range s.clients {
		c.writer.StopClient(c.id)
	}
}

func (s *simulation) startObserver() {
	observer := &simulatedClient{writer: s.writers[0], id: s.writers[0].StartClient(0, "")}
	for keyspace := range s.store.keyspaces {
		if s.observer == observerNever || s.observer == observerOfLeases && keyspace == dataKeyspace {
			continue
		}
		scope := Scope{ScopeKeyspace, NewKey(keyspace, 0)}
		w := s.openWatch(observer, scope)
		if s.observer == observerWithOutage {
			s.scheduleTask(5*second, func() {
				w.isEnded = true
				observer.writer.EndWatch(w.id, WatchCompacted, 0)
			})
			s.scheduleTask(9*second, func() { s.openWatch(observer, scope) })
		}
	}
}

func (s *simulation) openWatch(c *simulatedClient, scope Scope) *simulatedWatch {
	w := &simulatedWatch{client: c, id: c.writer.OpenWatch(c.id, scope, s.store.revision, false)}
	scope = s.store.keyspaces.normalizeScope(scope)
	s.watches[scope] = append(slices.DeleteFunc(s.watches[scope], func(old *simulatedWatch) bool {
		return old.client.isCrashed
	}), w)
	return w
}

func (s *simulation) publishEvents(events []Item) {
	var receivers []*simulatedWatch
	selected := map[*simulatedWatch][]Item{}
	for _, event := range events {
		for _, extent := range []ScopeType{ScopeKey, ScopePrefix, ScopeKeyspace} {
			for _, w := range s.watches[s.store.keyspaces.normalizeScope(Scope{extent, event.Key})] {
				if selected[w] == nil {
					receivers = append(receivers, w)
				}
				selected[w] = append(selected[w], event)
			}
		}
	}
	for _, w := range receivers {
		// The observer never crashes, so a bug in its watch is always visible.
		isObserver := w.client.writer == s.writers[0] && w.client.id == 1
		if isObserver && events[0].Version != 0 && s.triggerBug(bugDroppedEvent) {
			continue
		}
		w.queue = append(w.queue, selected[w])
		if isObserver && s.triggerBug(bugRepeatedEvent) {
			w.queue = append(w.queue, selected[w])
		}
		s.scheduleOnClient(w.client, s.drawDelay(maxNetworkDelay), func() { s.deliverEvents(w) })
	}
}

func (s *simulation) deliverEvents(w *simulatedWatch) {
	if len(w.queue) > 0 && !w.isEnded {
		w.client.writer.RecordEvents(w.id, s.corruptItems(bugCorruptEvent, slices.Concat(w.queue...)))
	}
	w.queue = nil
}
