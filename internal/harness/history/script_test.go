package history

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// script writes a small history by hand. Shard 0 has clients alice and bob, and shard 1 carol.
type script struct {
	t         *testing.T
	directory string
	now       microseconds
	manifest  Manifest
	writers   []*Writer
	// hasScan suppresses the default final scan, which holds expected at revision head.
	hasScan  bool
	expected map[Key]Item
	head     kv.Revision

	alice, bob, carol scriptClient
}

type scriptClient struct {
	*script
	writer *Writer
	id     ClientID
}

// The keys share prefix 0, and their byte order is keyA, keyB, keyC.
var (
	keyA, keyB, keyC = NewKey(dataKeyspace, 0), NewKey(dataKeyspace, 10), NewKey(dataKeyspace, 2)
	leaseKey         = NewKey(leaseKeyspace, 0)
	testLock         = NewLockKey(lockKeyspace, 0)
	dataPrefix       = Scope{ScopePrefix, keyA}
)

const (
	scriptTTL      = 10 * second
	scriptLoadTime = 100 * second
)

func newScript(t *testing.T) *script {
	s := &script{t: t, directory: t.TempDir(), expected: map[Key]Item{}, head: 1}
	s.manifest = Manifest{
		Keyspaces: Keyspaces{{"data", 2}, {"services", 1}, {"locks", 1}}, Sites: []Site{{}}, ShardCount: 2,
		LoadStart: getTestTime(0), LoadEnd: getTestTime(scriptLoadTime),
	}
	for shard := range s.manifest.ShardCount {
		writer, err := newWriter(s.directory, shard, func() time.Time { return getTestTime(s.now) })
		if err != nil {
			t.Fatal(err)
		}
		s.writers = append(s.writers, writer)
	}
	s.alice, s.bob, s.carol = s.startClient(0, 0, "group_1"), s.startClient(0, 0, "group_1"),
		s.startClient(1, 0, "group_2")
	return s
}

func (s *script) startClient(shard, site int, group string) scriptClient {
	return scriptClient{s, s.writers[shard], s.writers[shard].StartClient(site, group)}
}

func (s *script) addStep(action string, start, end microseconds) *Step {
	s.manifest.Steps = append(s.manifest.Steps, Step{Action: action, Start: getTestTime(start), End: getTestTime(end)})
	return &s.manifest.Steps[len(s.manifest.Steps)-1]
}

func (s *script) addFaultWindow(target string, start, end microseconds) {
	s.manifest.Events = append(s.manifest.Events, Event{
		Action: "kill", Target: target, Start: getTestTime(start), End: getTestTime(end), OpensFaultWindow: true,
	})
}

func (s *script) recordScan(scan Scan, items ...Item) {
	s.hasScan = true
	id := s.writers[0].BeginScan(scan)
	s.writers[0].RecordScanItems(id, items)
	s.writers[0].EndScan(id)
}

func (s *script) finishHistory() {
	if !s.hasScan {
		s.recordScan(Scan{Revision: s.head, Final: true}, slices.Collect(maps.Values(s.expected))...)
	}
	saveHistory(s.t, s.directory, &s.manifest, s.writers...)
}

// requireRules checks the history, and fails unless it violates exactly the given rules.
func (s *script) requireRules(rules ...Rule) *Result {
	s.t.Helper()
	s.finishHistory()
	result := checkHistory(s.t, s.directory)
	if actual := slices.Sorted(maps.Keys(result.ViolationCounts)); !slices.Equal(actual,
		slices.Sorted(slices.Values(rules))) {
		s.t.Fatalf("violated rules are %v; expected %v\n%s", actual, rules, formatResult(result))
	}
	isInvariant := func(rule Rule) bool { return ruleClasses[rule].invariant != 0 }
	if result.InvariantsPassed == slices.ContainsFunc(rules, isInvariant) || result.HasPassed() != (len(rules) == 0) {
		s.t.Fatalf("the verdict does not match the rules %v\n%s", rules, formatResult(result))
	}
	return result
}

// applyPut updates the expected state, and returns the event.
func (s *script) applyPut(key Key, revision kv.Revision, value OperationID, lease kv.LeaseID) Item {
	item := Item{key, value, revision, revision, 1, lease}
	if previous, exists := s.expected[key]; exists && !key.IsLock() {
		item.CreateRevision, item.Version = previous.CreateRevision, previous.Version+1
	}
	s.expected[key], s.head = item, max(s.head, revision)
	return item
}

func (s *script) applyDelete(key Key, revision kv.Revision) Item {
	delete(s.expected, key)
	s.head = max(s.head, revision)
	return Item{Key: key, ModRevision: revision}
}

func (c scriptClient) invokeCall(call Invocation) OperationID {
	c.now += millisecond
	call.Client = c.id
	return c.writer.Invoke(&call)
}

func (c scriptClient) runCall(call Invocation, latency microseconds, reply Reply) OperationID {
	id := c.invokeCall(call)
	c.now += latency
	c.writer.Return(id, &reply)
	return id
}

func (c scriptClient) putSlowly(key Key, revision kv.Revision, latency microseconds) Item {
	return c.applyPut(key, revision,
		c.runCall(Invocation{Type: Put, Keys: []Key{key}}, latency, Reply{Outcome: OutcomeOK, Revision: revision}), 0)
}

func (c scriptClient) putKey(key Key, revision kv.Revision) Item {
	return c.putSlowly(key, revision, millisecond)
}

func (c scriptClient) putWithLease(kind OperationType, key Key, lease kv.LeaseID, revision kv.Revision) Item {
	id := c.runCall(Invocation{Type: kind, Keys: []Key{key}, Lease: lease}, millisecond,
		Reply{Outcome: OutcomeOK, Revision: revision})
	return c.applyPut(key, revision, id, lease)
}

func (c scriptClient) getKey(key Key, revision kv.Revision, items ...Item) {
	c.runCall(Invocation{Type: Get, Scope: Scope{ScopeKey, key}}, millisecond,
		Reply{Outcome: OutcomeOK, Revision: revision, Items: items})
}

func (c scriptClient) readPrefix(limit int, hasMore bool, items ...Item) {
	c.runCall(Invocation{Type: Range, Scope: dataPrefix, Limit: limit}, millisecond,
		Reply{Outcome: OutcomeOK, Revision: c.head, Items: items, More: hasMore})
}

func (c scriptClient) grantLease(id kv.LeaseID) {
	c.runCall(Invocation{Type: Grant, TTL: time.Duration(scriptTTL) * time.Microsecond}, millisecond,
		Reply{Outcome: OutcomeOK, Lease: id})
}

func (c scriptClient) renewLease(id kv.LeaseID, missing ...kv.LeaseID) {
	c.runCall(Invocation{Type: Renew, Leases: []kv.LeaseID{id}}, millisecond,
		Reply{Outcome: OutcomeOK, MissingLeases: missing})
}

func (c scriptClient) applyFault(fault ClientFault, duration microseconds) {
	c.writer.BeginFault(c.id, fault)
	c.now += duration
	c.writer.EndFault(c.id, fault)
}

// watchScope records a watch that opens now, gets the deliveries and is drained.
func (c scriptClient) watchScope(scope Scope, after kv.Revision, deliveries ...[]Item) {
	id := c.writer.OpenWatch(c.id, scope, after, false)
	for _, events := range deliveries {
		c.writer.RecordEvents(id, events)
	}
	c.writer.EndWatch(id, WatchDrained, c.head)
}

// observeEvents records an observer of all keyspaces that saw exactly events after revision 1.
func (s *script) observeEvents(events ...Item) {
	observer := s.startClient(0, 0, "")
	for keyspace := range s.manifest.Keyspaces {
		selected := slices.DeleteFunc(slices.Clone(events), func(event Item) bool {
			return event.Key.GetKeyspace() != keyspace
		})
		observer.watchScope(Scope{ScopeKeyspace, NewKey(keyspace, 0)}, 1, selected)
	}
}

type scriptCase struct {
	name  string
	rules []Rule
	write func(s *script)
}

func runScriptCases(t *testing.T, cases []scriptCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			s := newScript(t)
			test.write(s)
			s.requireRules(test.rules...)
		})
	}
}
