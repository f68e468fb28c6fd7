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
