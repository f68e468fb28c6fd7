package store_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/concurrency"
	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/kv"
	"github.com/zorvanne/cutover/test/testsupport"
)

// It holds from a cluster's first request on, because none serves below feature version 3.
func TestHolderDoesNotAdoptALaterLeaseWithItsID(t *testing.T) {
	const ttlSeconds = 9
	s := startSite(t)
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
		return lease,
			s.source.do(&kv.Request{Grant: &kv.GrantRequest{ID: lease.GetID(), TTLSeconds: ttlSeconds}}).Leases[0]
	}

	revoked, successor := grantAndReplace(41, 3600)
	if _, err := holder.Revoke(ctx, revoked.GetID()); !errors.Is(err, kv.ErrLeaseNotFound) {
		t.Errorf("the revocation of a replaced lease returned %v, expected ErrLeaseNotFound", err)
	}
	chosen, _ := grantAndReplace(42, ttlSeconds)
	generated, _ := grantAndReplace(0, ttlSeconds)
	for _, replaced := range []*client.Lease{chosen, generated} {
		if _, err := concurrency.NewLock(replaced, "name").TryLock(ctx); !errors.Is(err, kv.ErrLeaseNotFound) {
			t.Errorf("TryLock with the replaced lease %d returned %v, expected ErrLeaseNotFound", replaced.GetID(), err)
		}
	}
	allowRenewals()
	testsupport.WaitUntil(t, testTimeout, "the replaced leases have ended", func() bool {
		return errors.Is(chosen.Err(), kv.ErrLeaseNotFound) && errors.Is(generated.Err(), kv.ErrLeaseNotFound)
	})

	s.seed()
	if inspected := s.target.do(
		&kv.Request{InspectLease: &kv.InspectLeaseRequest{ID: successor.ID}}).Leases[0]; inspected.GrantID !=
		successor.GrantID {
		t.Errorf("the standby describes %+v, expected the grant of %+v", inspected, successor)
	}
	s.promote()
	if renewed := s.target.do(
		&kv.Request{Renew: &kv.RenewRequest{IDs: []kv.LeaseID{successor.ID}}}).Leases[0]; renewed.GrantID !=
		successor.GrantID {
		t.Errorf("the promoted target renews %+v, expected %+v", renewed, successor)
	}
}

// grantAndEndLease returns a client whose lease with id has been revoked by another client, and has ended locally.
func grantAndEndLease(t *testing.T, id kv.LeaseID) (*testCluster, *client.Client) {
	c := startCluster(t, "source", codec.V1, false)
	holder, err := client.New(c.newContext(),
		client.Config{Clusters: []client.Cluster{{Protocol: "v1", Endpoints: c.address.Endpoints}}})
	testsupport.RequireNoError(t, err)
	t.Cleanup(func() { holder.Close() })
	lease, err := holder.GrantWithID(c.newContext(), id, time.Hour)
	testsupport.RequireNoError(t, err)
	lease.Abandon()
	c.do(&kv.Request{Revoke: &kv.RevokeRequest{ID: id}})
	return c, holder
}

func TestRevokeByIDSparesAnotherClientsLaterLease(t *testing.T) {
	t.Parallel()
	const reusedID, foreignID = 41, 42
	c, holder := grantAndEndLease(t, reusedID)
	for _, id := range []kv.LeaseID{reusedID, foreignID} {
		c.do(&kv.Request{Grant: &kv.GrantRequest{ID: id, TTLSeconds: 3600}})
	}
	for range 2 {
		if _, err := holder.Revoke(c.newContext(), reusedID); !errors.Is(err, kv.ErrLeaseNotFound) {
			t.Errorf("the revocation of an ended lease returned %v, expected ErrLeaseNotFound", err)
		}
	}
	_, err := holder.Revoke(c.newContext(), foreignID)
	testsupport.RequireNoError(t, err)
	_, err = holder.Do(c.newContext(), &kv.Request{Revoke: &kv.RevokeRequest{ID: reusedID}})
	testsupport.RequireNoError(t, err)
}

// A program that means the later lease makes the same calls, and for it Client.Revoke must end that lease.
func TestRevokeByIDSparesTheSameClientsLaterLease(t *testing.T) {
	t.Parallel()
	const reusedID = 41
	c, holder := grantAndEndLease(t, reusedID)
	later, err := holder.GrantWithID(c.newContext(), reusedID, time.Hour)
	testsupport.RequireNoError(t, err)
	_, err = holder.Revoke(c.newContext(), reusedID)
	if err != nil || !errors.Is(later.Err(), kv.ErrLeaseNotFound) {
		t.Errorf("Revoke returned %v, and the later lease has Err %v; expected nil and ErrLeaseNotFound", err,
			later.Err())
	}
	testsupport.ExpectFailure(t, "bug-revoke-of-ended-lease", later.Err() != nil,
		"a revocation that was meant for the ended lease ends the later one")
}
