package replication_test

import (
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/test/testsupport"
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

// The source was instance 5 in its v0.1.0 backup, lost its disks, and was seeded as instance 6. See
// journal/bugs/bug-reseeded-source-not-fenced.md.
func TestKnownIssueBridgeMissesABackupOfAnEarlierInstance(t *testing.T) {
	target := &replication.Status{Cluster: "new", Control: replication.Control{
		Phase: replication.PhaseReady, Configuration: replication.Configuration{Epoch: 6, Primary: "new"},
		Link: replication.Link{Keyspace: 7, Members: []replication.Member{{Name: "old", Instance: 6}, {Name: "new"}}},
	}}
	backup := &replication.Status{Cluster: "old", Instance: 5, Control: replication.Control{
		Phase: replication.PhaseReady, Link: replication.Link{Keyspace: 8},
		Configuration: replication.Configuration{Epoch: 1, Primary: "old"},
	}}
	testsupport.ExpectFailure(t, "bug-reseeded-source-not-fenced", replication.GetFence(target, backup) == nil,
		"a bridge does not fence the backup")
}
