package consensus

import (
	"cmp"
	"math"
	"slices"
)

// SpaceReport says how much more a node's state machine can take. The zero value, which a build of feature version 4
// sends, sets no limit.
type SpaceReport struct {
	IsMeasured bool `field:"1"`
	// RoomBytes is the size of the writes that the node can take. It may be negative.
	RoomBytes int64 `field:"2"`
	// IsFull means that the node is freeing space, and should take no entries until then. While a quorum of its peers
	// can lead, it drops them and does not lead.
	IsFull bool `field:"3"`
}

// GetRoomBytes returns RoomBytes, or a size that no write reaches.
func (r SpaceReport) GetRoomBytes() int64 {
	if !r.IsMeasured {
		return math.MaxInt64 / 2
	}
	return r.RoomBytes
}

// SetSpace replaces the report that this node sends to its peers.
func (n *Node) SetSpace(report SpaceReport) { n.space.Store(&report) }

// GetQuorumSpace returns the room that a quorum of the connected voters has, and whether every such quorum has a full
// node. So a minority that frees space slowly limits nobody.
func (n *Node) GetQuorumSpace() SpaceReport { return *n.quorumSpace.Load() }

// getQuorumSpace combines the reports of the connected voters, of which there is at least one. It reorders them.
func getQuorumSpace(reports []SpaceReport, quorumSize int) SpaceReport {
	slices.SortFunc(reports, func(a, b SpaceReport) int { return cmp.Compare(b.GetRoomBytes(), a.GetRoomBytes()) })
	quorumSize = min(quorumSize, len(reports))
	combined, fullCount := reports[quorumSize-1], 0
	for _, report := range reports {
		if report.IsFull {
			fullCount++
		}
	}
	combined.IsFull = len(reports)-fullCount < quorumSize
	return combined
}
