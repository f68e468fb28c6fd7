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

var testTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// newObservation returns an empty cluster of two nodes, whose clocks all read now.
func newObservation(now time.Time) observation {
	seen := observation{now: now}
	for _, names := range [][]string{{"n1", "n2"}, {"n2", "n1"}} {
		seen.own.Nodes = append(seen.own.Nodes, cluster.NodeView{Status: &replication.Status{
			Cluster: "old", Node: names[0], ConnectedPeers: names[1:], IsLeader: names[0] == "n1",
			BuildVersion: version.Current, UnixMicroseconds: now.UnixMicro(),
		}})
	}
	return seen
}

func TestUnsafeRestoreIsRefused(t *testing.T) {
	for expected, change := range map[string]func(*Archive, *Options, *observation){
		"precedes the backup of 2027-01-01T00:00:01Z": func(a *Archive, _ *Options, _ *observation) {
			a.TakenAt = testTime.Add(time.Second)
		},
		"precedes the backup of 2027-01-01T00:01:00Z": func(a *Archive, _ *Options, _ *observation) {
			a.modifiedAt = testTime.Add(time.Minute)
		},
		"precedes the backup: its revision": func(a *Archive, _ *Options, _ *observation) {
			a.Revision = kv.Revision(testTime.UnixMicro() + 1)
		},
		"the clocks differ by over 5s: node n2": func(_ *Archive, _ *Options, o *observation) {
			o.own.Nodes[1].Status.UnixMicroseconds -= 6e6
		},
		"the clocks differ by over 5s: node n1": func(_ *Archive, _ *Options, o *observation) {
			o.now = testTime.Add(-time.Minute)
		},
		"TTL of 61 s, but --longest-ttl is 1m0s": func(a *Archive, _ *Options, _ *observation) {
			a.LongestTTLSeconds = 61
		},
		"omit node n2": func(_ *Archive, _ *Options, o *observation) {
			o.own.Nodes = o.own.Nodes[:1]
		},
		"every node must run": func(_ *Archive, _ *Options, o *observation) {
			o.own.Nodes[1].Age = time.Minute
		},
		"expected new": func(_ *Archive, options *Options, _ *observation) {
			options.Cluster = "new"
		},
		"pass --destroyed new": func(_ *Archive, options *Options, _ *observation) {
			options.Other = "new"
		},
		"node n1 of cluster new cannot be fenced": func(_ *Archive, options *Options, o *observation) {
			options.Other = "new"
			o.other.Nodes = []cluster.NodeView{{Status: &replication.Status{
				Cluster: "new", Node: "n1", Leader: "n1", IsLeader: true, BuildVersion: version.Version3,
				Control: replication.Control{Phase: replication.PhaseReady},
			}}}
		},
	} {
		a, options, seen := &Archive{}, &Options{}, newObservation(testTime)
		_, err := decideRestore(a, options, seen)
		testsupport.RequireNoError(t, err)
		change(a, options, &seen)
		if _, err := decideRestore(a, options, seen); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

// After a revision bump with a clock that was a year ahead, the clock alone would give every restore of one backup the
// same revisions.
func TestLaterRestoreOfOneBackupOutranksEarlier(t *testing.T) {
	for _, revision := range []kv.Revision{100, kv.Revision(testTime.AddDate(1, 0, 0).UnixMicro())} {
		a := &Archive{Summary: Summary{Revision: revision, TakenAt: testTime, Epoch: 4}}
		var decisions []*decision
		for _, elapsed := range []time.Duration{time.Minute, 2 * time.Minute} {
			chosen, err := decideRestore(a, &Options{}, newObservation(testTime.Add(elapsed)))
			testsupport.RequireNoError(t, err)
			decisions = append(decisions, chosen)
		}
		const writesPerMinute = 60_000_000
		if first, second := decisions[0], decisions[1]; first.bump < revision+writesPerMinute ||
			second.bump < first.bump+writesPerMinute || second.configuration.Epoch <= first.configuration.Epoch {
			t.Errorf("a backup of revision %d is restored as %+v and then as %+v", revision, first, second)
		}
	}
}

func TestGatewayAtAnOldAddressIsNoNode(t *testing.T) {
	options, seen := &Options{Other: "retired"}, newObservation(testTime)
	seen.other.Nodes = []cluster.NodeView{{Status: &replication.Status{Node: "gateway"}}}
	if _, err := decideRestore(&Archive{}, options, seen); err == nil ||
		!strings.Contains(err.Error(), "0 of its 1 nodes") {
		t.Errorf("error is %v, expected that no node answers", err)
	}
	options.IsOtherDestroyed = true
	_, err := decideRestore(&Archive{}, options, seen)
	testsupport.RequireNoError(t, err)
}
