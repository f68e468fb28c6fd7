package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

var errNoSpace = &kv.Error{Code: kv.CodeNoSpace}

func (c *testCluster) putKeys(count, keyBytes int) {
	for first := 0; first < count; first += 100 {
		txn := &kv.TxnRequest{}
		for index := range 100 {
			txn.Then = append(txn.Then,
				newPut(fmt.Sprintf("k%07d%s", first+index, strings.Repeat("k", keyBytes-8)), "").Op)
		}
		c.do(&kv.Request{Op: kv.Op{Txn: txn}})
	}
}

// restartWithSpace restarts one node at a time, so that the cluster stays verified.
func (c *testCluster) restartWithSpace(space store.Space) {
	c.space = space
	for index, node := range c.nodes {
		node.stop()
		c.startNode(index)
		testsupport.WaitUntil(c.t, testTimeout, "the node has caught up", func() bool {
			return !c.getStatus(index).Recovering
		})
	}
}

func TestBulkWriteCountsAsProgressOnBothClusters(t *testing.T) {
	s := startSite(t)
	s.source.putKeys(300, 8)
	s.seed()
	s.promote()
	nodes := slices.Concat(s.source.nodes, s.target.nodes)
	holdsOnAll := func(condition func(*replication.Status) bool) func() bool {
		return func() bool {
			return !slices.ContainsFunc(nodes, func(node *testNode) bool {
				status, _ := node.GetStatus(t.Context(), nil)
				return !condition(status)
			})
		}
	}
	// The lease clock's ticks give the source an entry to apply.
	s.target.do(&kv.Request{Grant: &kv.GrantRequest{TTLSeconds: 600}})
	s.target.do(newPut("key", "value"))
	testsupport.WaitUntil(t, testTimeout, "every node serves", holdsOnAll(func(status *replication.Status) bool {
		return status.Serving
	}))

	var isHung atomic.Bool
	var tasks []func(context.Context) error
	var blocked []*store.Node
	for _, node := range s.source.nodes {
		blocked = append(blocked, node.Node)
		tasks = append(tasks, func(ctx context.Context) error {
			return node.ExamineKeys(ctx, func() bool { return !isHung.Load() })
		})
	}
	t.Cleanup(store.BlockApply(blocked))
	startTasks(t, append(tasks, func(ctx context.Context) error {
		_, err := s.target.nodes[0].Do(ctx, newPut("key", "blocked"))
		return err
	})...)
	testsupport.WaitUntil(t, testTimeout, "every node serves without contact",
		holdsOnAll(func(status *replication.Status) bool {
			return status.PeerContactAge > 2*time.Second && status.Serving && status.BulkProgressAge > 0 &&
				status.BulkProgressAge < time.Second
		}))
	isHung.Store(true)
	testsupport.WaitUntil(t, testTimeout, "no node serves", holdsOnAll(func(status *replication.Status) bool {
		return !status.Serving && status.BulkProgressAge > time.Second
	}))
}

func TestRevisionLargerThanAPageIsSeededAndMirrored(t *testing.T) {
	s := startSite(t)
	deleteAll := &kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.Prefix("k")}}}
	s.source.putKeys(1000, 5000)
	s.source.do(deleteAll)
	s.seed()
	s.promote()
	s.target.putKeys(1000, 5000)
	revision := s.target.do(deleteAll).Revision
	testsupport.WaitUntil(t, testTimeout, "the source has the delete", func() bool {
		return s.source.getStatus(0).Position.Revision == revision
	})
	if source, target := s.source.getStatus(0), s.target.getStatus(0); source.KeyCount != 0 ||
		source.DatabaseBytes != target.DatabaseBytes {
		t.Fatalf("the source has %d keys and %d bytes, expected 0 and %d", source.KeyCount, source.DatabaseBytes,
			target.DatabaseBytes)
	}
}

func TestPrimaryCompactsWithinTheSmallerClustersLimit(t *testing.T) {
	s := startSite(t)
	s.source.restartWithSpace(store.Space{MemoryBytes: 1 << 30, MinHistory: time.Second})
	s.target.restartWithSpace(store.Space{MemoryBytes: 4 << 20, MinHistory: time.Second})
	if limit := s.source.getStatus(0).MaxDatabaseBytes; limit != 256<<20 {
		t.Fatalf("the limit of the source alone is %d, expected a quarter of its memory", limit)
	}
	s.seed()
	testsupport.WaitUntil(t, testTimeout, "the source has the target's limit", func() bool {
		return s.source.getStatus(0).MaxDatabaseBytes == 1<<20
	})
	if limit := s.source.getStatus(0).MaxRetainedBytes; limit != 128<<20 {
		t.Fatalf("the limit on retained changes is %d, expected an eighth of the source's memory", limit)
	}

	value := strings.Repeat("v", 100<<10)
	put := func(key string) error {
		_, err := s.source.nodes[0].Do(s.source.newContext(), newPut(key, value))
		if err != nil && !errors.Is(err, errNoSpace) {
			t.Fatal(err)
		}
		return err
	}
	for range 25 {
		testsupport.WaitUntil(t, testTimeout, "a compaction makes room for the put", func() bool {
			return put("key") == nil
		})
	}
	for index := range 10 {
		testsupport.WaitUntil(t, testTimeout, "a compaction makes room for the key", func() bool {
			return put(fmt.Sprint(index)) == nil
		})
	}
	if err := put("other"); err == nil || !s.source.getStatus(0).IsDatabaseFull() {
		t.Fatalf("with 11 keys of 100 KiB, a put returned %v and the status is %+v", err, s.source.getStatus(0))
	}
}

func TestVerificationHoldsBackAutomaticCompaction(t *testing.T) {
	s := startSite(t)
	s.source.restartWithSpace(store.Space{MinHistory: time.Second, MaxHistory: time.Second})
	s.source.do(newPut("key", "1"))
	scanned := s.source.do(newPut("key", "2")).Revision
	_, err := s.source.nodes[1].Scan(s.source.newContext(), &replication.ScanRequest{Revision: scanned})
	testsupport.RequireNoError(t, err)
	s.source.do(newPut("key", "3"))
	testsupport.WaitUntil(t, testTimeout, "old history is compacted", func() bool {
		return s.source.getStatus(0).Compaction >= scanned
	})
	time.Sleep(3 * time.Second)
	if compaction := s.source.getStatus(0).Compaction; compaction != scanned {
		t.Fatalf("the compaction is at revision %d, expected it to stop at the scanned revision %d", compaction,
			scanned)
	}
}

func TestIdleSessionCarriesTheSequence(t *testing.T) {
	s := startSite(t)
	s.source.do(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.SingleKey("missing")}}})
	session, err := s.source.nodes[0].Open(kv.Hello{Client: 1})
	testsupport.RequireNoError(t, err)
	defer session.Close()
	expected := s.source.getStatus(0).Visible
	for ctx := s.source.newContext(); ; {
		update, err := session.Receive(ctx)
		testsupport.RequireNoError(t, err)
		if update.Progress == expected.Revision && update.Sequence >= kv.ChangeSequence(expected.Sequence) {
			return
		}
	}
}
