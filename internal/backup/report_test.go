package backup

import (
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func newControl(epoch replication.Epoch, primary kv.ClusterName, members ...kv.ClusterName) replication.Control {
	control := replication.Control{
		Phase: replication.PhaseFenced, Configuration: replication.Configuration{Epoch: epoch, Primary: primary},
	}
	for _, name := range members {
		control.Link.State = replication.LinkBroken
		control.Link.Members = append(control.Link.Members, replication.Member{Name: name})
	}
	return control
}

func TestRestoreNeedsThePlanOfTheLatestMigration(t *testing.T) {
	earlier, later := newControl(3, "new", "old", "new"), newControl(7, "third")
	namesake := newControl(6, "old", "new", "old")
	namesake.Topology.Clusters = []kv.ClusterTopology{{Name: "old", Nodes: []kv.Server{{Address: "elsewhere:1"}}}}
	for name, test := range map[string]struct {
		saved, other  replication.Control
		report        Report
		isSoleCluster bool
		expected      string
	}{
		"current plan":       {saved: earlier, other: earlier},
		"other's primary":    {saved: earlier, other: later, expected: "cluster new shows that at epoch 7"},
		"other's standby":    {other: newControl(5, "new", "new", "third"), expected: "had a cluster third"},
		"reused name":        {other: namesake, expected: "had a cluster old"},
		"backup's primary":   {saved: later, other: earlier, expected: "the backup shows"},
		"gateway's primary":  {report: Report{Party: "a gateway", Control: later}, expected: "a gateway shows"},
		"earlier migration":  {saved: newControl(1, "first"), other: earlier},
		"operator's promise": {saved: later, isSoleCluster: true},
		"running primary": {
			report: Report{Control: later, IsRunningPrimary: true}, isSoleCluster: true, expected: "a second one",
		},
	} {
		for _, isImport := range []bool{false, true} {
			a, seen := &Archive{header: replication.Header{Control: test.saved}}, newObservation(testTime)
			seen.other.Nodes = []cluster.NodeView{{Status: &replication.Status{
				Cluster: "new", IsLeader: true, BuildVersion: version.Current, Control: test.other,
			}}}
			_, err := decideRestore(a, &Options{
				Cluster: "old", Other: "new", IsSoleCluster: test.isSoleCluster, IsImport: isImport,
				Reports: []Report{test.report},
			}, seen)
			if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
				t.Errorf("%s, with isImport %t: error is %v, expected %q", name, isImport, err, test.expected)
			}
		}
	}
}

func TestRestoreRefusesAnotherKeyspaceThanThePin(t *testing.T) {
	for keyspace, isRefused := range map[kv.KeyspaceID]bool{0: false, 7: false, 8: true} {
		_, err := decideRestore(&Archive{Summary: Summary{Keyspace: keyspace}}, &Options{Keyspace: 7},
			newObservation(testTime))
		if (err != nil) != isRefused {
			t.Errorf("a backup of keyspace %d under the pin 7 returned %v", keyspace, err)
		}
	}
}

// Each restore begins as soon as the previous one is complete. The last one hears of none of them.
func TestUninformedRestoreOutranksEveryEarlierOne(t *testing.T) {
	const restoreCount = 6
	now, previous := testTime, replication.Epoch(0)
	for index := range restoreCount {
		options := &Options{IsTarget: index%3 == 1}
		if index < restoreCount-1 {
			options.Reports = []Report{{Control: newControl(previous, "old")}}
		}
		chosen, err := decideRestore(&Archive{}, options, newObservation(now))
		testsupport.RequireNoError(t, err)
		if delay := chosen.completeAt.Sub(now); chosen.configuration.Epoch <= previous || delay > 2*time.Second {
			t.Fatalf("restore %d has epoch %d after a wait of %v, expected one above %d within 2 s", index,
				chosen.configuration.Epoch, delay, previous)
		}
		now, previous = chosen.completeAt, chosen.configuration.Epoch
	}
}

func TestTooEarlyBackupTimeDoesNotOutrankALaterRestore(t *testing.T) {
	takenAt := testTime.Add(-time.Hour)
	revision := kv.Revision(takenAt.UnixMicro())
	for _, recorded := range []time.Time{{}, takenAt, testTime.AddDate(1, 0, 0)} {
		first, err := decideRestore(&Archive{Summary: Summary{Revision: revision, TakenAt: recorded}},
			&Options{BackupTime: takenAt.AddDate(0, -1, 0)}, newObservation(testTime))
		testsupport.RequireNoError(t, err)
		second, err := decideRestore(&Archive{Summary: Summary{Revision: revision, TakenAt: takenAt}}, &Options{},
			newObservation(testTime.Add(time.Minute)))
		testsupport.RequireNoError(t, err)
		if second.bump <= first.bump || first.bump < kv.Revision(testTime.UnixMicro()) {
			t.Errorf("with the recorded time %v, revision %d follows %d", recorded, second.bump, first.bump)
		}
	}
}

func TestRestoreWithEveryClockBehindOutranksAReportedRevision(t *testing.T) {
	reported := kv.Revision(testTime.Add(time.Hour).UnixMicro())
	chosen, err := decideRestore(&Archive{}, &Options{Reports: []Report{{Revision: reported}}},
		newObservation(testTime))
	if err != nil || chosen.bump <= reported {
		t.Errorf("the decision is %+v with error %v, expected a revision above %d", chosen, err, reported)
	}
}

func TestSlowClockAtTheBackupDoesNotMoveARestoreAheadOfTheClock(t *testing.T) {
	bumpedAt := testTime.Add(-time.Minute)
	a := &Archive{Summary: Summary{Revision: kv.Revision(bumpedAt.UnixMicro()) + 9, TakenAt: testTime.Add(-time.Hour)}}
	a.header.Control.Lineage = replication.Lineage{{ID: replication.BranchID(bumpedAt.UnixMicro())}}
	chosen, err := decideRestore(a, &Options{}, newObservation(testTime))
	if err != nil || chosen.bump != kv.Revision(testTime.UnixMicro()) {
		t.Errorf("the decision is %+v with error %v, expected a bump to %d", chosen, err, testTime.UnixMicro())
	}
}

func TestRestoreRecordsTheHighestTopologyVersion(t *testing.T) {
	a := &Archive{}
	a.header.Control.Topology.Version = 1 << 40
	chosen, err := decideRestore(a, &Options{}, newObservation(testTime))
	if err != nil || chosen.record.TopologyVersion != 1<<40 {
		t.Errorf("the decision is %+v with error %v, expected the backup's topology version", chosen, err)
	}
}
