package state_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

// A renewal is executed on the source. The next one arrives 2 s later, after a promote and a restart.
func TestDelayedCopyOfARenewalIsAnsweredAndExtendsNothing(t *testing.T) {
	newIdentifiedRenewal := func(renewalID kv.RequestID) state.Command {
		command := newRenewal()
		command.Request.Renew.RenewalIDs = []kv.RequestID{renewalID}
		return command
	}
	executed := kv.RequestID{Writer: 7, Sequence: 2}
	for name, test := range map[string]struct {
		first, second kv.RequestID
		isExtended    bool
	}{
		"same renewal":    {executed, executed, false},
		"earlier renewal": {executed, kv.RequestID{Writer: 7, Sequence: 1}, false},
		"later renewal":   {executed, kv.RequestID{Writer: 7, Sequence: 3}, true},
		"another writer":  {executed, kv.RequestID{Writer: 8, Sequence: 1}, true},
		"no renewal IDs":  {kv.RequestID{}, kv.RequestID{}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestSite(t)
			s.source.requireApply(s.newGrant())
			s.source.requireApply(newIdentifiedRenewal(test.first))
			s.source.advanceLeaseClock(2 * time.Second)
			s.promote()
			s.target.restart()

			result := s.target.requireApply(newIdentifiedRenewal(test.second))
			requireEqual(t, "the TTL in the reply", result.Response.Leases[0].TTLSeconds, 2)
			requireEqual(t, "the state of the reply", s.target.getView().GetVisibility(result), state.VisibilityPending)
			s.target.advanceLeaseClock(time.Second)
			s.target.mirrorTo(s.source)
			for _, cluster := range []*testCluster{s.source, s.target} {
				requireEqual(t, "the lease's existence on "+string(cluster.name), cluster.getView().LeaseCount == 1,
					test.isExtended)
			}
		})
	}
}
