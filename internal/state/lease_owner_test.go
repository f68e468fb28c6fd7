package state_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

func TestOnlyItsOwnerFindsALeaseFromVersion5(t *testing.T) {
	first, second := kv.NewLeaseOwner(1<<20), kv.NewLeaseOwner(2<<20)
	for _, number := range []version.Number{version.Version4, version.Version5} {
		for _, grant := range []kv.Request{
			{Grant: &kv.GrantRequest{ID: leaseID, TTLSeconds: 5}, LeaseOwner: first},
			{Grant: &kv.GrantRequest{TTLSeconds: 5}},
		} {
			s := newTestSite(t)
			s.source.requireApply(state.Command{Upgrade: &state.Upgrade{Version: number, SeedID: 1}})
			id := s.source.requireApply(s.newWrite(grant)).Response.Leases[0].ID
			s.source.restart()
			isRenewed := func(owner kv.LeaseOwner) bool {
				renewal := &kv.RenewRequest{IDs: []kv.LeaseID{id}, Owners: []kv.LeaseOwner{owner}}
				return s.source.requireApply(state.Command{Request: &kv.Request{Renew: renewal}}).
					Response.Leases[0].TTLSeconds != 0
			}
			requireEqual(t, "the owner's renewal", isRenewed(grant.LeaseOwner), true)
			s.source.advanceLeaseClock(4 * time.Second)
			requireEqual(t, "another client's renewal", isRenewed(second), number < version.Version5)
			if number < version.Version5 {
				continue
			}
			put := kv.Op{Put: &kv.PutRequest{Key: []byte("key"), Lease: id}}
			for _, request := range []kv.Request{{Op: put}, {Revoke: &kv.RevokeRequest{ID: id}}} {
				request.LeaseOwner = second
				requireCode(t, s.source.Apply(new(s.newWrite(request))), kv.CodeLeaseNotFound)
			}
			s.source.advanceLeaseClock(2 * time.Second)
			requireEqual(t, "the leases after the owner's TTL", s.source.getView().LeaseCount, 0)
		}
	}
}
