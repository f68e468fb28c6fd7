package core

import "time"

// The source's lag in sync mode is a queue. It grows because the source or the link has become slower, which a detach
// cures, or because the load has risen, which must not cost the rollback. See
// journal/bugs/bug-burst-detaches-source.md.
const (
	// backlogHoldTime bridges the moments in which an overloaded site's admission queues are short.
	backlogHoldTime = 2 * time.Second
	// loadEvidenceHoldTime is for how long a backlog is attributed to the load after the last evidence of that. A disk
	// or link that became slow during a burst would otherwise be excused for as long as it keeps clients waiting.
	loadEvidenceHoldTime = 10 * time.Second
	// Retention.ChangeBytesPerSecond is a mean of 30 s. It rises by 1/rateRiseDivisor in one second at twice the rate.
	rateRiseDivisor = 32
	// From busyDelay on, a cluster whose clients wait lacks CPU, and not confirmations.
	busyDelay = overloadDelay / 3
)

// overloadMemory describes the latest period in which clients waited for admission.
type overloadMemory struct {
	// backlogAt is when they last did, and priorRate is the target's rate of changes before that period.
	backlogAt time.Time
	priorRate int64
	// loadSeenAt is when the load was last seen to cause the backlog, or zero.
	loadSeenAt time.Time
}

func (c *observedCluster) hasBacklog() bool {
	delays := make([]time.Duration, len(c.recent))
	for index, status := range c.recent {
		delays[index] = status.QueueDelay
	}
	return getMedian(delays) >= overloadDelay
}

func (c *observedCluster) isBusy() bool { return c.hasBacklog() && c.getDelay() >= busyDelay }

// detectOverload reports whether the source is working through a backlog that the load has caused.
func (t *tick) detectOverload() bool {
	memory, rate := &t.overload, t.target.latest.Retention.ChangeBytesPerSecond
	if t.source.hasBacklog() || t.target.hasBacklog() {
		memory.backlogAt = t.now
	}
	if t.now.Sub(memory.backlogAt) > backlogHoldTime {
		*memory = overloadMemory{priorRate: rate}
	} else if memory.priorRate > 0 && rate > memory.priorRate+memory.priorRate/rateRiseDivisor ||
		t.source.isBusy() || !memory.loadSeenAt.IsZero() && t.target.isBusy() {
		memory.loadSeenAt = t.now
	}
	position := timerKey{kind: timerSourcePosition, value: uint64(t.source.latest.Position.Sequence)}
	return t.isWithin(position, t.now.Sub(memory.loadSeenAt) < loadEvidenceHoldTime, extendedStallTimeout)
}
