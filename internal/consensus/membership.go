package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// nodeID is a member's Raft id.
type nodeID uint64

const (
	// maxMemberID bounds the tables that are indexed by nodeID, some of which are in every envelope.
	maxMemberID nodeID = 255
	// placeholderID is the voter that replica.resetProgress adds for a moment. No member can have it.
	placeholderID = maxMemberID + 1
)

// Role is a member's part in its group. A member that is added passes through RoleLearner, RoleVoter, RoleLeaving
// and RoleRemoved in that order, and may skip RoleVoter.
type Role uint8

const (
	// RoleVoter counts in quorums.
	RoleVoter Role = iota
	// RoleLearner receives the log, and may become a voter.
	RoleLearner
	// RoleLeaving receives the log, so that it can finish its clients' requests.
	RoleLeaving
	// RoleRemoved only reserves the id and the name.
	RoleRemoved
)

func (r Role) String() string {
	return [...]string{"voter", "learner", "leaving", "removed", "unknown"}[min(r, RoleRemoved+1)]
}

// Peer is one member of the cluster.
type Peer struct {
	// ID is the member's id in votes, messages and stored records, from 1 to 255. It must never change or be reused.
	// If no peer has one, they are numbered from 1 in name order.
	ID      uint64 `field:"1"`
	Name    string `field:"2"`
	Address string `field:"3"`
	Role    Role   `field:"4"`
}

// memberRecord is a committed membership. It is immutable.
type memberRecord struct {
	Instance instanceID `field:"1"`
	// Entry is the log entry that holds the record, and orders the records. It is zero for Config.Peers.
	Entry entryID `field:"2"`
	// Peers is in ascending order of ID, and includes the removed members.
	Peers []Peer `field:"3"`
}

// Membership lists the members of a Raft group, and says which of them this node is. It is immutable.
// The ids may have gaps, so nothing derives an id from a position or from the number of members.
type Membership struct {
	memberRecord
	self nodeID
	// voters is in ascending order.
	voters []nodeID
}

// newMembership returns the membership with which a group is created.
func newMembership(self string, peers []Peer) (*Membership, error) {
	peers = slices.Clone(peers)
	slices.SortFunc(peers, func(a, b Peer) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), strings.Compare(a.Name, b.Name))
	})
	if !slices.ContainsFunc(peers, func(peer Peer) bool { return peer.ID != 0 }) {
		for index := range peers {
			peers[index].ID = uint64(index + 1)
		}
	}
	return parseMembership(self, memberRecord{Peers: peers})
}

// parseMembership validates record, and finds the member called self in it.
func parseMembership(self string, record memberRecord) (*Membership, error) {
	members := &Membership{memberRecord: record}
	for index, peer := range record.Peers {
		switch first, _ := record.findPeer(peer.Name); {
		case peer.Name == "" || peer.Address == "":
			return nil, fmt.Errorf("peer %q at %q needs both a name and an address", peer.Name, peer.Address)
		case peer.ID == 0 || nodeID(peer.ID) > maxMemberID:
			return nil, fmt.Errorf("peer %q has id %d, expected 1 to %d", peer.Name, peer.ID, maxMemberID)
		case index > 0 && peer.ID <= record.Peers[index-1].ID:
			return nil, fmt.Errorf("peer id %d is listed twice, or out of order", peer.ID)
		case first.ID != peer.ID:
			return nil, fmt.Errorf("peer name %q is listed twice", peer.Name)
		case peer.Name == self:
			members.self = nodeID(peer.ID)
		}
	}
	if members.self == 0 {
		return nil, fmt.Errorf("node %q is not among the peers %q", self, members.getNames())
	}
	members.voters = members.listByRole(RoleVoter)
	if len(members.voters) == 0 {
		return nil, fmt.Errorf("none of the peers %q is a voter", members.getNames())
	}
	return members, nil
}

// findPeer also finds a removed member.
func (r *memberRecord) findPeer(name string) (_ Peer, found bool) {
	if index := slices.IndexFunc(r.Peers, func(peer Peer) bool { return peer.Name == name }); index >= 0 {
		return r.Peers[index], true
	}
	return Peer{Role: RoleRemoved}, false
}

func (r *memberRecord) hasPeer(name string) bool {
	_, found := r.findPeer(name)
	return found
}

// isChanged reports whether the membership comes from the log.
func (m *Membership) isChanged() bool { return m.Entry != entryID{} }

// getRecord returns nil unless the membership isChanged.
func (m *Membership) getRecord() *memberRecord {
	if !m.isChanged() {
		return nil
	}
	return &m.memberRecord
}

func (m *Membership) getQuorumSize() int { return getQuorumSize(len(m.voters)) }

// getTableSize returns the length of a table that has an element at nodeID-1 for every present and former member.
func (m *Membership) getTableSize() int { return int(m.Peers[len(m.Peers)-1].ID) }

// getPeer returns a nameless peer with RoleRemoved if no member has had id.
func (m *Membership) getPeer(id nodeID) Peer {
	if index := slices.IndexFunc(m.Peers, func(peer Peer) bool { return nodeID(peer.ID) == id }); index >= 0 {
		return m.Peers[index]
	}
	return Peer{Role: RoleRemoved}
}

func (m *Membership) isVoter(id nodeID) bool { return slices.Contains(m.voters, id) }

// findID returns 0 if no present member is called name.
func (m *Membership) findID(name string) (id nodeID, found bool) {
	if peer, _ := m.findPeer(name); peer.Role != RoleRemoved {
		return nodeID(peer.ID), true
	}
	return 0, false
}

// getNames returns the present members' names in the order of their ids.
func (m *Membership) getNames() (names []string) {
	for _, id := range m.listIDs() {
		names = append(names, m.getPeer(id).Name)
	}
	return names
}

// listByRole returns ids in ascending order.
func (m *Membership) listByRole(roles ...Role) (ids []nodeID) {
	for _, peer := range m.Peers {
		if slices.Contains(roles, peer.Role) {
			ids = append(ids, nodeID(peer.ID))
		}
	}
	return ids
}

// listIDs returns the members that receive the log.
func (m *Membership) listIDs() []nodeID { return m.listByRole(RoleVoter, RoleLearner, RoleLeaving) }

// listOthers returns listIDs without this node's.
func (m *Membership) listOthers() []nodeID { return excludeID(m.listIDs(), m.self) }

// listPolled returns the peers that a starting node polls. A learner may know that it has become a voter.
func (m *Membership) listPolled() []nodeID {
	return excludeID(m.listByRole(RoleVoter, RoleLearner), m.self)
}

func excludeID(ids []nodeID, excluded nodeID) []nodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id nodeID) bool { return id == excluded })
}

func getQuorumSize(size int) int { return size/2 + 1 }
