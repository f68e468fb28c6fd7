package store_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

func TestRenewalThatTheStandbyForwardsLateDoesNotRestartTheTTL(t *testing.T) {
	const ttlSeconds, expectedSeconds = 1000, 997
	s := startSite(t)
	s.seed()
	s.source.do(newGrant(5, ttlSeconds))
	getRemainingSeconds := func() int64 {
		return s.source.do(&kv.Request{InspectLease: &kv.InspectLeaseRequest{ID: 5}}).Leases[0].RemainingSeconds
	}
	testsupport.WaitUntil(t, testTimeout, "the lease clock starts", func() bool {
		return getRemainingSeconds() < ttlSeconds
	})
	if response := s.target.do(newGrant(7, ttlSeconds)); response.LeaseClock == 0 {
		t.Errorf("grant returned %+v, expected a reading of the lease clock", response)
	}
	sequencer := kv.RenewalSequencer{Writer: 7}
	earlier, executed, onlyCopy := sequencer.NewRequest([]kv.LeaseID{6, 5}), sequencer.NewRequest([]kv.LeaseID{5}),
		sequencer.NewRequest([]kv.LeaseID{5})
	onlyCopy.Renew.SendClocks = []time.Duration{s.target.do(executed).LeaseClock}
	testsupport.WaitUntil(t, testTimeout, "the lease clock advances", func() bool {
		return getRemainingSeconds() <= expectedSeconds
	})
	for _, request := range []*kv.Request{earlier, executed, onlyCopy} {
		leases := s.target.do(request).Leases
		if ttl, remaining := leases[len(leases)-1].TTLSeconds, getRemainingSeconds(); ttl != ttlSeconds ||
			remaining > expectedSeconds {
			t.Errorf("%+v returned TTL %d s and left %d s, expected %d s and at most %d s", request.Renew, ttl,
				remaining, ttlSeconds, expectedSeconds)
		}
	}
}

func TestPromoteAfterARestartKeepsTheGraceOfALeaseThatTheStandbyLacked(t *testing.T) {
	s := startSite(t)
	s.seed()
	s.stopBridge()
	s.source.do(newGrant(5, 1000))
	s.source.stopAll()
	restartedAt := time.Now()
	s.source.startAll()
	testsupport.WaitUntil(t, testTimeout, "the source is unverified", func() bool {
		return s.source.getStatus(0).Control.IsUnverified()
	})
	stoppedClock := s.source.nodes[0].GetView().LeaseClock
	s.startBridge()
	s.source.resumeOnceFollowed()
	s.promote()
	testsupport.WaitUntil(t, lease.GraceDuration+testTimeout, "the lease clock advances", func() bool {
		return s.target.nodes[0].GetView().LeaseClock > stoppedClock+replication.LeaseTime(time.Millisecond)
	})
	if elapsed := time.Since(restartedAt); elapsed < lease.GraceDuration {
		t.Errorf("the lease clock advanced %s after the restart, expected at least %s", elapsed, lease.GraceDuration)
	}
}
