package admission

import "time"

// Go has no goroutine priorities, so Raft, the mirror and renewals are prompt only while the run queue is short.
// Turns are therefore handed out only then. See journal/admission.md.
const (
	// tokensPerProcessor bounds the requests that start between two looks at the run queue.
	tokensPerProcessor = 8
	// maxRunnablePerProcessor is the longest run queue that counts as short.
	maxRunnablePerProcessor = 4
	// maxYieldCount keeps the driver from spinning while the runnable goroutines are on other processors.
	maxYieldCount = 4
	// targetPassDuration is for how long the tokens of one refill may keep the run queue long.
	targetPassDuration = 8 * time.Millisecond
	// maxTokenFactor bounds the result of GetTokenFactor.
	maxTokenFactor = 128
	// writeOverdraft is the tokens that writes may take beyond a refill, while no read precedes them in the fair order.
	// Each write needs two tokens, and the next refill can be hundreds of milliseconds away. See
	// journal/write-overdraft.md.
	writeOverdraft = 512
)

// NeedsTokens reports whether half of the tokens of a process with processorCount processors are used.
func (s *Scheduler[T]) NeedsTokens(processorCount int) bool {
	return s.tokenCount <= Cost(tokensPerProcessor*processorCount/2)
}

// MustYield reports whether the driver should go to the back of the run queue once more before it calls RefillTokens.
// After targetPassDuration, the tokens are not what keeps that queue long. Waiting for the other work to end would stop
// all replies and sweeps, which makes clients add more of it. See journal/overload-onset.md.
func MustYield(processorCount, runnableCount, yieldCount int, passDuration time.Duration) bool {
	return runnableCount > maxRunnablePerProcessor*processorCount && yieldCount < maxYieldCount &&
		passDuration <= targetPassDuration
}

// RefillTokens restores all tokens of a process with processorCount processors.
func (s *Scheduler[T]) RefillTokens(processorCount int) {
	s.AddTokens(Cost(tokensPerProcessor*processorCount) - s.tokenCount)
}

// GetTokenFactor returns by how much the driver multiplies processorCount for NeedsTokens and RefillTokens, after it
// has yielded for passDuration. A fast process then starts most requests without a wait, which costs more than a small
// read. A slow one, or one that shares its cores, keeps a factor of 1. Only a backlog shows which it is.
func GetTokenFactor(previous int, passDuration time.Duration, hasBacklog bool) int {
	switch {
	case passDuration > targetPassDuration:
		return max(previous/2, 1)
	case passDuration < targetPassDuration/2 && hasBacklog:
		return min(previous*2, maxTokenFactor)
	}
	return previous
}

// HasBacklog reports whether a request or a reply waits for nothing but a token.
func (s *Scheduler[T]) HasBacklog() bool {
	for class, backlog := range s.backlogs {
		if len(backlog) > 0 && s.hasSlot(Class(class)) {
			return true
		}
	}
	return false
}
