package consensus

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// These tests pin what replica assumes of the Raft library beyond its documentation.

// newLedModel returns a model of three nodes that have committed an entry under the first one.
func newLedModel() (m *model, leader *modelNode) {
	m = newModel(3, 0, ruleNone)
	m.elect(m.nodes[0], m.nodes...)
	m.advanceLeader(m.nodes[0])
	m.runUntilIdle(m.nodes...)
	return m, m.nodes[0]
}

func TestRaftForgetsTheProgressOfAVoterThatIsAddedAgain(t *testing.T) {
	m, leader := newLedModel()
	m.advanceLeader(leader)
	m.completeWrites(leader, 1)
	before, last := leader.replica.raft.BasicStatus(), leader.storage.last
	leader.replica.resetProgress()
	m.flush(leader)
	m.completeWrites(leader, 1<<30)
	var voters []nodeID
	leader.replica.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		voters = append(voters, nodeID(id))
		if nodeID(id) != leader.id && (progress.Match != 0 || progress.IsLearner) {
			t.Errorf("member %d has the progress %v, expected a voter with match 0", id, &progress)
		}
	})
	if !slices.Equal(voters, listIDs(3)) {
		t.Errorf("the voters are %v, expected the members", voters)
	}
	// The quorum never shrank to the leader, whose own log has an uncommitted entry.
	if after := leader.replica.raft.BasicStatus(); !leader.isLeader() || after.GetCommit() != before.GetCommit() ||
		leader.storage.last != last {
		t.Errorf("the status went from %v to %v, and the log from %v to %v, expected no change", before, after, last,
			leader.storage.last)
	}
}

func TestRaftAcceptsItsClocksMessagesFromTheAppendThread(t *testing.T) {
	m, leader := newLedModel()
	leader.replica.stepLocal(raftpb.MsgBeat)
	m.flush(leader)
	if len(m.network) != 2 || m.network[0].message.Type != raftpb.MsgHeartbeat {
		t.Errorf("MsgBeat sent %+v, expected two heartbeats", m.network)
	}
	term := leader.replica.raft.BasicStatus().GetTerm()
	leader.replica.stepDown()
	if status := leader.replica.raft.BasicStatus(); status.RaftState != raft.StateFollower || status.GetTerm() != term {
		t.Errorf("the status after two MsgCheckQuorum is %v, expected a follower in term %d", status, term)
	}
}

func TestRaftCampaignsWithoutAPreVoteInTheTermAfterMsgTimeoutNow(t *testing.T) {
	m, leader := newLedModel()
	leader.replica.campaignInClockTerm()
	expected := leader.replica.restart.clockTerm
	if status := leader.replica.raft.BasicStatus(); status.RaftState != raft.StateCandidate ||
		status.GetTerm() != expected {
		t.Fatalf("the status is %v, expected a candidate in term %d", status, expected)
	}
	// The followers vote although they have just heard from a leader.
	m.flush(leader)
	m.runUntilIdle(m.nodes...)
	if m.leaders[expected] != leader.id {
		t.Fatalf("term %d has the leader %d, expected %d", expected, m.leaders[expected], leader.id)
	}
}

func TestRaftReadsACandidatesLogFromStorage(t *testing.T) {
	m, leader := newLedModel()
	m.advanceLeader(leader)
	m.completeWrites(leader, 1)
	m.network = nil
	dropped := leader.storage.last
	leader.replica.campaignInClockTerm()
	m.flush(leader)
	m.runUntilIdle(m.nodes...)
	for _, node := range m.nodes {
		if term, err := node.storage.Term(dropped.Index); err != nil || term != leader.replica.restart.clockTerm {
			t.Errorf("node %d has term %d at index %d with error %v, expected the clock-derived term", node.id, term,
				dropped.Index, err)
		}
	}
}
