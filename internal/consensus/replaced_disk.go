package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// A restarted quorum continues from the most current disk that answers. If a member answers with an empty or older
// disk, the replaced one may hold the only copy of acknowledged writes, without knowing that they were committed.
// So an unverified poll records which disks it has counted. A disk that it has not counted may return and catch up,
// unless its log ends after the point from which the cluster has continued. See journal/witnesses.md.

var errReplacedDisk = errors.New("the cluster has restarted with another data directory in place of this one, and " +
	"lacks its last entries; it may hold the only copy of acknowledged writes, so keep a copy, and start the node " +
	"with an empty one")

// polledDisk identifies the disk with which a member answered an unverified poll.
type polledDisk struct {
	// StartTime and Last are those of the report.
	StartTime uint64  `field:"1"`
	Last      entryID `field:"2"`
}

// diskTable holds the latest polledDisk of each member at nodeID-1. It is replaced, never modified.
type diskTable []polledDisk

func (t diskTable) getDisk(member nodeID) polledDisk {
	if int(member) > len(t) {
		return polledDisk{}
	}
	return t[member-1]
}

// withDisk returns the table with the later of polled and its own element for member.
func (t diskTable) withDisk(member nodeID, polled polledDisk) diskTable {
	if polled.StartTime <= t.getDisk(member).StartTime {
		return t
	}
	changed := make(diskTable, max(len(t), int(member)))
	copy(changed, t)
	changed[member-1] = polled
	return changed
}

func (t diskTable) merge(other diskTable) diskTable {
	for index, polled := range other {
		t = t.withDisk(nodeID(index+1), polled)
	}
	return t
}

// isReplaced reports whether t has another disk for member than the one with the report own. A process that has
// crashed between its answer and its join has not stored that element, and has left the end of its log unchanged.
func (t diskTable) isReplaced(member nodeID, own report) bool {
	polled := t.getDisk(member)
	return own.Last.Index > 0 && polled.StartTime > own.Disks.getDisk(member).StartTime && polled.Last != own.Last
}

// recordDisks sets identity.UnpolledEnd if this node's disk was replaced, and adds the disks of an unverified poll.
func (d *joinDecision) recordDisks(self nodeID, own report, answers map[nodeID]report) {
	known := d.disks
	// A process that has counted in a poll may have joined since, and extended its log.
	if known.isReplaced(self, own) && known.getDisk(self).StartTime != own.StartTime {
		d.identity.UnpolledEnd = own.Last
	}
	if !d.isUnverified {
		return
	}
	d.disks = d.disks.withDisk(self, polledDisk{StartTime: own.StartTime, Last: own.Last})
	for member, answer := range answers {
		// A replaced disk must stay recognizable until it has stored its UnpolledEnd.
		if !answer.CanVerify && !known.isReplaced(member, answer) {
			d.disks = d.disks.withDisk(member, polledDisk{StartTime: answer.StartTime, Last: answer.Last})
		}
	}
}

// isSkippedByRestart reports whether a log in which next follows previous has continued without the entry end.
// An ordinary leader that replaces an entry proves that it was not committed, and takes no clock-derived step.
func isSkippedByRestart(end, previous, next entryID) bool {
	return isClockStep(previous.Term, next.Term) && previous.isBefore(end) && end.Term < next.Term
}

// checkUnpolledEnd returns errReplacedDisk before the entries or the checkpoint of received replace
// identity.UnpolledEnd.
func (l *loop) checkUnpolledEnd(received event) error {
	if !l.node.recovery.isActive() {
		return nil
	}
	end := l.node.reporter.getReport().Identity.UnpolledEnd
	if end.Index <= l.node.getHighestCommitIndex() {
		return nil // isHistoryAbandoned covers a committed end.
	}
	for starts := listClockTermStarts(received); len(starts) >= 2; starts = starts[2:] {
		if isSkippedByRestart(end, starts[0], starts[1]) {
			return fmt.Errorf("%w: its log ends at index %d in term %d, but the cluster continued from index %d in "+
				"term %d", errReplacedDisk, end.Index, end.Term, starts[0].Index, starts[0].Term)
		}
	}
	return nil
}

// listClockTermStarts returns checkpoint.clockTermStarts for the checkpoint or the entries of received.
func listClockTermStarts(received event) (starts []entryID) {
	if received.fetched != nil && received.fetched.checkpoint != nil {
		return received.fetched.checkpoint.clockTermStarts
	}
	if received.envelope == nil || received.envelope.Message == nil ||
		received.envelope.Message.Type != raftpb.MsgApp {
		return nil
	}
	message := received.envelope.Message
	previous := entryID{Term: message.LogTerm, Index: message.Index}
	for _, entry := range message.Entries {
		next := entryID{Term: entry.Term, Index: previous.Index + 1}
		starts, previous = appendClockTermStart(starts, previous, next), next
	}
	return starts
}
