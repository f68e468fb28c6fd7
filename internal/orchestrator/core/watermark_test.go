package core

import (
	"strings"
	"testing"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

func TestWatermarkIsComparedWithTheBranchThatSpansIt(t *testing.T) {
	newBranch := func(id, parent replication.BranchID, sequence replication.Sequence,
		revision kv.Revision) replication.Branch {
		return replication.Branch{
			ID: id, Parent: parent, Base: replication.Position{Sequence: sequence, Revision: revision},
		}
	}
	site := &observedSite{watermark: Watermark{
		Keyspace: 1, Epoch: 1, Branch: 2, Position: replication.Position{Sequence: 20, Revision: 2010},
	}}
	site.record.Transition.To.Epoch = 1
	first, observed := newBranch(1, 0, 3, 3), newBranch(2, 1, 9, 1005)
	for name, test := range map[string]struct {
		lineage replication.Lineage
		// expected is part of the description, or "" without a loss.
		expected string
	}{
		"no restart": {replication.Lineage{first, observed}, ""},
		"two restarts": {
			replication.Lineage{first, observed, newBranch(3, 2, 20, 2010), newBranch(4, 3, 40, 3019)}, "",
		},
		"the lineage has dropped the observed branch": {replication.Lineage{first, newBranch(4, 3, 40, 3019)}, ""},
		"revert": {replication.Lineage{first, observed, newBranch(3, 2, 15, 2005)}, "back at revision 2005"},
		"revert and restart": {
			replication.Lineage{first, observed, newBranch(3, 2, 15, 2005), newBranch(4, 3, 40, 3024)},
			"back at revision 2005",
		},
		"revert to an earlier branch and restart": {
			replication.Lineage{first, newBranch(3, 1, 5, 1001), newBranch(4, 3, 40, 3034)}, "back at revision 1001",
		},
	} {
		for _, phase := range []replication.Phase{replication.PhaseReady, replication.PhaseFenced} {
			status := &replication.Status{Position: replication.Position{Sequence: 50, Revision: 4009}}
			control := &status.Control
			control.Phase, control.Lineage, control.Link.Keyspace, control.Configuration.Epoch = phase, test.lineage, 1,
				1
			description := site.describeMissedWatermark(new(observedCluster), status)
			if (description == "") != (test.expected == "") || !strings.Contains(description, test.expected) {
				t.Errorf("%s, phase %s: the loss is %q, expected %q", name, phase, description, test.expected)
			}
		}
	}
}
