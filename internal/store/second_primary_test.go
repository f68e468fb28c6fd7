package store_test

import (
	"errors"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestClusterDoesNotConfirmItself(t *testing.T) {
	s := startSite(t)
	s.transition(s.source, replication.Attach, s.source, replication.ModeAsync)
	s.source.execute(replication.Command{OpenLink: &replication.SeedCommand{Configuration: s.configuration,
		Link: replication.Link{
			SeedID: 1, RetentionBytes: 1 << 30,
			// A node serves the calls of a relay, so this one leads back to the target.
			Members: []replication.Member{
				{Name: "source", Relays: []string{s.source.relay.Addr().String()}},
				{Name: "target", Relays: s.target.address.Endpoints[:1]},
			},
		}}})
	testsupport.WaitUntil(t, testTimeout, "the target holds the seed", s.target.nodes[0].isReady)
	s.stopBridge()
	s.source.do(newPut("key", "unmirrored"))
	s.target.requireNoReply(newGet("key"))
}

func TestReplacedStandbyTakesNoPartInTheSeedOfItsSuccessor(t *testing.T) {
	s := startSite(t)
	s.seed()
	successor := startCluster(t, "target", codec.V2, true)
	successor.waitUntilRecovered()
	seed := s.source.getStatus(0).GetSeedCommand()
	seed.Link.SeedID++
	seed.Link.Members = []replication.Member{
		{Name: "source"}, {Name: "target", Instance: successor.getStatus(0).Instance},
	}

	successor.execute(replication.Command{BeginSeed: seed})
	if _, err := s.target.nodes[0].Execute(s.target.newContext(),
		&replication.Command{BeginSeed: seed}); !errors.Is(err, kv.ErrRefused) {
		t.Errorf("the replaced target answered BeginSeed with error %v, expected a refusal", err)
	}
	for _, standby := range []*testCluster{s.target, successor} {
		confirmation, err := standby.nodes[0].Confirm(standby.newContext(), nil)
		testsupport.RequireNoError(t, err)
		if err := seed.Link.CheckConfirmation("source", confirmation); (err == nil) != (standby == successor) {
			t.Errorf("the check of instance %d returned %v, expected only the successor to pass", confirmation.Instance,
				err)
		}
	}
}

func TestBridgeFencesARestoredSourceWhileTheTargetIsDown(t *testing.T) {
	s := startSite(t)
	restore := s.source.takeBackup()
	s.seed()
	s.target.stopAll()
	restore()
	testsupport.WaitUntil(t, testTimeout, "the source is fenced", func() bool {
		return s.source.getStatus(0).Control.Phase == replication.PhaseFenced
	})
}
