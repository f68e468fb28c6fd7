package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// requireSameContent scans every node of both clusters at the source's revision.
func (s *testSite) requireSameContent() {
	s.t.Helper()
	request := &replication.ScanRequest{Revision: s.source.do(&kv.Request{GetRevision: &kv.RevisionRequest{}}).Revision}
	var expected *replication.ScanResult
	for _, node := range slices.Concat(s.source.nodes, s.target.nodes) {
		testsupport.WaitUntil(s.t, testTimeout, "the node is ready", func() bool {
			status, _ := node.GetStatus(s.t.Context(), nil)
			return status.Control.Phase == replication.PhaseReady && status.Control.Link.SeedID == s.seedID
		})
		actual, err := node.Scan(s.source.newContext(), request)
		testsupport.RequireNoError(s.t, err)
		if expected == nil {
			expected = actual
		}
		if actual.KeyCount == 0 || !slices.Equal(actual.BucketHashes, expected.BucketHashes) {
			s.t.Fatalf("node has %d keys that differ from the source's %d", actual.KeyCount, expected.KeyCount)
		}
	}
}

func TestWritesThroughBothClustersTakeEachRevisionOnce(t *testing.T) {
	s := startSite(t)
	s.source.do(newPut("first", "value"))
	s.seed()

	var mutex sync.Mutex
	var revisions []kv.Revision
	var group sync.WaitGroup
	stop := make(chan struct{})
	for index, node := range slices.Concat(s.source.nodes, s.target.nodes) {
		other := slices.Concat(s.target.nodes, s.source.nodes)[index]
		ctx := s.source.newContext()
		group.Go(func() {
			for count := 0; ; count++ {
				select {
				case <-stop:
					return
				case <-time.After(2 * time.Millisecond):
				}
				key, value := fmt.Sprint("key", index), fmt.Sprint(count)
				written, err := node.Do(ctx, newPut(key, value))
				if err != nil {
					t.Errorf("put: %v", err)
					return
				}
				read, err := other.Do(ctx, newGet(key))
				if err != nil || len(read.Result.Range.KVs) != 1 ||
					read.Result.Range.KVs[0].ModRevision != written.Revision {
					t.Errorf("read through the other cluster returned %+v, %v; expected revision %d", read, err,
						written.Revision)
					return
				}
				mutex.Lock()
				revisions = append(revisions, written.Revision)
				mutex.Unlock()
			}
		})
	}
	for range 3 {
		time.Sleep(50 * time.Millisecond)
		s.promote()
		time.Sleep(50 * time.Millisecond)
		s.transition(s.target, replication.Detach, s.target, replication.ModeAsync)
		s.transition(s.target, replication.Reattach, s.target, replication.ModeSync)
		s.transition(s.target, replication.Rollback, s.source, replication.ModeAsync)
	}
	close(stop)
	group.Wait()

	slices.Sort(revisions)
	for index, revision := range revisions {
		if revision != kv.Revision(index+3) {
			t.Fatalf("write %d of %d has revision %d, expected %d", index, len(revisions), revision, index+3)
		}
	}
	s.requireSameContent()
}

func TestRetryOnTheOtherClusterReturnsTheOriginalReply(t *testing.T) {
	s := startSite(t)
	request := &kv.Request{ID: kv.RequestID{Writer: 9, Sequence: 1}, OldestPending: 1, Op: kv.Op{Txn: &kv.TxnRequest{
		If:   []kv.Compare{{Keys: kv.SingleKey("key"), Field: kv.FieldVersion}},
		Then: []kv.Op{newPut("key", "value").Op},
	}}}
	original := s.source.do(request)
	s.seed()
	s.promote()
	if retried := s.target.do(request); !retried.Result.Txn.Succeeded || retried.Revision != original.Revision {
		t.Fatalf("retry returned %+v at revision %d, expected success at revision %d", retried.Result.Txn,
			retried.Revision, original.Revision)
	}
	s.target.requireValue("key", "value", original.Revision)
}

func TestUnconfirmedWriteStaysInvisibleAndSurvivesForcedRollback(t *testing.T) {
	s := startSite(t)
	s.seed()
	s.promote()
	confirmed := s.target.do(newPut("key", "confirmed")).Revision

	s.stopBridge()
	result := make(chan *kv.Response, 1)
	ctx := s.target.newContext()
	go func() {
		response, _ := s.target.nodes[0].Do(ctx, newPut("key", "unconfirmed"))
		result <- response
	}()
	testsupport.WaitUntil(t, testTimeout, "the target has committed the write", func() bool {
		return s.target.getStatus(0).Position.Revision > confirmed
	})
	monotonic := newGet("key")
	monotonic.Monotonic = true
	if response := s.target.do(monotonic); response.Revision != confirmed ||
		string(response.Result.Range.KVs[0].Value) != "confirmed" {
		t.Fatalf("monotonic read returned %+v at revision %d before the source confirmed", response.Result.Range.KVs,
			response.Revision)
	}

	s.transition(s.source, replication.ForcedRollback, s.source, replication.ModeAsync)
	s.source.requireValue("key", "confirmed", confirmed)
	reused := s.source.do(newPut("other", "value")).Revision
	shortContext, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
	defer cancel()
	if response, err := s.target.nodes[0].Do(shortContext, newGet("other")); err == nil {
		t.Fatalf("the superseded target answered a linearizable read with %+v", response.Result.Range)
	}

	s.startBridge()
	if response := <-result; response == nil || response.Revision != reused+1 {
		t.Fatalf("the waiting write returned %+v, expected revision %d on the source", response, reused+1)
	}
	s.seed()
	s.requireSameContent()
}

func TestSeedCopiesHistoryAndLeases(t *testing.T) {
	s := startSite(t)
	lease := s.source.do(&kv.Request{Grant: &kv.GrantRequest{TTLSeconds: 600}}).Leases[0].ID
	leased := newPut("leased", "value")
	leased.Op.Put.Lease = lease
	s.source.do(leased)
	for index := range 8 {
		s.source.do(newPut(fmt.Sprint("large", index), strings.Repeat("x", 700<<10)))
	}
	deleted := s.source.do(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.SingleKey("large0")}}}).Revision
	s.source.do(&kv.Request{Compact: &kv.CompactRequest{Revision: deleted}})
	s.seed()
	s.promote()
	revoked := s.target.do(&kv.Request{Revoke: &kv.RevokeRequest{ID: lease}}).Revision

	session, err := s.target.nodes[1].Open(kv.Hello{Client: 1})
	testsupport.RequireNoError(t, err)
	defer session.Close()
	testsupport.RequireNoError(t,
		session.Send(&kv.SessionMessage{
			Attach: []kv.WatchRequest{{ID: 1, Keys: kv.Prefix("l"), StartRevision: deleted}},
		}))
	var actual []string
	for ctx := s.target.newContext(); len(actual) < 2; {
		update, err := session.Receive(ctx)
		testsupport.RequireNoError(t, err)
		for _, watch := range update.Watches {
			for _, event := range watch.Events {
				actual = append(actual, fmt.Sprint(event.Type, string(event.KV.Key), event.KV.ModRevision))
			}
		}
	}
	expected := []string{fmt.Sprint(kv.EventDelete, "large0", deleted), fmt.Sprint(kv.EventDelete, "leased", revoked)}
	if !slices.Equal(actual, expected) {
		t.Fatalf("watch from the compaction revision got %q, expected %q", actual, expected)
	}
	s.requireSameContent()
}

func TestBothClustersRestartFromDiskInSyncMode(t *testing.T) {
	s := startSite(t)
	before := s.source.do(newPut("before", "seed")).Revision
	s.seed()
	s.promote()
	after := s.target.do(newPut("after", "promote")).Revision
	s.source.stopAll()
	s.target.stopAll()
	s.source.startAll()
	s.target.startAll()
	s.target.requireNoReply(newGet("after"))
	s.source.requireNoReply(newGet("after"))
	s.source.resume()
	s.target.resumeOnceFollowed()
	testsupport.WaitUntil(t, testTimeout, "the target serves", func() bool { return s.target.getStatus(0).Serving })
	s.target.requireValue("before", "seed", before)
	s.source.requireValue("after", "promote", after)
	s.target.requireValue("last", "restart", s.source.do(newPut("last", "restart")).Revision)
}

func TestNodeThatMissedTheSeedCopiesAPeer(t *testing.T) {
	s := startSite(t)
	s.source.do(newPut("key", "value"))
	testsupport.WaitUntil(t, testTimeout, "the target has formed", func() bool {
		return !slices.ContainsFunc([]int{0, 1, 2}, func(index int) bool {
			status := s.target.getStatus(index)
			return status.Leader == "" || status.Recovering
		})
	})
	s.target.nodes[2].stop()
	s.seed()
	s.target.startNode(2)
	s.requireSameContent()
}

func TestRetentionLimitBreaksTheLinkAndANewSeedRepairsIt(t *testing.T) {
	s := startSite(t)
	s.openLink(100 << 10)
	s.waitUntilFollowing()
	s.stopBridge()
	written := s.source.do(newPut("key", strings.Repeat("x", 200<<10))).Revision
	if state := s.source.getStatus(0).Control.Link.State; state != replication.LinkBroken {
		t.Fatalf("link is %s past the retention limit, expected broken", state)
	}
	s.startBridge()
	s.target.requireValue("key", strings.Repeat("x", 200<<10), written)
	testsupport.WaitUntil(t, testTimeout, "the stale target stops serving", func() bool {
		return !s.target.getStatus(0).Serving
	})
	s.seed()
	s.requireSameContent()
}

func TestLeaseIsRenewedThroughTheStandbyAndExpiresAfterItsHolderStops(t *testing.T) {
	s := startSite(t)
	s.seed()
	grant := &kv.Request{Grant: &kv.GrantRequest{ID: 5, TTLSeconds: lease.MinTTLSeconds}}
	s.source.do(grant)
	var lastSentAt time.Time
	// renewThrough renews until during has returned, and for longer than the TTL.
	renewThrough := func(renewer, other *testCluster, during func()) {
		var group sync.WaitGroup
		var isDone atomic.Bool
		ctx := renewer.newContext()
		group.Go(func() {
			for count := 0; count < 30 || !isDone.Load(); count++ {
				time.Sleep(200 * time.Millisecond)
				lastSentAt = time.Now()
				response, err := renewer.nodes[0].Do(ctx, &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{6, 5}}})
				if err != nil || response.Leases[0].TTLSeconds != 0 ||
					response.Leases[1].TTLSeconds != lease.MinTTLSeconds {
					t.Errorf("renewal returned %+v, %v; expected TTLs 0 and %d", response, err, lease.MinTTLSeconds)
					return
				}
			}
		})
		defer group.Wait()
		defer isDone.Store(true)
		during()
		if _, err := other.nodes[0].Do(ctx, grant); !errors.Is(err, kv.ErrLeaseExists) {
			t.Errorf("grant of a live lease id through %s returned %v", other.name, err)
		}
	}
	renewThrough(s.target, s.source, func() {})
	renewThrough(s.source, s.target, s.promote)
	testsupport.WaitUntil(t, testTimeout, "the lease expires", func() bool {
		return s.source.do(&kv.Request{InspectLease: &kv.InspectLeaseRequest{ID: 5}}).Leases[0].TTLSeconds == 0
	})
	if elapsed := time.Since(lastSentAt); elapsed < lease.MinTTLSeconds*time.Second {
		t.Fatalf("lease expired %v after its last renewal was sent; its TTL is %d s", elapsed, lease.MinTTLSeconds)
	}
}
