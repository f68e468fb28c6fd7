package serving

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
)

func TestFollowerLogsAnAcknowledgementOnlyIfTheLeaderDoesNot(t *testing.T) {
	v := &state.View{
		Control: replication.Control{
			Phase: replication.PhaseReady, Link: replication.Link{State: replication.LinkSeeding, SeedID: 1},
		},
		Peer: state.PeerState{Acknowledgement: replication.Acknowledgement{SeedID: 1}},
	}
	var logger AcknowledgementLogger
	for round := range 10 {
		v.Local.Acknowledged.Sequence++
		if logger.GetAcknowledgementToLog(v, false) != nil {
			t.Fatalf("the follower logs in round %d, although the log advances", round)
		}
	}
	for round := range maxUnloggedRoundCount + 1 {
		if isLogged, expected := logger.GetAcknowledgementToLog(v, false) != nil,
			round == maxUnloggedRoundCount; isLogged != expected {
			t.Fatalf("in round %d without progress isLogged is %t, expected %t", round, isLogged, expected)
		}
	}
}
