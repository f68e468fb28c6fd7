package simulation

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/lease"
)

// Two proposals of former leaders are committed late. If they took effect, the first would set the lease clock back,
// and the second would pass the deadlines of the renewals in between.
func TestDelayedTicksExpireNoLease(t *testing.T) {
	runSequence(t, func(s *site) {
		s.allowsLoss, s.leasesEnded = false, false
		s.RunFor(2 * time.Second)
		earlier := lease.Tick{From: s.source.committed.LeaseClock, Elapsed: time.Millisecond}
		s.RunFor(15 * time.Second)
		later := lease.Tick{From: s.source.committed.LeaseClock, Elapsed: time.Millisecond}
		s.source.commit(&state.Command{Tick: &earlier})
		s.RunFor(4 * time.Second)
		s.source.commit(&state.Command{Tick: &later})
		s.RunFor(time.Second)
	})
}
