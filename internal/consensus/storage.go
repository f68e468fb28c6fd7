package consensus

import (
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// entryOverheadBytes is the memory of an entry besides its data.
const entryOverheadBytes = 160

// entryID names a log entry. The zero value precedes every entry.
type entryID struct {
	Term  uint64 `field:"1"`
	Index uint64 `field:"2"`
}

// isBefore reports whether a log that ends at id is less current than one that ends at other.
func (id entryID) isBefore(other entryID) bool {
	return id.Term < other.Term || id.Term == other.Term && id.Index < other.Index
}

func getLaterEntry(a, b entryID) entryID {
	if a.isBefore(b) {
		return b
	}
	return a
}

func getEntryID(entry *raftpb.Entry) entryID {
	return entryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

func getEntrySize(entry *raftpb.Entry) int { return len(entry.GetData()) + entryOverheadBytes }

func getSnapshotID(snapshot *raftpb.Snapshot) entryID {
	return entryID{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex()}
}

func newSnapshot(id entryID) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{Term: &id.Term, Index: &id.Index, ConfState: new(raftpb.ConfState)},
	}
}

// logStorage is the log in memory, which may be ahead of the disk, and the position
// that is durable. It implements raft.Storage.
//
// Invariant: FirstIndex-1 <= the checkpoint's index <= LastIndex, except while
// the appender installs a snapshot.
type logStorage struct {
	*raft.MemoryStorage
	getCheckpointID func() entryID

	mutex sync.Mutex
	term  uint64
	vote  uint64
	last  entryID
	// accepted is report.Accepted.
	accepted []entryID
}

func newLogStorage(getCheckpointID func() entryID) *logStorage {
	return &logStorage{MemoryStorage: raft.NewMemoryStorage(), getCheckpointID: getCheckpointID}
}

// load fills an empty storage.
func (s *logStorage) load(stored storedState) error {
	base, entries := stored.checkpoint.id, stored.entries
	if len(entries) > 0 && entries[0].GetIndex() == 1 {
		base = entryID{}
	} else if len(entries) > 0 && entries[0].GetIndex() <= base.Index {
		// Entries before the checkpoint still serve lagging followers.
		base, entries = getEntryID(entries[0]), entries[1:]
	}
	if base.Index > 0 {
		if err := s.resetTo(base); err != nil {
			return err
		}
	}
	s.setVote(stored.term, stored.vote)
	if err := s.appendEntries(entries); err != nil {
		return err
	}
	for position, writeTerm := range stored.writeTerms {
		s.recordAcceptance(stored.entries[position], writeTerm)
	}
	return nil
}

// hasCommands reports whether the entry at index, which is at most LastIndex, is in memory and holds commands.
func (s *logStorage) hasCommands(index uint64) bool {
	entries, err := s.Entries(index, index+1, 0)
	return err == nil && hasCommands(entries[0])
}

// getHardState reports the checkpoint as the commit index. The leader supplies
// the rest, so Raft never trusts a stored commit index.
func (s *logStorage) getHardState() *raftpb.HardState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &raftpb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.getCheckpointID().Index)}
}

// Snapshot names the entry before FirstIndex: the log continues any checkpoint at or
// past it. Naming the newest checkpoint instead would make a repeated offer start
// a second transfer on a follower that has not yet acknowledged its first.
func (s *logStorage) Snapshot() (*raftpb.Snapshot, error) {
	firstIndex, _ := s.FirstIndex() // MemoryStorage never fails here
	term, err := s.Term(firstIndex - 1)
	if err != nil || firstIndex == 1 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return newSnapshot(entryID{Term: term, Index: firstIndex - 1}), nil
}

// getPosition returns the durable term and the last durable entry.
func (s *logStorage) getPosition() (term uint64, last entryID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(s.term, s.last.Term), s.last
}

func (s *logStorage) setVote(term, vote uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.term, s.vote = term, vote
}

// setDurableEnd records that the log on disk ends at last.
func (s *logStorage) setDurableEnd(last entryID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.last = last
}

// appendEntries adds entries that are already durable.
func (s *logStorage) appendEntries(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	s.setDurableEnd(getEntryID(entries[len(entries)-1]))
	return s.Append(entries)
}

// resetTo drops all entries; the log continues after id.
func (s *logStorage) resetTo(id entryID) error {
	s.setDurableEnd(id)
	return s.ApplySnapshot(newSnapshot(id))
}

// dropAll empties the log. It may be called only before Raft has started.
func (s *logStorage) dropAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.MemoryStorage, s.last = raft.NewMemoryStorage(), entryID{}
}
