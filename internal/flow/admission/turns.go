package admission

// Go has no goroutine priorities, so Raft, the mirror and renewals are prompt only while the run queue is short.
// Turns are therefore handed out only then. See journal/admission.md.
const (
	// turnsPerProcessor bounds the requests that start between two looks at the run queue.
	turnsPerProcessor = 8
	// maxRunnablePerProcessor is the longest run queue that counts as short.
	maxRunnablePerProcessor = 4
	// maxYieldCount gives requests a minimum share of a process whose run queue other work keeps long.
	maxYieldCount = 16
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
