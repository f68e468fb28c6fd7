package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/client"
	"github.com/zorvanne/cutover/client/internal/clienttest"
	"github.com/zorvanne/cutover/internal/testsupport"
	"github.com/zorvanne/cutover/kv"
)

func TestClientIDSetsThePhaseOfTheFirstRenewal(t *testing.T) {
	t.Parallel()
	site := clienttest.StartSite(t)
	for range 4 {
		var hasRenewed atomic.Bool
		config := site.GetConfig()
		config.TraceRenewal = func(kv.LeaseID) func(client.Renewal) {
			hasRenewed.Store(true)
			return nil
		}
		c := clienttest.StartClient(t, config)
		// Leases with one period have one phase, so they can share their renewals.
		for _, period := range []time.Duration{time.Hour, time.Minute, time.Minute} {
			lease, err := c.Grant(clienttest.NewContext(t), 3*period)
			testsupport.RequireNoError(t, err)
			expected := period - time.Duration(uint64(c.GetID())%uint64(period))
			if actual := lease.GetRenewalDelay(); actual != expected && !hasRenewed.Load() {
				t.Errorf("client %d with period %v first renews after %v; expected %v", c.GetID(), period, actual, expected)
			}
		}
	}
}

func TestLaterRenewalsHaveTheFullPeriod(t *testing.T) {
	ctx, _, c := startSiteAndClient(t)
	lease, err := c.Grant(ctx, time.Second)
	testsupport.RequireNoError(t, err)
	deadline := lease.GetDeadline()
	clienttest.WaitUntil(t, "a renewal is confirmed", func() bool { return lease.GetDeadline().After(deadline) })
	if actual, expected := lease.GetRenewalDelay(), lease.GetTTL()/3; actual != expected {
		t.Errorf("the next renewal is due after %v; expected %v", actual, expected)
	}
}
