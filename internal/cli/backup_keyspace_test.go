package cli

import (
	"testing"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/orchestrator/core"
	"github.com/zorvanne/cutover/internal/plan"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func TestBackupChoosesTheKeyspaceOfTheSite(t *testing.T) {
	newView := func(keyspace kv.KeyspaceID, members ...replication.Member) cluster.View {
		return cluster.View{Nodes: []cluster.NodeView{{Status: &replication.Status{Control: replication.Control{
			Phase: replication.PhaseReady, Link: replication.Link{Keyspace: keyspace, Members: members},
		}}}}}
	}
	for name, test := range map[string]struct {
		source, target cluster.View
		// expected is 0 for a failure.
		pin, recorded, expected kv.KeyspaceID
		primary                 kv.ClusterName
	}{
		"source":                   {source: newView(1), expected: 1},
		"linked target":            {target: newView(1, replication.Member{Name: "old"}), expected: 1},
		"foreign target, pinned":   {source: newView(1), target: newView(2), pin: 1, expected: 1},
		"foreign target, recorded": {source: newView(1), target: newView(2), recorded: 1, expected: 1},
		"foreign target":           {source: newView(1), target: newView(2)},
		"reused source, retired":   {source: newView(2), recorded: 1, primary: "new", expected: 1},
		"imported source":          {source: newView(2), recorded: 1, primary: "old", expected: 2},
		"only a foreign target":    {target: newView(2)},
	} {
		site := plan.Site{Keyspace: test.pin, Source: plan.Cluster{Name: "old"}, Target: plan.Cluster{Name: "new"}}
		record := core.Record{Keyspace: test.recorded}
		record.Transition.To.Primary = test.primary
		actual, err := chooseKeyspace(site, test.source, test.target, func() core.Record { return record })
		if actual != test.expected || (err != nil) != (test.expected == 0) {
			t.Errorf("%s: the keyspace is %d with error %v, expected %d", name, actual, err, test.expected)
		}
	}
}
