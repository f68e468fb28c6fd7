package replication_test

import (
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func TestAnyLaterEpochFencesAnEarlierPrimary(t *testing.T) {
	type status = replication.Status
	for name, test := range map[string]struct {
		modify   func(from, to *status)
		isFenced bool
	}{
		"primary":       {func(_, _ *status) {}, true},
		"standby":       {func(from, _ *status) { from.Control.Configuration.Primary = "old" }, true},
		"unproven":      {func(from, _ *status) { from.Control.Restart.ID = 1 }, true},
		"async":         {func(_, to *status) { to.Control.Configuration.Mode = replication.ModeAsync }, true},
		"v0.1.0 backup": {func(_, to *status) { to.Control.Link.Keyspace = 8 }, true},
		"other site":    {func(_, to *status) { to.Control.Link.Keyspace, to.Instance = 8, 6 }, false},
		"reused target": {func(from, to *status) {
			slices.Reverse(from.Control.Link.Members)
			to.Control.Link.Keyspace = 8
		}, false},
		"same epoch": {func(_, to *status) { to.Control.Configuration.Epoch = 3 }, false},
	} {
		link := replication.Link{Keyspace: 7, Members: []replication.Member{{Name: "old", Instance: 5}, {Name: "new"}}}
		from := &status{Cluster: "new", Control: replication.Control{
			Phase: replication.PhaseReady, Link: link,
			Configuration: replication.Configuration{Epoch: 3, Primary: "new", Mode: replication.ModeAsync},
		}}
		to := &status{Cluster: "old", Instance: 5, Control: replication.Control{
			Phase: replication.PhaseReady, Link: replication.Link{Keyspace: 7},
			Configuration: replication.Configuration{Epoch: 1, Primary: "old"},
		}}
		test.modify(from, to)
		if fence := replication.GetFence(from, to); (fence != nil) != test.isFenced {
			t.Errorf("%s: the fence is %+v, expected one: %t", name, fence, test.isFenced)
		}
	}
}

// The source was instance 5 in its v0.1.0 backup, lost its disks, and was seeded as instance 6.
func TestBackupOfTheSourcesFirstInstanceIsFenced(t *testing.T) {
	target := &replication.Status{Cluster: "new", Control: replication.Control{
		Phase: replication.PhaseReady, Configuration: replication.Configuration{Epoch: 6, Primary: "new"},
		Link: replication.Link{
			Keyspace: 7, Members: []replication.Member{{Name: "old", Instance: 6, FirstInstance: 5}, {Name: "new"}},
		},
	}}
	backup := &replication.Status{Cluster: "old", Instance: 5, Control: replication.Control{
		Phase: replication.PhaseReady, Link: replication.Link{Keyspace: 8},
		Configuration: replication.Configuration{Epoch: 1, Primary: "old"},
	}}
	if replication.GetFence(target, backup) == nil {
		t.Error("GetFence returned nil for the backup")
	}
}

func TestWitnessFencesOnlyARestartThatHasLostChanges(t *testing.T) {
	at := func(sequence int) replication.Position {
		return replication.Position{Sequence: replication.Sequence(sequence), Revision: kv.Revision(sequence)}
	}
	// newStatus describes a primary that has restarted at the sequence base, in the branch id.
	newStatus := func(epoch replication.Epoch, id replication.BranchID, base int, isResumed bool) *replication.Status {
		status := &replication.Status{Cluster: "old", Control: replication.Control{
			Phase: replication.PhaseReady, Link: replication.Link{Keyspace: 7},
			Configuration: replication.Configuration{Epoch: epoch, Primary: "old"},
			Lineage:       replication.Lineage{{ID: id, Base: at(base)}},
		}}
		status.Position = replication.Position{Sequence: at(base + 5).Sequence, Revision: kv.Revision(id)}
		status.Visible = status.Position
		if !isResumed {
			status.Control.Restart = replication.Restart{ID: 1, Position: at(base)}
		}
		return status
	}
	for name, test := range map[string]struct {
		status   *replication.Status
		isFenced bool
	}{
		"reverted":                      {newStatus(1, 2000, 12, false), true},
		"reverted, and already resumed": {newStatus(1, 2000, 12, true), true},
		"restarted at the end":          {newStatus(1, 2000, 1000, false), false},
		"lagging in the last restart":   {newStatus(1, 1000, 10, false), false},
		"overridden":                    {newStatus(2, 2000, 12, true), false},
	} {
		for _, mode := range []replication.Mode{
			replication.ModeStandalone, replication.ModeAsync, replication.ModeSync,
		} {
			witness := replication.Witness{}
			witness.ObserveStatus(newStatus(1, 1000, 10, true))
			test.status.Control.Configuration.Mode = mode
			isFenced := test.isFenced && (mode == replication.ModeStandalone ||
				mode == replication.ModeAsync && test.status.Control.IsUnverified())
			if fence := witness.ObserveStatus(test.status); (fence != nil) != isFenced {
				t.Errorf("%s, %s: the fence is %+v, expected one: %t", name, mode, fence, isFenced)
			}
		}
	}

	// The witness sees no status between the restart and the orchestrator's verification. An override could have reused
	// the epoch only for a copy from before the witness's first status, which has the sequence 15.
	for base, isFenced := range map[int]bool{14: false, 15: true, 19: true, 20: false} {
		witness, status := replication.Witness{}, newStatus(1, 1000, 10, true)
		status.Control.Configuration.Mode = replication.ModeAsync
		witness.ObserveStatus(status)
		status.Visible.Sequence, status.Visible.Revision = 20, 1005
		witness.ObserveStatus(status)
		status = newStatus(1, 2000, base, true)
		status.Control.Configuration.Mode = replication.ModeAsync
		if fence := witness.ObserveStatus(status); (fence != nil) != isFenced {
			t.Errorf("verified at sequence %d: the fence is %+v, expected one: %t", base, fence, isFenced)
		}
	}

	// No override keeps the link, so there the witness may have started after the copy.
	type link = replication.Link
	for name, test := range map[string]struct {
		link     link
		isFenced bool
	}{
		"verified":              {link{Keyspace: 7, SeedID: 3, State: replication.LinkFollowing}, true},
		"overridden":            {link{Keyspace: 7, SeedID: 3, State: replication.LinkBroken}, false},
		"overridden and seeded": {link{Keyspace: 7, SeedID: 4, State: replication.LinkFollowing}, false},
	} {
		witness, status := replication.Witness{}, newStatus(1, 1000, 10, true)
		status.Control.Configuration.Mode = replication.ModeAsync
		status.Control.Link = link{Keyspace: 7, SeedID: 3, State: replication.LinkFollowing}
		witness.ObserveStatus(status)
		status = newStatus(1, 2000, 12, true)
		status.Control.Configuration.Mode, status.Control.Link = replication.ModeAsync, test.link
		if fence := witness.ObserveStatus(status); (fence != nil) != test.isFenced {
			t.Errorf("%s: the fence is %+v, expected one: %t", name, fence, test.isFenced)
		}
	}
}
