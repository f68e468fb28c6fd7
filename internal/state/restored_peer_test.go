package state_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
)

// See journal/bugs/bug-sequential-restore-false-lag.md.
func TestStandbyDropsThePositionOfALostHistory(t *testing.T) {
	var peer state.PeerState
	confirmation := replication.Confirmation{
		Phase: replication.PhaseReady, LinkState: replication.LinkFollowing, SeedID: 1,
		Position: replication.Position{Sequence: 100},
	}
	peer.RecordConfirmation(confirmation)
	confirmation.Branch.ID, confirmation.Position.Sequence = 1, 10
	peer.RecordConfirmation(confirmation)
	confirmation.Position.Sequence = 9
	peer.RecordConfirmation(confirmation)
	requireEqual(t, "the highest sequence of the current branch", peer.Acknowledgement.Position.Sequence, 10)
}
