package store_test

import (
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestBridgeThatSendsNoChunkLosesItsClaim(t *testing.T) {
	s := startSite(t)
	s.stopBridge()
	s.openLink(1 << 30)
	s.target.execute(replication.Command{
		BeginSeed: s.source.execute(replication.Command{Generation: 1}).GetSeedCommand(),
	})
	claimNode := func(bridge string) bool {
		_, err := s.target.nodes[0].StageSeed(t.Context(),
			&replication.StageSeedRequest{SeedID: s.seedID, Bridge: bridge})
		return err == nil
	}
	testsupport.WaitUntil(t, testTimeout, "the first bridge has the claim", func() bool { return claimNode("cut off") })
	testsupport.WaitUntil(t, testTimeout, "the second bridge has the claim", func() bool {
		return claimNode("cut off") && claimNode("healthy")
	})
}

func TestWaitingNodeReportsWhetherItsDiskWasVacant(t *testing.T) {
	s := startSite(t)
	isMostlyVacant := func() bool {
		vacantCount := 0
		for index := range s.target.nodes {
			s.target.stopAll()
			s.target.startNode(index)
			if s.target.getStatus(index).WasVacantAtStart {
				vacantCount++
			}
		}
		s.target.stopAll()
		return vacantCount > len(s.target.nodes)/2
	}
	if !isMostlyVacant() {
		t.Error("most nodes of an unused target report a keyspace")
	}
	s.target.startAll()
	s.seed()
	if isMostlyVacant() {
		t.Error("most nodes of a seeded target report no keyspace")
	}
}
