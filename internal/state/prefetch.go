package state

import (
	"bytes"
	"iter"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

// prefetchSet lists what the next requests or changes will read. It ignores what exceeds its capacity.
type prefetchSet struct {
	keyCount, writerCount int
	keys                  [mvcc.PrefetchLength][]byte
	writers               [mvcc.PrefetchLength]kv.WriterID
}

func (s *prefetchSet) isFull() bool {
	return s.keyCount == len(s.keys) || s.writerCount == len(s.writers)
}

func (s *prefetchSet) addKey(key []byte) {
	if s.keyCount < len(s.keys) && (s.keyCount == 0 || !bytes.Equal(key, s.keys[s.keyCount-1])) {
		s.keys[s.keyCount] = key
		s.keyCount++
	}
}

func (s *prefetchSet) addWriter(writer kv.WriterID) {
	if writer != 0 {
		s.writers[s.writerCount] = writer
		s.writerCount++
	}
}

// addOp assumes that the compares of a transaction hold, and leaves out nested transactions.
func (s *prefetchSet) addOp(op *kv.Op) {
	switch {
	case op.Put != nil:
		s.addKey(op.Put.Key)
	case op.Range != nil:
		s.addKey(op.Range.Keys.Key)
	case op.Delete != nil:
		s.addKey(op.Delete.Keys.Key)
	case op.Txn != nil:
		if len(op.Txn.If) > 0 {
			s.addKey(op.Txn.If[0].Keys.Key)
		}
		for index := range min(len(op.Txn.Then), len(s.keys)) {
			if nested := &op.Txn.Then[index]; nested.Txn == nil {
				s.addOp(nested)
			}
		}
	}
}

func (s *prefetchSet) addRequest(request *kv.Request) {
	if request != nil {
		s.addOp(&request.Op)
		s.addWriter(request.ID.Writer)
	}
}

func (s *prefetchSet) addChange(change *replication.Change) {
	for index := range min(len(change.Events), len(s.keys)) {
		s.addKey(change.Events[index].KV.Key)
	}
	if change.Reply != nil {
		s.addWriter(change.Reply.ID.Writer)
	}
}

// VisitCommands yields the index of each of commands, once what it reads is in the cache.
func (m *Machine) VisitCommands(commands []Command) iter.Seq[int] {
	return func(yield func(int) bool) {
		var set prefetchSet
		set.visitItems(len(commands), func(index int) { set.addRequest(commands[index].Request) },
			func() { m.prefetchWrites(&set) }, yield)
	}
}

// VisitRequests yields the index of each of requests, once what it reads is in the cache.
func (v *View) VisitRequests(requests []*kv.Request) iter.Seq[int] {
	return func(yield func(int) bool) {
		var set prefetchSet
		set.visitItems(len(requests), func(index int) { set.addRequest(requests[index]) },
			func() { v.Keys.Prefetch(set.keys[:set.keyCount]) }, yield)
	}
}

func (m *Machine) visitWrites(requests []*kv.Request) iter.Seq[int] {
	return func(yield func(int) bool) {
		var set prefetchSet
		set.visitItems(len(requests), func(index int) { set.addRequest(requests[index]) },
			func() { m.prefetchWrites(&set) }, yield)
	}
}

func (m *Machine) visitChanges(changes []replication.Change) iter.Seq[int] {
	return func(yield func(int) bool) {
		var set prefetchSet
		set.visitItems(len(changes), func(index int) { set.addChange(&changes[index]) },
			func() { m.prefetchWrites(&set) }, yield)
	}
}

func (m *Machine) prefetchWrites(set *prefetchSet) {
	m.replies.Prefetch(set.writers[:set.writerCount])
	m.keys.PrefetchWrites(set.keys[:set.keyCount])
}

// visitItems yields each index below itemCount, after addItem has added that item to s and prefetch has run.
func (s *prefetchSet) visitItems(itemCount int, addItem func(index int), prefetch func(), yield func(int) bool) {
	for index, end := 0, 0; index < itemCount; index++ {
		if index == end {
			for s.keyCount, s.writerCount = 0, 0; end < itemCount && !s.isFull(); end++ {
				addItem(end)
			}
			prefetch()
		}
		if !yield(index) {
			return
		}
	}
}
