package admission

import "time"

// Go has no goroutine priorities, so Raft, the mirror and renewals are prompt only while the run queue is short.
// Turns are therefore handed out only then. See journal/admission.md.
const (
	// turnsPerProcessor bounds the requests that start between two looks at the run queue.
	turnsPerProcessor = 8
	// maxRunnablePerProcessor is the longest run queue that counts as short.
	maxRunnablePerProcessor = 4
	// maxYieldCount gives requests a minimum share of a process whose run queue other work keeps long.
	maxYieldCount = 16
	// targetPassDuration is for how long the turns of one refill may keep the run queue long.
	targetPassDuration = 8 * time.Millisecond
	// maxTurnFactor bounds the result of GetTurnFactor.
	maxTurnFactor = 128
	// writeOverdraft is the turns that writes may take beyond a refill, while no read precedes them in the fair order.
	// Each write needs two turns, and the next refill can be hundreds of milliseconds away. See journal/write-overdraft.md.
	writeOverdraft = 512
)

// NeedsTurns reports whether half of the turns of a process with processorCount processors are used.
func (s *Scheduler[T]) NeedsTurns(processorCount int) bool {
	return s.turnCount <= Cost(turnsPerProcessor*processorCount/2)
}

// MustYield reports whether the driver should go to the back of the run queue once more before it calls RefillTurns.
func MustYield(processorCount, runnableCount, yieldCount int) bool {
	return runnableCount > maxRunnablePerProcessor*processorCount && yieldCount < maxYieldCount
}

// RefillTurns restores all turns of a process with processorCount processors.
func (s *Scheduler[T]) RefillTurns(processorCount int) {
	s.AddTurns(Cost(turnsPerProcessor*processorCount) - s.turnCount)
}

// GetTurnFactor returns by how much the driver multiplies processorCount for NeedsTurns and RefillTurns, after it has
// yielded for passDuration. A fast process then starts most requests without a wait, which costs more than a small
// read. A slow one, or one that shares its cores, keeps a factor of 1. Only a backlog shows which it is.
func GetTurnFactor(previous int, passDuration time.Duration, hasBacklog bool) int {
	switch {
	case passDuration > targetPassDuration:
		return max(previous/2, 1)
	case passDuration < targetPassDuration/2 && hasBacklog:
		return min(previous*2, maxTurnFactor)
	}
	return previous
}

// HasBacklog reports whether a request or a reply waits for nothing but a turn.
func (s *Scheduler[T]) HasBacklog() bool {
	for class, backlog := range s.backlogs {
		if len(backlog) > 0 && s.hasSlot(Class(class)) {
			return true
		}
	}
	return false
}
