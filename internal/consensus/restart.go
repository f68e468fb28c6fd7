package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// unknownIndex is restartRecord.index between the proposal and the next Ready.
const unknownIndex = math.MaxUint64

// maxOrdinaryTermStep is less than the distance from any term to the clock-derived one that follows it.
const maxOrdinaryTermStep = 8

// isClockStep reports whether there may be a clock-derived term after previousTerm, up to nextTerm.
func isClockStep(previousTerm, nextTerm uint64) bool {
	return nextTerm > previousTerm+maxOrdinaryTermStep
}

// restartRecord decides when a leader appends Config.NewRestartCommand.
//
// A node is unverified if its poll found too few peers that can verify the log, and says so in every peerHeader.
// Entries that were committed can be lost only through a quorum with such a node, and a
// leader reads the peerHeader of every member of its quorums. It then appends a restart command,
// and answers no read until that is committed. So any read barrier proves the node that passes it.
//
// A command covers only the processes that are known to have started before it was proposed.
// An earlier one, committed or not, may itself come from the old disks.
//
// Each command gets a term of its own, taken from the members' median clock, so that a history that old disks
// have lost shares no later term with the new one. A node that still holds it is then never elected.
// Raft replaces that node's lost entries, unless it has applied them; see isHistoryAbandoned.
//
// Before that clock-derived term, an unverified node makes nobody a leader and receives no entry. So every node sees
// its term take a clock-derived step before it applies anything that an unverified node has helped to commit.
type restartRecord struct {
	// polled lists the processes that answered this node's poll.
	polled []bootID
	// dueTerm is the term in which this node heard from an unverified process that is not covered, or 0.
	// An earlier term does not count, because followers do not hear when another is verified.
	dueTerm uint64
	// clockTerm is the term of the latest campaignInClockTerm.
	clockTerm uint64
	// This node's latest restart command has this term and index, and covers these processes.
	term, index uint64
	covered     []bootID
}

// recordUnverifiedPeerHeader notes a peer's peerHeader, and reports whether it makes a restart command due.
func (r *replica) recordUnverifiedPeerHeader(received peerHeader) (becameDue bool) {
	if !received.IsUnverified {
		return false
	}
	term, record := r.raft.BasicStatus().GetTerm(), &r.restart
	if record.dueTerm == term || record.term == term && slices.Contains(record.covered, received.Boot) {
		return false
	}
	record.dueTerm = term
	return true
}

// isRestartDue reports whether this node, which leads term, must append a restart command before any other.
func (r *replica) isRestartDue(term uint64) bool {
	return r.restart.dueTerm == term || r.own.IsUnverified && r.restart.term != term
}

// recordBarrier follows a read barrier, which proves this node. Followers exchange no peerHeaders, so it also forgets
// which peers had started from copies. One that has done so since then says it again.
func (r *replica) recordBarrier() {
	r.own.IsUnverified, r.own.IsFromCopies = false, false
	for peer, seen := range r.seen {
		seen.IsFromCopies = false
		r.seen[peer] = seen
	}
}

// isRestartFromCopies returns Restart.IsFromCopies for the command that is due.
func (r *replica) isRestartFromCopies() bool {
	for _, seen := range r.seen {
		if seen.IsFromCopies {
			return true
		}
	}
	return r.own.IsFromCopies
}

// isRestartSettled reports whether this node, which leads term, has committed every restart command that was due.
func (r *replica) isRestartSettled(term, commitIndex uint64) bool {
	return !r.isRestartDue(term) && (r.restart.term != term || commitIndex >= r.restart.index)
}

// isTermClockDerived reports whether this node, which leads term, may append a restart command in it.
func (r *replica) isTermClockDerived(term uint64) bool {
	return r.restart.clockTerm == term && r.restart.term != term
}

// needsClockTerm reports whether this node, which has won term, must call campaignInClockTerm before it appends or
// sends any entry.
func (r *replica) needsClockTerm(term uint64) bool {
	return r.isRestartDue(term) && !r.isTermClockDerived(term)
}

// campaignInClockTerm makes the winner of a term stand for election at once, in a term above getClockTerm.
func (r *replica) campaignInClockTerm() {
	term := max(r.raft.BasicStatus().GetTerm()+maxOrdinaryTermStep, r.getClockTerm())
	r.step(&raftpb.Message{
		Type: raftpb.MsgTimeoutNow.Enum(), From: new(uint64(r.self)), To: new(uint64(r.self)), Term: &term,
	})
	r.restart.clockTerm = term + 1
	// The next quorum may lack the unverified node, and the command stays due nonetheless.
	r.restart.dueTerm = r.restart.clockTerm
}

// proposeRestart appends entry, which holds a restart command. pollers lists the processes
// that had polled this one before the command was made. The caller next calls takeReady.
func (r *replica) proposeRestart(entry []byte, pollers []bootID) error {
	if err := r.raft.Propose(entry); err != nil {
		return err
	}
	record := &r.restart
	record.dueTerm, record.term, record.index = 0, r.raft.BasicStatus().GetTerm(), unknownIndex
	record.covered = slices.Concat(record.polled, pollers)
	for _, seen := range r.seen {
		record.covered = append(record.covered, seen.Boot)
	}
	return nil
}

// takeReady returns Raft's pending output.
func (r *replica) takeReady() raft.Ready {
	ready := r.raft.Ready()
	if count := len(ready.Entries); count > 0 && r.restart.index == unknownIndex {
		r.restart.index = ready.Entries[count-1].GetIndex()
	}
	return ready
}
