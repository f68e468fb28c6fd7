package store

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/zorvanne/cutover/kv"
)

func TestRenewalWaitsForNoAbandonedOrLargerRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var roundSizes []int
		n := &Node{renewals: newBatcher(renewalInterval, 1,
			func(_ context.Context, items []kv.LeaseRenewal) (*kv.Response, error) {
				roundSizes = append(roundSizes, len(items))
				return &kv.Response{Leases: make([]kv.Lease, len(items))}, nil
			})}
		n.current.Store(&view{})
		results := make(chan error, 3)
		startRenewal := func(ctx context.Context, leaseCount int) {
			go func() {
				_, err := n.renew(ctx, &kv.Request{Renew: &kv.RenewRequest{IDs: make([]kv.LeaseID, leaseCount)}})
				results <- err
			}()
			synctest.Wait()
		}
		abandoned, cancel := context.WithCancel(t.Context())
		startRenewal(abandoned, 2*maxRoundItemCount)
		startRenewal(t.Context(), maxRoundItemCount)
		startRenewal(t.Context(), 1)
		cancel()
		if <-results == nil {
			t.Fatal("the cancelled renewal succeeded")
		}
		go n.renewals.run(t.Context())
		for range 2 {
			if err := <-results; err != nil {
				t.Fatal(err)
			}
		}
		if expected := []int{1, maxRoundItemCount}; !slices.Equal(roundSizes, expected) {
			t.Fatalf("the rounds had %v renewals, expected %v", roundSizes, expected)
		}
	})
}
