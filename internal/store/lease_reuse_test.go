package store_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/internal/testsupport"
	"github.com/zorvanne/cutover/internal/version"
	"github.com/zorvanne/cutover/kv"
)

func TestHolderDoesNotAdoptALaterLeaseWithItsID(t *testing.T) {
	const ttlSeconds = 9
	s := startSite(t)
	testsupport.WaitUntil(t, testTimeout, "the feature version has risen", func() bool {
		return s.source.getStatus(0).Control.GetFeatureVersion() >= version.Corrections
	})
	ctx, renewalsAllowed := s.source.newContext(), make(chan struct{})
	holder, err := client.New(ctx, client.Config{
		Clusters:     []client.Cluster{{Protocol: "v1", Endpoints: s.source.address.Endpoints}},
		TraceRenewal: func(kv.LeaseID) func(client.Renewal) { <-renewalsAllowed; return nil },
	})
	testsupport.RequireNoError(t, err)
	defer holder.Close()
	allowRenewals := sync.OnceFunc(func() { close(renewalsAllowed) })
	defer allowRenewals()
	grantAndReplace := func(id kv.LeaseID, ttlSeconds int64) (*client.Lease, kv.Lease) {
		lease, err := holder.GrantWithID(ctx, id, time.Duration(ttlSeconds)*time.Second)
		testsupport.RequireNoError(t, err)
		s.source.do(&kv.Request{Revoke: &kv.RevokeRequest{ID: lease.GetID()}})
		return lease, s.source.do(&kv.Request{Grant: &kv.GrantRequest{ID: lease.GetID(), TTLSeconds: ttlSeconds}}).Leases[0]
	}

	revoked, successor := grantAndReplace(41, 3600)
	if _, err := holder.Revoke(ctx, revoked.GetID()); !errors.Is(err, kv.ErrLeaseNotFound) {
		t.Errorf("the revocation of a replaced lease returned %v, expected ErrLeaseNotFound", err)
	}
	chosen, _ := grantAndReplace(42, ttlSeconds)
	generated, _ := grantAndReplace(0, ttlSeconds)
	allowRenewals()
	testsupport.WaitUntil(t, testTimeout, "the replaced leases have ended", func() bool {
		return errors.Is(chosen.Err(), kv.ErrLeaseNotFound) && errors.Is(generated.Err(), kv.ErrLeaseNotFound)
	})

	s.seed()
	s.promote()
	if renewed := s.target.do(&kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{successor.ID}}}).Leases[0]; renewed.GrantID != successor.GrantID {
		t.Errorf("the promoted target renews %+v, expected %+v", renewed, successor)
	}
}
