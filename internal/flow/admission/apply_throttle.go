package admission

import (
	"slices"
	"time"
)

// Slots follow only this node's applier. If slow writes kept that busy, a slower node would fall behind without bound.
// So they get half of its time, as measured. See journal/apply-backlog.md.
const (
	// maxApplyDebt bounds the pause after a very long write.
	maxApplyDebt = 2 * time.Second
	// A flow of SlowWrite whose cost in about recentCostSweepCount sweeps is below slowSlotCount is never throttled.
	recentCostSweepCount = 16
)

// RecordSlowApply notes that the slow writes of any node have just taken duration to apply.
func (s *Scheduler[T]) RecordSlowApply(duration time.Duration) {
	// The sweeps during a long write have paid for its own time.
	s.applyDebt = min(s.applyDebt+duration+min(duration, SweepInterval), maxApplyDebt)
	for class, backlog := range s.backlogs {
		if Class(class).isSlow() {
			for _, f := range slices.Clone(backlog) {
				s.updateBacklog(f)
			}
		}
	}
}

func (s *Scheduler[T]) isThrottled(f *flow[T]) bool {
	return s.applyDebt > SweepInterval && f.class.isSlow() && (f.class.IsExclusive() || f.recentCost >= slowSlotCount)
}
