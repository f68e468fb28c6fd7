package consensus

import (
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/zorvanne/cutover/internal/base/codec"
)

// memberEntryMarker starts the data of an entry that holds a memberRecord. No message of either format starts with it.
const memberEntryMarker = 0xff

// memberTable holds the newest committed membership that a node knows. It does no I/O.
//
// A membership takes effect once it is committed, and each differs from the previous one in at most one voter.
// A node learns it from its log or from any peer, and stores it before it next writes a vote or an entry.
// Headers name the sender's membership, a peer that lacks it gets it in the same envelope, and adopting one starts
// a new generation. So all members of a quorum had the same membership when they answered, and a membership
// has no further quorum once the second after it is committed. See getRequiredCount for restarts.
type memberTable struct {
	name    string
	format  codec.Format
	current atomic.Pointer[Membership]
	// onChange is called after current has changed, and must not block.
	onChange func()

	mutex sync.Mutex
	// committed is the last entry whose record, if it has one, has been considered.
	committed entryID
}

func newMemberTable(members *Membership, format codec.Format, checkpoint entryID, onChange func()) *memberTable {
	t := &memberTable{
		name: members.getPeer(members.self).Name, format: format, committed: checkpoint, onChange: onChange,
	}
	t.current.Store(members)
	return t
}

// adopt takes a peer's record, which may be nil, if it is newer and lists this node.
// An unknown record that precedes a committed entry is of a lost history.
func (t *memberTable) adopt(record *memberRecord) {
	if record == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.committed.isBefore(record.Entry) {
		_ = t.adoptLocked(*record) // the caller compares the memberships, and refuses the peer
	}
}

func (t *memberTable) adoptLocked(record memberRecord) error {
	if !t.current.Load().Entry.isBefore(record.Entry) {
		return nil
	}
	members, err := parseMembership(t.name, record)
	if err != nil {
		return err
	}
	t.current.Store(members)
	t.onChange()
	return nil
}

// recordCommitted adopts the records in entries, which follow the previous ones or a checkpoint.
func (t *memberTable) recordCommitted(entries []*raftpb.Entry) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range entries {
		t.committed = getEntryID(entry)
		if !isMemberEntry(entry) {
			continue
		}
		var record memberRecord
		err := t.format.Unmarshal(entry.GetData()[1:], &record)
		record.Entry = t.committed
		if err == nil {
			err = t.adoptLocked(record)
		}
		if err != nil {
			return fmt.Errorf("adopt the membership at index %d: %w", entry.GetIndex(), err)
		}
	}
	return nil
}

func (t *memberTable) getCommitted() entryID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.committed
}

func isMemberEntry(entry *raftpb.Entry) bool {
	return len(entry.GetData()) > 0 && entry.GetData()[0] == memberEntryMarker
}

// hasCommands reports whether the data of entry is a commandBatch.
func hasCommands(entry *raftpb.Entry) bool { return len(entry.GetData()) > 0 && !isMemberEntry(entry) }
