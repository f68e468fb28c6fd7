package admission

import "time"

// Slots follow only this node's applier. If slow writes kept that busy, a slower node would fall behind without bound.
// So they get half of its time, as measured. See journal/apply-backlog.md.
const (
	// maxApplyDebt bounds the pause of a flow.
	maxApplyDebt = 2 * time.Second
	// A flow of SlowWrite owes at most maxDebtFactor times the estimate of its running writes for one entry.
	maxDebtFactor = 8
)

// RecordSlowApply notes that the slow writes of any node have just taken duration to apply. Only the flows with
// running writes pay for that, so a pause ends whatever the other groups and nodes do.
func (s *Scheduler[T]) RecordSlowApply(duration time.Duration) {
	for _, g := range s.groups {
		for class := range g.flows {
			f := &g.flows[class]
			if !f.class.isSlow() || f.runningCost == 0 {
				continue
			}
			// The sweeps during a long write have paid for its own time.
			debt := duration + min(duration, SweepInterval)
			if !f.class.IsExclusive() {
				debt = min(debt, maxDebtFactor*applyTimePerCost*time.Duration(f.runningCost))
			}
			f.applyDebt = min(f.applyDebt+debt, maxApplyDebt)
			s.updateBacklog(f)
		}
	}
}
