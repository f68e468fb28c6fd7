package state_test

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

func TestUpgradeIsMirroredAndNeverLowersTheVersion(t *testing.T) {
	s := newTestSite(t)
	seedID := s.source.getView().Control.Link.SeedID
	newUpgrade := func(number version.Number, seedID replication.SeedID) *state.Command {
		return &state.Command{Upgrade: &state.Upgrade{Version: number, SeedID: seedID}}
	}
	requireCode(t, s.target.Apply(newUpgrade(9, seedID)), kv.CodeRefused)
	requireCode(t, s.source.Apply(newUpgrade(9, seedID-1)), kv.CodeRefused)
	requireEqual(t, "initial version", s.source.getView().Control.GetFeatureVersion(), version.Oldest)

	s.source.requireApply(*newUpgrade(8, seedID))
	s.source.requireApply(*newUpgrade(7, seedID))
	s.source.mirrorTo(s.target)
	for _, cluster := range []*testCluster{s.source, s.target} {
		cluster.restart()
		requireEqual(t, "version", cluster.getView().Control.GetFeatureVersion(), 8)
	}
}

func TestOlderBuildDoesNotApplyAnUpgrade(t *testing.T) {
	for _, number := range []version.Number{version.Current, version.Current + 1} {
		for _, command := range []state.Command{
			{Upgrade: &state.Upgrade{Version: number}},
			{Mirror: &replication.ChangeBatch{Changes: []replication.Change{{}, {FeatureVersion: number}}}},
		} {
			err := state.DecodeCommand(codec.V2, state.EncodeCommand(codec.V2, command), &state.Command{})
			requireEqual(t, "refusal", err != nil && strings.Contains(err.Error(), "upgrade this process"), number > version.Current)
		}
	}
}
