package serving

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
)

func TestSeededStandbyServesOnlyAfterItsBacklog(t *testing.T) {
	configuration := replication.Configuration{Epoch: 2, Primary: "source", Mode: replication.ModeAsync}
	v := &state.View{
		Name: "target",
		Control: replication.Control{
			Phase: replication.PhaseSeeding, Configuration: configuration, FeatureVersion: version.Current,
			Link: replication.Link{State: replication.LinkSeeding, SeedID: 1},
		},
	}
	var health Health
	now, primary := time.Unix(1000, 0), replication.Position{Sequence: 100_000}
	checkHealth := func() bool {
		now = now.Add(CheckInterval)
		primary.Sequence += 100
		v.Peer.Confirmation = replication.Confirmation{
			Phase: replication.PhaseReady, Configuration: configuration, SeedID: 1, Position: primary,
			LinkState: replication.LinkFollowing,
		}
		v.Peer.Acknowledgement = replication.Acknowledgement{SeedID: 1, Position: primary}
		health.RecordContact(now, now)
		return health.Check(now, v, Condition{HasLeader: true}).IsServing
	}
	checkHealth()
	v.Control.Phase, v.Control.Link.State = replication.PhaseReady, replication.LinkFollowing
	for ; v.Position.Sequence < 100_000; v.Position.Sequence += 1000 {
		if checkHealth() {
			t.Fatalf("the standby serves at sequence %d, with the primary at %d", v.Position.Sequence, primary.Sequence)
		}
	}
	v.Position = primary
	if !checkHealth() {
		t.Fatal("the standby does not serve when it is one check behind")
	}
}
