package store_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func newGrant(id kv.LeaseID, ttlSeconds int64) *kv.Request {
	return &kv.Request{Grant: &kv.GrantRequest{ID: id, TTLSeconds: ttlSeconds}}
}

func (c *testCluster) deleteAndCompact(key string) {
	deleted := c.do(&kv.Request{Op: kv.Op{Delete: &kv.DeleteRequest{Keys: kv.SingleKey(key)}}})
	if deleted.Result.Delete.DeletedCount != 1 {
		c.t.Fatalf("key %q did not exist", key)
	}
	c.do(&kv.Request{Compact: &kv.CompactRequest{Revision: c.do(newPut("updated", key)).Revision}})
}

func (s *testSite) requirePromoteRefused() {
	s.t.Helper()
	to := replication.Configuration{
		Epoch: s.configuration.Epoch + 1, Primary: s.target.name, Mode: replication.ModeSync,
	}
	command := &replication.Command{
		Transition: &replication.Transition{Kind: replication.Promote, From: s.configuration.Epoch, To: to},
	}
	if _, err := s.source.nodes[0].Execute(s.source.newContext(), command); !errors.Is(err, kv.ErrRefused) {
		s.t.Fatalf("promote returned %v, expected a refusal", err)
	}
}

// https://github.com/etcd-io/etcd/issues/13271, and https://github.com/vitessio/vitess/issues/6951 for the promote.
func TestBridgeRestartsDuringTheCopyAndTheMirrorMissNothing(t *testing.T) {
	s := startSite(t)
	for index := range 8 {
		s.source.do(newPut(fmt.Sprint("large", index), strings.Repeat("x", 600<<10)))
	}
	// The three nodes need 14 MiB in all, and a quorum over 9 MiB.
	s.link.stallAfter(6 << 20)
	s.openLink(1 << 30)
	testsupport.WaitUntil(t, testTimeout, "the copy stalls", s.link.isStalled)
	s.requirePromoteRefused()
	s.stopBridge()
	s.link.heal()
	s.source.deleteAndCompact("large0")
	s.startBridge()
	s.waitUntilFollowing()

	s.stopBridge()
	s.source.deleteAndCompact("large7")
	s.startBridge()
	s.requireSameContent()
}

// https://github.com/etcd-io/etcd/issues/9569
func TestUnresponsiveMirrorShowsLagRefusesPromoteAndRecovers(t *testing.T) {
	s := startSite(t)
	s.seed()
	s.link.stallAfter(0)
	time.Sleep(300 * time.Millisecond)
	var written kv.Revision
	testsupport.WaitUntil(t, testTimeout, "the source reports 2 s of lag and the target stops serving", func() bool {
		written = s.source.do(newPut("key", "value")).Revision
		return s.source.getStatus(0).Lag > 2*time.Second && !s.target.getStatus(0).Serving
	})
	s.requirePromoteRefused()
	s.link.heal()
	testsupport.WaitUntil(t, testTimeout, "the lag is gone", func() bool {
		return s.source.getStatus(0).Lag == 0 && s.target.getStatus(0).Serving
	})
	s.promote()
	s.target.requireValue("key", "value", written)
}

// https://github.com/clastix/kamaji/issues/232
func TestLeaseAndWatchOutliveAHandoverLongerThanTheTTL(t *testing.T) {
	const ttl = 4 * time.Second
	s := startSite(t)
	s.seed()
	s.promote()
	ctx := s.source.newContext()
	user, err := client.New(ctx, client.Config{Group: "group", Clusters: []client.Cluster{
		{Protocol: "v1", Endpoints: s.source.address.Endpoints},
		{Protocol: "v2", Endpoints: s.target.address.Endpoints},
	}})
	testsupport.RequireNoError(t, err)
	defer user.Close()
	watch, err := user.Watch(ctx, kv.SingleKey("key"), client.WatchOptions{})
	testsupport.RequireNoError(t, err)
	lease, err := user.Grant(ctx, ttl)
	testsupport.RequireNoError(t, err)

	// The target seals, and the source does not hear of it: no cluster accepts a write or a renewal.
	s.link.stallAfter(0)
	to := replication.Configuration{
		Epoch: s.configuration.Epoch + 1, Primary: s.source.name, Mode: replication.ModeAsync,
	}
	s.target.execute(replication.Command{
		Transition: &replication.Transition{Kind: replication.Rollback, From: s.configuration.Epoch, To: to},
	})
	time.AfterFunc(ttl+time.Second, s.link.heal)
	written, err := user.PutWithLease(ctx, "key", []byte("value"), lease.GetID())
	testsupport.RequireNoError(t, err)
	if s.link.isStalled() {
		t.Fatal("a write was acknowledged between the two primaries")
	}
	testsupport.RequireNoError(t, lease.WaitValid(ctx))
	if events, err := watch.Next(ctx); err != nil || events[0].Type != kv.EventPut ||
		events[0].KV.ModRevision != written {
		t.Fatalf("the watch returned %+v, %v; expected the put at revision %d", events, err, written)
	}
}

// https://github.com/etcd-io/etcd/issues/9888 and https://github.com/etcd-io/etcd/issues/2660
func TestLeaseOutlivesALostQuorumButNotRepeatedHandovers(t *testing.T) {
	s := startSite(t)
	s.seed()
	s.source.do(newGrant(5, lease.MinTTLSeconds))
	s.source.nodes[1].stop()
	s.source.nodes[2].stop()
	time.Sleep((lease.MinTTLSeconds + 1) * time.Second)
	s.source.startNode(1)
	s.source.startNode(2)
	s.source.resumeOnceFollowed()
	if leases := s.source.do(&kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{5}}}).Leases; leases[0].TTLSeconds ==
		0 {
		t.Fatal("the lease expired while no renewal could be acknowledged")
	}
	testsupport.WaitUntil(t, testTimeout, "the lease expires", func() bool {
		s.promote()
		time.Sleep(500 * time.Millisecond)
		s.transition(s.target, replication.Rollback, s.source, replication.ModeAsync)
		time.Sleep(500 * time.Millisecond)
		return s.source.getStatus(0).LeaseCount == 0
	})
}

// https://github.com/etcd-io/etcd/issues/11886 and
// https://blog.haydz6.com/2022/01/roblox-return-to-service-10-28-10-31-2021
func TestWatchersThatChurnAndNeverReadBlockNoWriteOrRenewal(t *testing.T) {
	const ttlSeconds, sessionCount, watchCount = 3, 50, 100
	s := startSite(t)
	var watches []kv.WatchRequest
	for id := range kv.WatchID(watchCount) {
		watches = append(watches, kv.WatchRequest{ID: id + 1, Keys: kv.Prefix("key"), StartRevision: 1})
	}
	attachWatches := func(index int) (kv.Session, error) {
		session, err := s.source.nodes[index%nodeCount].Open(kv.Hello{Client: kv.ClientID(index)})
		if err != nil {
			return nil, err
		}
		return session, session.Send(&kv.SessionMessage{Attach: watches})
	}
	for index := range sessionCount {
		session, err := attachWatches(index)
		testsupport.RequireNoError(t, err)
		defer session.Close()
	}
	stopChurn := startTasks(t, func(ctx context.Context) error {
		for index := 0; ctx.Err() == nil; index++ {
			session, err := attachWatches(index)
			if err != nil {
				return err
			}
			time.Sleep(10 * time.Millisecond)
			session.Close()
		}
		return nil
	})
	defer stopChurn()

	var ids []kv.LeaseID
	renewLeases := func() {
		response := s.source.do(&kv.Request{Renew: &kv.RenewRequest{IDs: ids}})
		if slices.ContainsFunc(response.Leases, func(lease kv.Lease) bool { return lease.TTLSeconds == 0 }) {
			t.Fatalf("a renewed lease expired: %+v", response.Leases)
		}
	}
	for id := range kv.LeaseID(10) {
		s.source.do(newGrant(id+1, ttlSeconds))
		ids = append(ids, id+1)
		renewLeases()
	}
	for end := time.Now().Add((ttlSeconds + 1) * time.Second); time.Now().Before(end); renewLeases() {
		s.source.do(newPut("key", strings.Repeat("x", 1<<10)))
	}
}
