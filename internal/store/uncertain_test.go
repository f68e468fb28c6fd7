package store_test

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// copyDirectory returns a copy of the directory of a node that is not writing.
// Like a volume snapshot, it is not detected.
func (c *testCluster) copyDirectory(directory string) string {
	backup := c.t.TempDir()
	testsupport.RequireNoError(c.t, os.CopyFS(backup, os.DirFS(directory)))
	testsupport.RequireNoError(c.t, consensus.AdoptDiskCopy(backup))
	return backup
}

// startWatch returns a function that waits for the first event of a watch of all keys after cursor, or for its end.
func (c *testCluster) startWatch(index int, cursor kv.Revision) func() (*kv.Event, *kv.Error) {
	session, err := c.nodes[index].Open(kv.Hello{})
	testsupport.RequireNoError(c.t, err)
	c.t.Cleanup(session.Close)
	testsupport.RequireNoError(c.t,
		session.Send(&kv.SessionMessage{
			Attach: []kv.WatchRequest{{ID: 1, Keys: kv.Prefix(""), StartRevision: cursor + 1, Resume: true}},
		}))
	return func() (*kv.Event, *kv.Error) {
		for ctx := c.newContext(); ; {
			update, err := session.Receive(ctx)
			testsupport.RequireNoError(c.t, err)
			if len(update.Watches) > 0 {
				return &update.Watches[0].Events[0], nil
			}
			if len(update.Ended) > 0 {
				return nil, &update.Ended[0].Error
			}
		}
	}
}

func TestUncommittedEntryOfABackupIsNotTakenForTheLostWrite(t *testing.T) {
	for name, isLeaderCopied := range map[string]bool{
		"each node's own backup": false, "the leader's backup on every node": true,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "source", codec.V1, false)
			committed := c.do(newPut("key", "committed")).Revision
			for _, node := range c.nodes {
				_, err := node.Do(c.newContext(), newGet("key"))
				testsupport.RequireNoError(t, err)
			}
			leader := slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.GetRaftState().IsLeader })
			first, second := (leader+1)%nodeCount, (leader+2)%nodeCount
			c.nodes[first].stop()
			c.nodes[second].stop()
			ctx, cancel := context.WithTimeout(t.Context(), 250*time.Millisecond)
			defer cancel()
			if _, err := c.nodes[leader].Do(ctx, newPut("key", "uncommitted")); err == nil {
				t.Fatal("a leader without a quorum acknowledged a write")
			}
			c.stopAll()
			// The other two may have elected a leader after this backup, which gave that revision to another write.
			lostCursor, leaderDirectory := committed+1, c.nodes[leader].directory
			for _, node := range c.nodes {
				if isLeaderCopied {
					node.directory = c.copyDirectory(leaderDirectory)
				}
			}
			c.startAll()
			waitForEarlyWatch := c.startWatch(first, lostCursor)
			later := c.do(newPut("later", "value")).Revision
			if pairs := c.do(newGet("key")).Result.Range.KVs; pairs[0].ModRevision != lostCursor {
				t.Fatalf("the key is %+v, expected the uncommitted write at revision %d", pairs[0], lostCursor)
			}

			for _, waitForWatch := range []func() (*kv.Event, *kv.Error){
				waitForEarlyWatch, c.startWatch(second, lostCursor),
			} {
				if event, end := waitForWatch(); end == nil || end.Code != kv.CodeCompacted ||
					end.CompactRevision <= lostCursor || end.CompactRevision >= later {
					t.Errorf("a watch with cursor %d got event %+v and error %+v, expected the compacted error with "+
						"the end of the gap", lostCursor, event, end)
				}
			}
			read := newGet("key")
			read.Op.Range.Revision = lostCursor
			if response, err := c.nodes[0].Do(c.newContext(), read); err == nil ||
				kv.ConvertError(err).Code != kv.CodeCompacted {
				t.Errorf("a read at revision %d returned %+v and error %v, expected the compacted error", lostCursor,
					response, err)
			}
			if isLeaderCopied {
				return // One log proves nothing about its entries.
			}
			if event, end := c.startWatch(second, committed)(); event == nil || event.KV.ModRevision != lostCursor {
				t.Errorf("a watch with cursor %d got event %+v and error %+v, expected the event of revision %d",
					committed, event, end, lostCursor)
			}
		})
	}
}
