package serving

import (
	"cmp"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
)

// GetWriteFloor returns the latest position that the primary is known to have released, as the floor of a write that the node
// at v has not sent yet. The primary refuses a floor from before its last evicted writer, which a standby's own position may be.
// isKnown is false while a cluster that is being seeded has no confirmation from a proven primary.
func GetWriteFloor(v *state.View) (floor replication.Position, isKnown bool) {
	floor, peer := v.GetReleased(), &v.Peer.Confirmation
	if peer.Phase != replication.PhaseReady || peer.IsUnproven {
		return floor, v.Control.Phase != replication.PhaseSeeding
	}
	if !v.IsPrimary() && v.IsSoleAuthority(peer) && peer.Configuration.Epoch >= v.Control.Configuration.Epoch &&
		cmp.Or(cmp.Compare(peer.Position.Revision, floor.Revision), cmp.Compare(peer.Position.Sequence, floor.Sequence)) > 0 {
		floor = peer.Position
	}
	return floor, true
}
