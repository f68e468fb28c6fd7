package consensus

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
)

var errSuperseded = errors.New("another process has started under this node's name; stop one of the two")

// incarnation orders the processes of one node. It is the start time, unless peers know a higher one.
type incarnation uint64

// incarnationTable keeps two processes with one name from both taking part, as when a machine is replaced while it
// still runs.
//
// Every frame between peers carries the sender's table. A starting process gives its incarnation to the peers that it
// polls, which intersect every quorum. So the message that makes a candidate or a leader start a new generation (see
// peerHeader) also makes it ignore the older process, or stop if it is that process.
type incarnationTable struct {
	// superseded is signalled when rival rises.
	superseded chan struct{}
	// initial is the incarnation that this process took at createdAt.
	initial   incarnation
	createdAt time.Time

	mutex sync.Mutex
	// members gives the ids of highest.
	members *Membership
	// highest is indexed by nodeID-1, and is replaced, never modified. This node's element is its own incarnation.
	highest []incarnation
	// rival is the highest incarnation of this node that a peer has reported.
	rival incarnation
}

func newIncarnationTable(members *Membership, startTime time.Time) *incarnationTable {
	t := &incarnationTable{
		members: members, superseded: make(chan struct{}, 1), highest: make([]incarnation, members.getTableSize()),
		initial: incarnation(max(1, startTime.UnixNano())), createdAt: time.Now(),
	}
	t.highest[members.self-1] = t.initial
	return t
}

// renumber moves each element to the id that its member has in next. The ids of a node that has not joined yet may
// have come from Config.Peers of a changed cluster. It reports whether any id has changed.
func (t *incarnationTable) renumber(next *Membership) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous, values := t.members, t.highest
	t.members = next
	if previous.hasSameIDs(next) {
		return false
	}
	t.highest = nil
	for _, peer := range previous.Peers {
		if moved, found := next.findPeer(peer.Name); found && int(peer.ID) <= len(values) {
			t.setLocked(nodeID(moved.ID), values[peer.ID-1])
		}
	}
	return true
}

// listFor is list for a handshake under members. It returns nil if the table has other ids.
func (t *incarnationTable) listFor(members *Membership) []incarnation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.members.hasSameIDs(members) {
		return nil
	}
	return t.highest
}

func (t *incarnationTable) list() []incarnation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.highest
}

// admit merges a peer's table, and reports whether neither that process nor this one is known to be superseded.
func (t *incarnationTable) admit(peer nodeID, received []incarnation) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.admitLocked(peer, received)
}

func (t *incarnationTable) admitLocked(peer nodeID, received []incarnation) bool {
	if peer == 0 || int(peer) > len(received) || len(received) > int(maxMemberID) {
		return false
	}
	t.highest = growTable(slices.Clip(t.highest), len(received))
	for index, value := range received {
		switch {
		case value <= t.highest[index]:
		case nodeID(index+1) == t.members.self:
			t.rival = max(t.rival, value)
			wakeup.SendSignal(t.superseded)
		default:
			t.setLocked(nodeID(index+1), value)
		}
	}
	return received[peer-1] == t.highest[peer-1] && !t.isSupersededLocked()
}

// admitHandshake is admit for a peer that may belong to another cluster with the same names, whose table says nothing
// about this one. A peer of another instance changes nothing, and is refused by its instance. If either end has none
// yet, only the two ends' elements count. received has the ids of members.
func (t *incarnationTable) admitHandshake(
	members *Membership, peer nodeID, received []incarnation, ownInstance, peerInstance instanceID,
) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.members.hasSameIDs(members) {
		return false
	}
	if ownInstance != 0 && peerInstance != 0 {
		return ownInstance != peerInstance || t.admitLocked(peer, received)
	}
	relevant := make([]incarnation, len(received))
	for index, value := range received {
		if member := nodeID(index + 1); member == peer || member == members.self && ownInstance == 0 {
			relevant[index] = value
		}
	}
	return t.admitLocked(peer, relevant)
}

func (t *incarnationTable) setLocked(node nodeID, value incarnation) {
	t.highest = growTable(slices.Clone(t.highest), int(node))
	t.highest[node-1] = value
}

func (t *incarnationTable) isSupersededLocked() bool { return t.rival > t.highest[t.members.self-1] }

// raiseIfSuperseded gives a process that has not joined yet the highest incarnation, because the
// clock may have been set back since its predecessor started. If it returns true, the process polls again.
// It returns errSuperseded if the rival has started between this process and now, and so is no predecessor.
// A correction of the wall clock since the start does not widen that interval.
func (t *incarnationTable) raiseIfSuperseded() (bool, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isSupersededLocked() {
		return false, nil
	}
	if t.rival <= t.initial+incarnation(time.Since(t.createdAt)) {
		return false, errSuperseded
	}
	// The random part separates two processes that raise theirs at once.
	t.setLocked(t.members.self, t.rival+1+rand.N(incarnation(1<<20)))
	return true, nil
}

// waitUntilSuperseded returns errSuperseded or the error of ctx.
func (t *incarnationTable) waitUntilSuperseded(ctx context.Context) error {
	for {
		select {
		case <-t.superseded:
		case <-ctx.Done():
			return ctx.Err()
		}
		t.mutex.Lock()
		isSuperseded := t.isSupersededLocked()
		t.mutex.Unlock()
		if isSuperseded {
			return errSuperseded
		}
	}
}

// hasSameIDs reports whether no id has two names in m and other, and no name two ids.
func (m *Membership) hasSameIDs(other *Membership) bool {
	for _, own := range m.Peers {
		for _, theirs := range other.Peers {
			if (own.ID == theirs.ID) != (own.Name == theirs.Name) {
				return false
			}
		}
	}
	return true
}
