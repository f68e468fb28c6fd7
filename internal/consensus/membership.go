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

// Peer is one member of the cluster.
type Peer struct {
	// ID is the member's id in votes, messages and stored records, from 1 to 255. It must never change or be reused.
	// If no peer has one, they are numbered from 1 in name order.
	ID      uint64
	Name    string
	Address string
}

// Membership lists the members of a Raft group, and says which of them this node is. It is immutable.
// The ids may have gaps, so nothing derives an id from a position or from the number of members.
type Membership struct {
	self nodeID
	// peers is in ascending order of ID.
	peers []Peer
}

func newMembership(self string, peers []Peer) (Membership, error) {
	members := Membership{peers: slices.Clone(peers)}
	slices.SortFunc(members.peers, func(a, b Peer) int { return cmp.Or(cmp.Compare(a.ID, b.ID), strings.Compare(a.Name, b.Name)) })
	if !slices.ContainsFunc(peers, func(peer Peer) bool { return peer.ID != 0 }) {
		for index := range members.peers {
			members.peers[index].ID = uint64(index + 1)
		}
	}
	for index, peer := range members.peers {
		switch id, _ := members.findID(peer.Name); {
		case peer.Name == "" || peer.Address == "":
			return Membership{}, fmt.Errorf("peer %q at %q needs both a name and an address", peer.Name, peer.Address)
		case peer.ID == 0 || nodeID(peer.ID) > maxMemberID:
			return Membership{}, fmt.Errorf("peer %q has id %d, expected 1 to %d", peer.Name, peer.ID, maxMemberID)
		case index > 0 && peer.ID == members.peers[index-1].ID:
			return Membership{}, fmt.Errorf("peer id %d is listed twice", peer.ID)
		case id != nodeID(peer.ID):
			return Membership{}, fmt.Errorf("peer name %q is listed twice", peer.Name)
		case peer.Name == self:
			members.self = id
		}
	}
	if members.self == 0 {
		return Membership{}, fmt.Errorf("node %q is not among the peers %q", self, members.getNames())
	}
	return members, nil
}

func (m Membership) getSize() int { return len(m.peers) }

func (m Membership) getQuorumSize() int { return getQuorumSize(m.getSize()) }

// getTableSize returns the length of a table that has an element at nodeID-1 for every member.
func (m Membership) getTableSize() int { return int(m.peers[len(m.peers)-1].ID) }

// getPeer returns the member with id, which must exist.
func (m Membership) getPeer(id nodeID) Peer {
	return m.peers[slices.IndexFunc(m.peers, func(peer Peer) bool { return nodeID(peer.ID) == id })]
}

// findID returns 0 if no member is called name.
func (m Membership) findID(name string) (id nodeID, found bool) {
	for _, peer := range m.peers {
		if peer.Name == name {
			return nodeID(peer.ID), true
		}
	}
	return 0, false
}

// getNames returns the members' names in the order of their ids.
func (m Membership) getNames() []string {
	names := make([]string, len(m.peers))
	for index, peer := range m.peers {
		names[index] = peer.Name
	}
	return names
}

// listIDs returns the members' ids in ascending order.
func (m Membership) listIDs() []nodeID {
	ids := make([]nodeID, len(m.peers))
	for index, peer := range m.peers {
		ids[index] = nodeID(peer.ID)
	}
	return ids
}

// listOthers returns listIDs without this node's.
func (m Membership) listOthers() []nodeID { return excludeID(m.listIDs(), m.self) }

func excludeID(ids []nodeID, excluded nodeID) []nodeID {
	return slices.DeleteFunc(slices.Clone(ids), func(id nodeID) bool { return id == excluded })
}

func getQuorumSize(size int) int { return size/2 + 1 }
