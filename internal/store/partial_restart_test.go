package store_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/codec"
	"github.com/zorvanne/cutover/internal/testsupport"
	"github.com/zorvanne/cutover/kv"
)

func (n *testNode) hasLogged(text string) bool {
	paths, _ := filepath.Glob(filepath.Join(n.directory, "*", "*.log"))
	return slices.ContainsFunc(paths, func(path string) bool {
		data, _ := os.ReadFile(path)
		return bytes.Contains(data, []byte(text))
	})
}

// The followers' disks could be backups, and their lost history could have used the pending write's revision.
func TestRunningNodeAcknowledgesNoUncertainRevision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "source", codec.V1, false)
	committed := c.do(newPut("key", "committed")).Revision
	var leader int
	testsupport.WaitUntil(t, testTimeout, "a node leads", func() bool {
		leader = slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.GetRaftState().IsLeader })
		return leader >= 0
	})
	running, followers := c.nodes[leader], []int{(leader + 1) % nodeCount, (leader + 2) % nodeCount}
	for _, index := range followers {
		c.nodes[index].stop()
	}
	var response *kv.Response
	ctx, result := c.newContext(), make(chan error, 1)
	go func() {
		var err error
		response, err = running.Do(ctx, newPut("key", "pending-value"))
		result <- err
	}()
	testsupport.WaitUntil(t, testTimeout, "the leader has logged the write or stepped down", func() bool {
		return running.hasLogged("pending-value") || !running.GetRaftState().IsLeader
	})
	for _, index := range followers {
		c.startNode(index)
	}
	err := <-result
	switch stored := c.do(newGet("key")).Result.Range.KVs[0]; {
	case stored.Version != 2:
		t.Fatalf("the key is %+v, expected version 2", stored)
	case stored.ModRevision == committed+1 && !errors.Is(err, kv.ErrUnknownOutcome):
		t.Fatalf("the write at the uncertain revision %d returned %+v and error %v, expected an unknown outcome", stored.ModRevision, response, err)
	case stored.ModRevision != committed+1 && err != nil:
		t.Fatalf("the write after the jump failed: %v", err)
	}
}
