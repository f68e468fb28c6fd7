package serving

import (
	"cmp"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
)

// GetWriteMinRevision returns the latest position that the primary is known to have made visible, as the minimum
// revision of a write that the node at v has not sent yet. The primary refuses a minimum revision from before its last
// evicted writer, which a standby's own position may be. isKnown is false while a cluster that is being seeded has no
// confirmation from a verified primary.
func GetWriteMinRevision(v *state.View) (minRevision replication.Position, isKnown bool) {
	minRevision, peer := v.GetVisible(), &v.Peer.Confirmation
	if peer.Phase != replication.PhaseReady || peer.IsUnverified {
		return minRevision, v.Control.Phase != replication.PhaseSeeding
	}
	if !v.IsPrimary() && v.IsSoleAuthority(peer) && peer.Configuration.Epoch >= v.Control.Configuration.Epoch &&
		cmp.Or(cmp.Compare(peer.Position.Revision, minRevision.Revision),
			cmp.Compare(peer.Position.Sequence, minRevision.Sequence)) > 0 {
		minRevision = peer.Position
	}
	return minRevision, true
}
