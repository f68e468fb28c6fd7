package state_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func newLeasedPut(key string) kv.Op {
	return kv.Op{Put: &kv.PutRequest{Key: []byte(key), Lease: leaseID}}
}

func (s *testSite) newLockRequest() state.Command {
	return s.newWrite(kv.Request{Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{newLeasedPut("lock")}}}})
}

func (s *testSite) takeOver(cluster *testCluster, longestTTL time.Duration) {
	s.epoch += 2
	to := replication.Configuration{Epoch: s.epoch, Primary: cluster.name, Mode: replication.ModeAsync}
	takeover := &replication.Transition{Kind: replication.Takeover, To: to, LongestTTL: longestTTL}
	cluster.requireApply(state.Command{Control: &replication.Command{Transition: takeover}, UnixMicroseconds: bumpTime})
}

func TestLossyTakeoverEndsEveryLeaseAndDelaysLocks(t *testing.T) {
	const longestTTL = 10 * time.Second
	s := newSiteAtCurrentVersion(t)
	s.source.requireApply(s.newGrant())
	s.source.requireApply(s.newLockRequest())
	s.source.mirrorTo(s.target)
	s.takeOver(s.target, longestTTL)
	requireEqual(t, "the number of leases", s.target.getView().LeaseCount, 0)
	requireEqual(t, "the number of keys", s.target.getView().Keys.GetStats().KeyCount, 0)
	requireEqual(t, "NeedsTicks without leases", s.target.getView().NeedsTicks(), true)

	s.target.advanceLeaseClock(replication.GetLockDelay(longestTTL))
	s.target.restart()
	s.target.requireApply(s.newGrant())
	requireCode(t, s.target.Apply(new(s.newWrite(kv.Request{Op: newLeasedPut("lock")}))), kv.CodeLockDelay)
	s.target.requireApply(s.newWrite(kv.Request{
		Op: kv.Op{Txn: &kv.TxnRequest{Then: []kv.Op{s.newPut("a", "1").Request.Op}}},
	}))
	refused := s.newLockRequest()
	result := s.target.Apply(&refused)
	requireCode(t, result, kv.CodeLockDelay)
	s.target.advanceLeaseClock(result.Error.RetryAfter)
	s.target.requireApply(s.newLockRequest())
	// The client was told that the request had no effect, so a late copy must have none either.
	requireCode(t, s.target.Apply(&refused), kv.CodeLockDelay)
}

func TestLockDelayAdmitsAPlainPutAtFeatureVersion4(t *testing.T) {
	s := newTestSite(t)
	s.source.requireApply(state.Command{
		Upgrade: &state.Upgrade{Version: version.Version4, SeedID: s.source.getView().Control.Link.SeedID},
	})
	s.takeOver(s.source, time.Minute)
	s.source.requireApply(s.newGrant())
	requireCode(t, s.source.Apply(new(s.newLockRequest())), kv.CodeLockDelay)
	s.source.requireApply(s.newWrite(kv.Request{Op: newLeasedPut("service")}))
}

// A node of v0.3.0 proposes the put without View.CheckLeasedPut.
func TestKnownIssueOlderNodeAdmitsALeasedPutAfterAnOverride(t *testing.T) {
	s := newTestSite(t)
	s.source.requireApply(state.Command{
		Upgrade: &state.Upgrade{Version: version.Version4, SeedID: s.source.getView().Control.Link.SeedID},
	})
	s.takeOver(s.source, time.Minute)
	s.source.requireApply(s.newGrant())
	put := newLeasedPut("lock")
	if s.source.getView().CheckLeasedPut(put.Put, kv.CodeOverloaded) == nil {
		t.Error("CheckLeasedPut returned nil, expected a refusal")
	}
	result := s.source.Apply(new(s.newWrite(kv.Request{Op: put})))
	testsupport.ExpectFailure(t, "bug-restore-at-version-4", result.Error == nil, "the put passes the lock delay")
}

func TestShorterLockDelayDoesNotEndAnEarlierOne(t *testing.T) {
	s := newSiteAtCurrentVersion(t)
	s.takeOver(s.source, time.Minute)
	s.takeOver(s.source, time.Second)
	s.source.advanceLeaseClock(replication.GetLockDelay(time.Minute))
	s.source.requireApply(s.newGrant())
	requireCode(t, s.source.Apply(new(s.newLockRequest())), kv.CodeLockDelay)
}

func TestLockDelayContinuesThroughASeedAndAPromote(t *testing.T) {
	s := newSiteAtCurrentVersion(t)
	s.takeOver(s.source, time.Second)
	s.source.requireApply(state.Command{Control: &replication.Command{OpenLink: s.newSeedCommand(2)}})
	s.target.loadImage(s.source.getView().PinnedSeed)
	s.takeOver(s.target, 0)
	s.target.requireApply(s.newGrant())
	requireCode(t, s.target.Apply(new(s.newLockRequest())), kv.CodeLockDelay)
	s.target.advanceLeaseClock(3 * time.Second)
	s.target.requireApply(s.newLockRequest())
}

func TestLosslessTakeoverKeepsLeasesAndDelaysNoLock(t *testing.T) {
	s := newSiteAtCurrentVersion(t)
	s.source.requireApply(s.newGrant())
	s.source.mirrorTo(s.target)
	s.takeOver(s.target, 0)
	s.target.requireApply(s.newLockRequest())
}

func TestBumpGivesALeaseItsWholeTTLOnBothClusters(t *testing.T) {
	const ttl = lease.MinTTLSeconds * time.Second
	s := newSiteAtCurrentVersion(t)
	requireEqual(t, "the granted TTL", s.source.requireApply(s.newGrant()).Response.Leases[0].TTLSeconds,
		lease.MinTTLSeconds)
	s.source.advanceLeaseClock(ttl)
	s.source.BumpRevision(bumpTime)
	s.source.mirrorTo(s.target)
	s.promote()
	s.target.advanceLeaseClock(ttl)
	requireEqual(t, "the number of leases one TTL after the revision bump", s.target.getView().LeaseCount, 1)
	s.target.advanceLeaseClock(time.Second)
	requireEqual(t, "the number of leases a second later", s.target.getView().LeaseCount, 0)
}

func TestLockDelayCoversALeaseThatExceedsTheStatedTTL(t *testing.T) {
	s := newSiteAtCurrentVersion(t)
	s.source.requireApply(s.newWrite(kv.Request{Grant: &kv.GrantRequest{TTLSeconds: 30}}))
	s.takeOver(s.source, time.Second)
	s.source.advanceLeaseClock(replication.GetLockDelay(30 * time.Second))
	s.source.requireApply(s.newGrant())
	requireCode(t, s.source.Apply(new(s.newLockRequest())), kv.CodeLockDelay)
}
