package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// MinVoterCount is the number of voters of which none may leave. Two voters tolerate no failure, so one of two may.
const MinVoterCount = 3

// ErrChangeNotReady means that a change of the membership is valid, and may succeed later.
var ErrChangeNotReady = errors.New("the membership cannot change yet")

// ChangePeers returns peers after the one named in change has taken its Role, or an error if it never can.
// The result equals peers if it has that role already. Only a new member needs an Address, and it gets the next ID.
func ChangePeers(peers []Peer, change Peer) ([]Peer, error) {
	members := Membership{memberRecord: memberRecord{Peers: peers}}
	index := slices.IndexFunc(peers, func(peer Peer) bool { return peer.Name == change.Name })
	if index < 0 {
		owner := slices.IndexFunc(peers, func(peer Peer) bool {
			return peer.Address == change.Address && peer.Role != RoleRemoved
		})
		switch change.ID = uint64(members.getTableSize() + 1); {
		case change.Role != RoleLearner:
			return nil, fmt.Errorf("%q is not among the members %q", change.Name, members.getNames())
		case change.Name == "" || change.Address == "":
			return nil, fmt.Errorf("member %q at %q needs both a name and a peer address", change.Name, change.Address)
		case owner >= 0:
			return nil, fmt.Errorf("member %s has the peer address %s", peers[owner].Name, change.Address)
		case nodeID(change.ID) > maxMemberID:
			return nil, fmt.Errorf("the cluster has had %d members, which is the limit; migrate to a new cluster",
				maxMemberID)
		}
		return append(slices.Clone(peers), change), nil
	}
	peer := peers[index]
	isNext := peer.Role == RoleLearner && change.Role == RoleVoter ||
		peer.Role < RoleLeaving && change.Role == RoleLeaving || peer.Role == RoleLeaving && change.Role == RoleRemoved
	switch voterCount := len(members.listByRole(RoleVoter)); {
	case peer.Role >= RoleLeaving && change.Role < RoleLeaving:
		return nil, fmt.Errorf("member %s is %v, and a name is never used again; choose another", peer.Name, peer.Role)
	case change.Address != "" && change.Address != peer.Address:
		return nil, fmt.Errorf("member %s has the peer address %s, not %s; a member at a new address needs a new name",
			peer.Name, peer.Address, change.Address)
	case peer.Role != change.Role && !isNext:
		return nil, fmt.Errorf("member %s has the role %v, which cannot change to %v", peer.Name, peer.Role,
			change.Role)
	case peer.Role == RoleVoter && isNext && (voterCount == MinVoterCount || voterCount == 1):
		return nil, fmt.Errorf("without %s the cluster would have %d of the %d voters that it needs; add nodes first",
			peer.Name, voterCount-1, MinVoterCount)
	}
	peers = slices.Clone(peers)
	peers[index].Role = change.Role
	return peers, nil
}

// memberProposal is a leader's latest proposal of a membership.
type memberProposal struct {
	term uint64
	// base is the membership that it replaces.
	base entryID
}

// proposeMembers appends a record with peers, a result of ChangePeers for r.members.
//
// The first record of a group keeps its voters, whatever peers says; see getRequiredCount.
func (r *replica) proposeMembers(instance instanceID, peers []Peer) error {
	status := r.raft.BasicStatus()
	proposal := memberProposal{term: status.GetTerm(), base: r.members.Entry}
	switch {
	case status.RaftState != raft.StateLeader:
		return errors.New("the leader has stepped down")
	case r.table.getCommitted().Term != proposal.term || !r.isRestartSettled(proposal.term, status.GetCommit()):
		// Until then the log may hold an earlier leader's record, and another node a rival one that could still be
		// committed.
		return errors.New("the leader has just been elected")
	case r.hasOldMembers() || r.proposal == proposal:
		return errors.New("another change is in progress")
	}
	next := Membership{memberRecord: memberRecord{Instance: instance, Peers: peers}}
	if !r.members.isChanged() && !slices.Equal(next.listByRole(RoleVoter), r.members.voters) {
		next.Peers = r.members.Peers
	}
	if err := r.raft.Propose(r.table.format.Append([]byte{memberEntryMarker}, &next.memberRecord)); err != nil {
		return err
	}
	r.proposal = proposal
	return nil
}

// hasOldMembers reports whether the caller must send Raft's pending messages, and then call updateMembers and
// startGeneration.
func (r *replica) hasOldMembers() bool { return r.members != r.table.current.Load() }

// updateMembers gives Raft the membership in r.table.
func (r *replica) updateMembers() {
	previous, next := r.members, r.table.current.Load()
	isLeader := r.raft.BasicStatus().RaftState == raft.StateLeader
	if isLeader {
		// Without acknowledgements nothing is committed under the voters in between.
		r.resetProgress()
	}
	r.configure(placeholderID, RoleVoter)
	if isLeader && !next.isVoter(r.self) {
		r.stepDown()
	}
	for id := range nodeID(max(previous.getTableSize(), next.getTableSize())) {
		if role := next.getPeer(id + 1).Role; role != previous.getPeer(id+1).Role {
			r.configure(id+1, role)
		}
	}
	r.configure(placeholderID, RoleRemoved)
	r.setMembers(next)
}

func (r *replica) setMembers(members *Membership) {
	r.members, r.others, r.peers = members, excludeID(members.voters, r.self), members.listOthers()
	r.own.MembersTerm, r.own.MembersIndex = members.Entry.Term, members.Entry.Index
	r.liveness.detectors = growTable(r.liveness.detectors, members.getTableSize()+1)
}

func (s peerHeader) getMembersEntry() entryID {
	return entryID{Term: s.MembersTerm, Index: s.MembersIndex}
}

// getRecordFor returns envelope.Members for a message to peer.
func (r *replica) getRecordFor(peer nodeID) *memberRecord {
	if r.seen[peer].getMembersEntry().isBefore(r.members.Entry) {
		return r.members.getRecord()
	}
	return nil
}

// admitsSender reports whether an envelope may be used, once its record has been adopted.
func (r *replica) admitsSender(peer nodeID, received peerHeader) bool {
	return slices.Contains(r.peers, peer) && !r.members.Entry.isBefore(received.getMembersEntry())
}

// resetProgress makes the leader probe every follower's log again. Raft lowers
// a match index only when a member is removed and added, so that is done here,
// locally and between two steps. A placeholder voter that never answers keeps
// the quorum from shrinking meanwhile.
func (r *replica) resetProgress() {
	r.configure(placeholderID, RoleVoter)
	for _, peer := range r.peers {
		r.configure(peer, RoleRemoved)
		r.configure(peer, r.members.getPeer(peer).Role)
	}
	r.configure(placeholderID, RoleRemoved)
}

// configure changes Raft's configuration without a log entry.
func (r *replica) configure(id nodeID, role Role) {
	kind := raftpb.ConfChangeAddLearnerNode
	switch role {
	case RoleVoter:
		kind = raftpb.ConfChangeAddNode
	case RoleRemoved:
		kind = raftpb.ConfChangeRemoveNode
	}
	r.raft.ApplyConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(id))})
}

func newConfState(members *Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, id := range members.listIDs() {
		if members.isVoter(id) {
			state.Voters = append(state.Voters, uint64(id))
		} else {
			state.Learners = append(state.Learners, uint64(id))
		}
	}
	return state
}

// configuredStorage gives Raft its first configuration.
type configuredStorage struct {
	*logStorage
	members *Membership
}

func (s configuredStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.getHardState(), newConfState(s.members), nil
}

// growTable returns table with at least size elements.
func growTable[T any](table []T, size int) []T {
	return append(table, make([]T, max(size-len(table), 0))...)
}
