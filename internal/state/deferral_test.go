package state_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/lease"
	"github.com/zorvanne/cutover/kv"
)

func (c *testCluster) hasLease(id kv.LeaseID) bool {
	return c.InspectLease(&kv.InspectLeaseRequest{ID: id}).TTLSeconds != 0
}

// The leases are granted on the source. Three are renewed late on the target, after a promote and a restart.
func TestLateRenewalsDeferOnlyTheirGroupOnBothClusters(t *testing.T) {
	const stalledID, crashedID = 4, 5
	s := newTestSite(t)
	for index, group := range []string{"late", "late", "late", "late", "other"} {
		s.source.requireApply(s.newWrite(kv.Request{
			Group: group, Grant: &kv.GrantRequest{ID: kv.LeaseID(index + 1), TTLSeconds: 2},
		}))
	}
	s.promote()
	s.target.restart()
	s.target.advanceLeaseClock(2 * time.Second)
	s.target.requireApply(state.Command{
		Request: &kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{1, 2, 3}, SendClocks: []time.Duration{1, 1, 1}}},
	})

	s.target.advanceLeaseClock(3 * lease.MaxTick)
	s.target.mirrorTo(s.source)
	for _, cluster := range []*testCluster{s.source, s.target} {
		requireEqual(t, "the existence of the late group's overdue lease", cluster.hasLease(stalledID), true)
		requireEqual(t, "the existence of the other group's overdue lease", cluster.hasLease(crashedID), false)
		requireEqual(t, "the number of deferred groups", len(cluster.getView().LeaseDeferral.Groups), 1)
	}
	s.target.advanceLeaseClock(time.Second)
	requireEqual(t, "the existence of the overdue lease after the deferral", s.target.hasLease(stalledID), false)
}

// A checkpoint of v0.1.0 has no groups, so a grant from its log must have none either.
func TestUnversionedGrantHasNoGroup(t *testing.T) {
	s := newTestSite(t)
	grant := s.newWrite(kv.Request{Group: "late", Grant: &kv.GrantRequest{ID: leaseID, TTLSeconds: 2}})
	var decoded state.Command
	requireEqual(t, "the error of decoding", state.DecodeCommand(codec.V1, codec.V1.Marshal(&grant), &decoded), nil)
	s.source.requireApply(decoded)
	changes := s.source.readChanges().Changes
	requireEqual(t, "the lease's group", changes[len(changes)-1].Granted.Group, replication.LeaseGroup(0))
}
