package store_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func (n *testNode) hasLogged(text string) bool {
	paths, _ := filepath.Glob(filepath.Join(n.directory, "*", "*.log"))
	return slices.ContainsFunc(paths, func(path string) bool {
		data, _ := os.ReadFile(path)
		return bytes.Contains(data, []byte(text))
	})
}

// pendingValue is the value of the write that startPendingWrite finds in the log.
const pendingValue = "pending-value"

// startPendingWrite stops the followers and sends request to the leader, whose index it returns. result receives the
// reply, or nil after an error.
func (c *testCluster) startPendingWrite(
	ctx context.Context, request *kv.Request,
) (leader int, result <-chan *kv.Response) {
	testsupport.WaitUntil(c.t, testTimeout, "a node leads", func() bool {
		leader = slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.GetRaftState().IsLeader })
		return leader >= 0
	})
	for offset := 1; offset < nodeCount; offset++ {
		c.nodes[(leader+offset)%nodeCount].stop()
	}
	running, responses := c.nodes[leader].Node, make(chan *kv.Response, 1)
	go func() {
		response, _ := running.Do(ctx, request)
		responses <- response
	}()
	testsupport.WaitUntil(c.t, testTimeout, "the leader has logged the write or stepped down", func() bool {
		return c.nodes[leader].hasLogged(pendingValue) || !running.GetRaftState().IsLeader
	})
	return leader, responses
}

// The followers' disks could be backups, and their lost history could have used the pending write's revision.
func TestRunningLeaderAcknowledgesNoUncertainRevision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "source", codec.V1, false)
	committed := c.do(newPut("key", "committed")).Revision
	leader, result := c.startPendingWrite(c.newContext(), newPut("key", pendingValue))
	for offset := 1; offset < nodeCount; offset++ {
		c.startNode((leader + offset) % nodeCount)
	}
	response := <-result
	if response == nil || response.Revision == committed+1 {
		t.Fatalf("the pending write returned %+v, expected a revision after the revision bump", response)
	}
	read := newGet("key")
	read.Op.Range.Revision = response.Revision
	if stored := c.do(read).Result.Range.KVs[0]; stored.Version != 2 || stored.ModRevision != response.Revision {
		t.Fatalf("the key is %+v, expected version 2 at revision %d", stored, response.Revision)
	}
}

// retryAfterRestart restarts every node while request is in the leader's log alone, and then repeats it.
// isUncertain is false if the leader stepped down before it logged request.
func (c *testCluster) retryAfterRestart(request *kv.Request) (isUncertain bool, err error) {
	committed := c.do(newPut("other", "committed")).Revision
	request.ID = kv.RequestID{Writer: 1, Sequence: 1}
	ctx, cancel := context.WithCancel(c.newContext())
	_, result := c.startPendingWrite(ctx, request)
	cancel()
	<-result
	c.stopAll()
	c.startAll()
	_, err = c.nodes[0].Do(c.newContext(), request)
	return c.do(newGet("key")).Result.Range.KVs[0].ModRevision == committed+1, err
}

func TestLockIsNotAcquiredAtAnUncertainRevision(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "source", codec.V1, false)
	put := newPut("key", pendingValue).Op
	put.Put.Lease = c.do(&kv.Request{Grant: &kv.GrantRequest{ID: 1, TTLSeconds: 600}}).Leases[0].ID
	isUncertain, err := c.retryAfterRestart(&kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{put}}}})
	if isUncertain && !errors.Is(err, kv.ErrUnknownOutcome) || !isUncertain && err != nil {
		t.Fatalf("the retry returned error %v; its revision is uncertain: %t", err, isUncertain)
	}
}

func TestRetryIsNotAcknowledgedAtAnUncertainRevision(t *testing.T) {
	t.Parallel()
	const maxAttemptCount = 10
	var isUncertain bool
	var err error
	for attempt := 0; attempt < maxAttemptCount && !isUncertain; attempt++ {
		isUncertain, err = startCluster(t, "source", codec.V1, false).retryAfterRestart(newPut("key", pendingValue))
	}
	testsupport.ExpectFailure(t, "bug-uncertain-revision-keeps-its-number", isUncertain && err == nil,
		"the put is acknowledged at a revision that a lost history may have used")
}
