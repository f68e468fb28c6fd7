package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// supportTicks is how long a node that has granted a pre-vote in a failover grants none to another candidate.
// A candidate repeats its request in every tick.
const supportTicks = 4

// failover is an election that starts without a random timeout, because the leader's process is gone or it is
// suspected.
//
// A peer that still hears the leader ignores a pre-vote, so a minority that is wrong deposes nobody. All followers
// find out at about the same moment, so each supports one candidate at a time, itself included. Two candidates then
// cannot both collect a quorum of pre-votes, and the vote is not split. Only liveness depends on these rules.
type failover struct {
	// leader is the lost leader of term, or 0 if there is no failover.
	leader    nodeID
	term      uint64
	tickCount int
	// supported is 0, this node, or a peer until supportEnd.
	supported  nodeID
	supportEnd int
	// hasLongerLog means that a candidate's log was shorter than this node's.
	hasLongerLog bool
}

// startFailover makes a follower forget its leader.
func (r *replica) startFailover() {
	status := r.raft.BasicStatus()
	if status.RaftState != raft.StateFollower || status.Lead == raft.None {
		return
	}
	r.failover = failover{leader: nodeID(status.Lead), term: status.GetTerm()}
	_ = r.raft.ForgetLeader() // fails only for proposals
	r.campaignIfDue()
}

// tickFailover follows each of Raft's ticks.
func (r *replica) tickFailover() {
	if !r.isInFailover() {
		r.failover = failover{}
		return
	}
	r.failover.tickCount++
	if r.failover.tickCount >= r.failover.supportEnd {
		r.failover.supported = 0
	}
	r.campaignIfDue()
}

// isInFailover is false once there is a candidate or a leader, or the election timeout has taken over.
func (r *replica) isInFailover() bool {
	if r.failover.leader == 0 || r.failover.tickCount >= electionTicks {
		return false
	}
	status := r.raft.BasicStatus()
	return status.GetTerm() == r.failover.term && status.Lead == raft.None
}

// getSuccessionRank returns 0 for the member after the lost leader, 1 for the next, and so on.
func (r *replica) getSuccessionRank(member nodeID) int {
	voters := r.members.voters
	return (slices.Index(voters, member) - slices.Index(voters, r.failover.leader) - 1 + len(voters)) % len(voters)
}

// campaignIfDue lets each rank start two ticks after the previous one, which by then has repeated its request.
// A node that has had to reject a candidate does not wait for its rank. One with a slow disk follows all other ranks.
func (r *replica) campaignIfDue() {
	isDue := r.failover.hasLongerLog || r.failover.tickCount >= 2*r.getSuccessionRank(r.self)
	if r.isDiskSlow {
		isDue = r.failover.tickCount >= 2*(r.getSuccessionRank(r.self)+len(r.others))
	}
	if isDue && r.failover.supported == 0 && r.canCampaign() {
		r.failover.supported = r.self
		_ = r.raft.Campaign() // fails only for proposals
	}
}

// admitInFailover reports whether a peer's message may reach Raft.
func (r *replica) admitInFailover(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgPreVote && message.GetType() != raftpb.MsgPreVoteResp || !r.isInFailover() {
		return true
	}
	if message.GetType() == raftpb.MsgPreVoteResp {
		return message.GetReject() || r.failover.supported == r.self
	}
	lastIndex, _ := r.storage.LastIndex() // MemoryStorage never fails here
	lastTerm, _ := r.storage.Term(lastIndex)
	own, theirs := entryID{Term: lastTerm, Index: lastIndex},
		entryID{Term: message.GetLogTerm(), Index: message.GetIndex()}
	candidate := nodeID(message.GetFrom())
	switch supported := r.failover.supported; {
	case theirs.isBefore(own) || message.GetTerm() <= r.failover.term:
		r.failover.hasLongerLog = r.failover.hasLongerLog || theirs.isBefore(own)
		r.campaignIfDue()
		return true // Raft rejects it.
	case supported == r.self && theirs == own && r.getSuccessionRank(r.self) < r.getSuccessionRank(candidate):
		return false
	case supported != 0 && supported != r.self && supported != candidate:
		return false
	}
	r.failover.supported, r.failover.supportEnd = candidate, r.failover.tickCount+supportTicks
	return true
}
