package state_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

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
	requireEqual(t, "initial version", s.source.getView().Control.GetFeatureVersion(), version.Version2)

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
			requireEqual(t, "refusal", err != nil && strings.Contains(err.Error(), "upgrade this process"),
				number > version.Current)
		}
	}
}

func (c *testCluster) applyRestart(restart state.RestartCommand) {
	c.requireApply(state.Command{Restart: &restart, Upgrade: c.getView().GetRestartUpgrade(), UnixMicroseconds: 1e9})
	c.requireApply(state.Command{Control: &replication.Command{Resume: 1e9}})
}

func TestRestartUpgradesOutdatedClustersInEitherOrder(t *testing.T) {
	for _, isStandbyRestarted := range []bool{false, true} {
		s := newTestSite(t)
		s.source.requireApply(s.newGrant())
		s.source.advanceLeaseClock(time.Second)
		s.source.BumpRevision(1e8)
		if isStandbyRestarted {
			s.target.applyRestart(state.RestartCommand{})
			requireEqual(t, "the standby's IsOutdated", s.target.getView().Control.IsOutdated(), false)
		}
		s.source.applyRestart(state.RestartCommand{})
		s.source.mirrorTo(s.target)
		for _, cluster := range []*testCluster{s.source, s.target} {
			requireEqual(t, "the feature version", cluster.getView().Control.GetFeatureVersion(), version.Version4)
		}
	}
}

func TestRestartLeavesARollingUpgradeAtItsVersion(t *testing.T) {
	s := newTestSite(t)
	s.source.requireApply(state.Command{Upgrade: &state.Upgrade{Version: version.Oldest, SeedID: 1}})
	requireEqual(t, "the restart's Upgrade", s.source.getView().GetRestartUpgrade(), nil)
}

// See journal/bugs/bug-standby-reads-uncertain-revision.md.
func TestTakeoverKeepsARevisionOfOutdatedDataUncertain(t *testing.T) {
	s := newTestSite(t)
	s.target.applyRestart(state.RestartCommand{})
	firstUncertain := s.source.getView().Position.Revision + 1
	for range 2 {
		s.source.requireApply(s.newPut("tail", "uncertain"))
	}
	s.source.applyRestart(state.RestartCommand{FirstUncertain: firstUncertain})
	revision := s.mirrorOneChange()
	s.takeOver(s.target, 0)
	requireEqual(t, "a read after the takeover is compacted", s.target.isReadCompacted(revision), true)
}

// See journal/bugs/bug-restored-tail-erases-writes.md.
func TestSeedKeepsWritesThatAnOutdatedBackupLacks(t *testing.T) {
	s := newTestSite(t)
	backup, firstUncertain := s.source.Capture(), s.source.getView().Position.Revision+1
	s.source.requireApply(s.newPut("first", "acknowledged"))
	s.source.mirrorTo(s.target)
	s.source.loadImage(backup)
	for range 2 {
		s.source.requireApply(s.newPut("tail", "uncertain"))
	}
	s.source.applyRestart(state.RestartCommand{FirstUncertain: firstUncertain})
	s.target.applyRestart(state.RestartCommand{})
	s.source.requireApply(state.Command{Control: &replication.Command{OpenLink: s.newSeedCommand(2)}})
	requireCode(t,
		s.target.Apply(&state.Command{Control: &replication.Command{BeginSeed: s.source.getStatus().GetSeedCommand()}}),
		kv.CodeRefused)
}

func TestInitAndLossyTakeoverRaiseTheVersionInTheirOwnEntry(t *testing.T) {
	apply := func(machine *state.Machine, command *replication.Command, supported version.Number) *state.View {
		result := machine.Apply(&state.Command{Control: command, Upgrade: state.GetControlUpgrade(command, supported)})
		requireEqual(t, "the error", result.Error, nil)
		return machine.GetView(state.PeerState{})
	}
	initialize := &replication.Command{Init: &replication.InitCommand{Keyspace: 7}}
	requireEqual(t, "the version",
		apply(state.NewStandby("a"), initialize, version.Current).Control.GetFeatureVersion(), version.Current)
	// A node of v0.2.0 would ignore the Upgrade.
	mixed := state.NewStandby("a")
	requireEqual(t, "IsOutdated", apply(mixed, initialize, version.Version3).Control.IsOutdated(), true)

	to := replication.Configuration{Epoch: 9, Primary: "a"}
	takeover := &replication.Command{
		Transition: &replication.Transition{Kind: replication.Takeover, To: to, LongestTTL: time.Second},
	}
	requireEqual(t, "locks are delayed", apply(mixed, takeover, 0).Control.LockDelayEnd > 0, true)
}

// A key that misses the CPU's cache takes about 0.5 µs to examine, and all other writes wait.
func TestWriteThatExaminesMillionsOfKeysIsRefusedFromVersion4(t *testing.T) {
	const keyCount, compareCount = 25_000, 101
	s := newTestSite(t)
	for index := range keyCount {
		s.source.requireApply(s.newPut(fmt.Sprintf("/k/%07d", index), ""))
	}
	compare := kv.Compare{Keys: kv.KeyRange{Key: []byte("/k/"), End: []byte("/k0")}, Field: kv.FieldVersion, Number: 1}
	applyWrite := func(compareCount int) state.Result {
		txn := &kv.TxnRequest{
			If:   slices.Repeat([]kv.Compare{compare}, compareCount),
			Then: []kv.Op{{Put: &kv.PutRequest{Key: []byte("/other")}}},
		}
		return s.source.Apply(new(s.newWrite(kv.Request{Op: kv.Op{Txn: txn}})))
	}
	requireEqual(t, "error before version 4", applyWrite(compareCount).Error, nil)
	s.source.requireApply(state.Command{
		Upgrade: &state.Upgrade{Version: version.Version4, SeedID: s.source.getView().Control.Link.SeedID},
	})
	requireCode(t, applyWrite(compareCount), kv.CodeReplyTooLarge)
	requireEqual(t, "error at the limit", applyWrite(compareCount-1).Error, nil)
}

// A replica of v0.3.0 supports version 4, and skips the command.
func TestFreezeNeedsVersion5(t *testing.T) {
	for number, isRefusedAsUnknown := range map[version.Number]bool{version.Version4: true, version.Version5: false} {
		machine, initialize := state.NewStandby("a"), &replication.Command{Init: &replication.InitCommand{Keyspace: 7}}
		machine.Apply(&state.Command{Control: initialize, Upgrade: state.GetControlUpgrade(initialize, number)})
		result := machine.Apply(&state.Command{Control: &replication.Command{Freeze: 7}})
		requireEqual(t, "the command is unknown", result.Error.Code == kv.CodeInvalidRequest, isRefusedAsUnknown)
	}
}
