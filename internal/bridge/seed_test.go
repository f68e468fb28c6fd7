package bridge

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/cluster"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestRestartedCopyIsNoProgress(t *testing.T) {
	highestChunks := make([]uint64, 1)
	for _, step := range []struct {
		chunkIndex uint64
		expected   bool
	}{{1, true}, {5, true}, {0, false}, {3, false}, {5, false}, {6, true}} {
		status := &replication.Status{
			Staged: replication.SeedProgress{SeedID: 1, Next: replication.SeedCursor{ChunkIndex: step.chunkIndex}},
		}
		if _, actual := countStaged(cluster.View{Nodes: []cluster.NodeView{{Status: status}}}, 1,
			highestChunks); actual != step.expected {
			t.Errorf("chunk %d counts as progress: %t, expected %t", step.chunkIndex, actual, step.expected)
		}
	}
}

func TestLargeSeedWaitsLongerForANodeThatIndexesIt(t *testing.T) {
	staged := replication.SeedProgress{SeedID: 1, Next: replication.SeedCursor{ChunkIndex: 5000}}
	complete := staged
	complete.Complete = true
	for name, test := range map[string]struct {
		status                 *replication.Status
		copyDuration, expected time.Duration
	}{
		"indexing":     {&replication.Status{Staged: staged}, 160 * time.Second, 20 * time.Second},
		"a short seed": {&replication.Status{Staged: staged}, time.Second, stragglerTimeout},
		"not started":  {&replication.Status{Staged: replication.SeedProgress{SeedID: 1}}, time.Hour, stragglerTimeout},
		"no answer":    {nil, time.Hour, stragglerTimeout},
	} {
		nodes := []cluster.NodeView{{Status: &replication.Status{Staged: complete}}, {Status: test.status}}
		if actual := getStragglerTimeout(cluster.View{Nodes: nodes}, 1, test.copyDuration); actual != test.expected {
			t.Errorf("%s: the seed waits %v, expected %v", name, actual, test.expected)
		}
	}
}
