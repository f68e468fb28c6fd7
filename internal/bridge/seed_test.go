package bridge

import (
	"testing"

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
