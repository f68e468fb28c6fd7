package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/flow/budget"
	"github.com/zorvanne/cutover/internal/store"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// startLoadedCluster returns a cluster whose nodes all have 20,000 keys under "data/".
func startLoadedCluster(t *testing.T) *testCluster {
	c := startCluster(t, "source", codec.V2, false)
	for outer := range 4 {
		nested := make([]kv.Op, 100)
		for inner := range nested {
			nested[inner].Txn = &kv.TxnRequest{}
			for index := range 25 {
				for _, suffix := range "ab" {
					key := fmt.Sprint("data/", outer, "/", inner, "/", index, suffix)
					nested[inner].Txn.Then = append(nested[inner].Txn.Then, newPut(key, "").Op)
				}
			}
		}
		c.do(&kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: nested[:50]}}})
		c.do(&kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: nested[50:]}}})
	}
	for _, node := range c.nodes {
		_, err := node.Do(c.newContext(), newGet("barrier"))
		testsupport.RequireNoError(t, err)
	}
	return c
}

// newGuardedPut returns a put that compares each key under "data/" compareCount times.
func newGuardedPut(key string, compareCount int) *kv.Request {
	compare := kv.Compare{Keys: kv.Prefix("data/"), Field: kv.FieldVersion, Operator: kv.Greater}
	return &kv.Request{Group: "scanners", Op: kv.Op{Txn: &kv.TxnRequest{
		If: slices.Repeat([]kv.Compare{compare}, compareCount), Then: []kv.Op{newPut(key, "").Op},
	}}}
}

func (c *testCluster) countKeys(prefix string) int64 {
	return c.do(&kv.Request{Op: kv.Op{Range: &kv.RangeRequest{Keys: kv.Prefix(prefix), CountOnly: true}}}).
		Result.Range.Count
}

func TestAbandonedWritesKeepTheirSlotsUntilTheyAreApplied(t *testing.T) {
	for _, test := range []struct {
		name                           string
		compareCount, writesPerAttempt int
		// maxAppliedCount is what fits the slots of the class.
		maxAppliedCount int64
	}{{"fast", 0, 1000, 2048}, {"slow", 1, 50, 16}} {
		t.Run(test.name, func(t *testing.T) {
			c := startLoadedCluster(t)
			node := c.nodes[0].Node
			unblock := store.BlockApply([]*store.Node{node})
			for attempt := range 5 {
				var writers sync.WaitGroup
				for index := range test.writesPerAttempt {
					request := newGuardedPut(fmt.Sprint("result/", attempt, "/", index), test.compareCount)
					request.Timeout = 100 * time.Millisecond
					writers.Go(func() { _, _ = node.Do(t.Context(), request) })
				}
				writers.Wait()
			}
			unblock()
			// This write needs one of the slots, and follows the others in the log.
			c.do(newGuardedPut("last", test.compareCount))
			if count := c.countKeys("result/"); count > test.maxAppliedCount {
				t.Fatalf("%d writes were waiting for the blocked applier; expected at most %d", count,
					test.maxAppliedCount)
			}
		})
	}
}

func TestAbandonedWritesKeepTheirSlotsUntilTheStandbyHasThem(t *testing.T) {
	const slotCount = 2048
	s := startSite(t)
	s.seed()
	s.promote()
	confirmed := s.target.do(newPut("key", "confirmed")).Revision
	s.stopBridge()
	for range 8 {
		var writers sync.WaitGroup
		for range slotCount / 2 {
			request := newPut("key", "abandoned")
			request.Timeout = 200 * time.Millisecond
			writers.Go(func() { _, _ = s.target.nodes[0].Do(t.Context(), request) })
		}
		writers.Wait()
	}
	if count := s.target.getStatus(0).Position.Revision - confirmed; count > slotCount {
		t.Errorf("%d writes are waiting for the standby; expected at most %d", count, slotCount)
	}
	s.startBridge()
	_, err := s.target.nodes[0].Do(s.target.newContext(), newPut("key", "last"))
	testsupport.RequireNoError(t, err)
}

func TestExclusiveWriteWaitsForAnotherNodesUntilTheTimeout(t *testing.T) {
	const compareCount = 20
	c := startLoadedCluster(t)
	holder, waiter := c.nodes[0], c.nodes[1]
	startedAt, unblock := time.Now(), sync.OnceFunc(store.BlockApply([]*store.Node{holder.Node}))
	defer unblock()
	held := make(chan error, 1)
	go func() {
		_, err := holder.Do(c.newContext(), newGuardedPut("first", compareCount))
		held <- err
	}()
	testsupport.WaitUntil(t, testTimeout, "the first node holds the lock",
		func() bool { return waiter.CountApplyLockRequests() == 1 })

	_, err := waiter.Do(c.newContext(), newGuardedPut("second", compareCount))
	testsupport.RequireNoError(t, err)
	if elapsed := time.Since(startedAt); elapsed < store.ApplyLockTimeout {
		t.Fatalf("the second write ended after %v; expected it to wait %v for the holder", elapsed,
			store.ApplyLockTimeout)
	}
	unblock()
	testsupport.RequireNoError(t, <-held)
	testsupport.WaitUntil(t, testTimeout, "both writes have released the lock",
		func() bool { return c.nodes[2].CountApplyLockRequests() == 0 })
}

func TestWriteWithALargeReplyStartsOnlyWhenThatHasRoom(t *testing.T) {
	const poolBytes = 4 << 20
	c := startLoadedCluster(t)
	pools := budget.New(budget.Limits{budget.Requests: 1 << 30, budget.Replies: poolBytes})
	other, own := pools.OpenAccount(func() {}), pools.OpenAccount(func() {})
	defer own.Close()
	other.Charge(budget.Replies, poolBytes)
	write := func(ctx context.Context) error {
		var call budget.Call
		call.Start(own, 0)
		defer func() { call.Finish(0).Release() }()
		_, err := call.Do(ctx, &kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{
			Then: []kv.Op{newPut("member", "").Op, {Range: &kv.RangeRequest{Keys: kv.Prefix("data/")}}},
		}}}, c.nodes[0].Do)
		return err
	}

	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if err := write(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the write ended with %v; expected it to wait for the full pool", err)
	}
	c.do(newGuardedPut("same class", 1))
	if c.countKeys("member") != 0 {
		t.Fatal("the write was applied; expected it to wait until its reply has room")
	}
	other.Close()
	testsupport.RequireNoError(t, write(c.newContext()))
	if used := pools.GetUsage().Used; used != (budget.Limits{}) {
		t.Fatalf("the pools hold %v after the last call; expected nothing", used)
	}
}
