package core

import (
	"maps"
	"time"
)

// timerKind names a condition whose duration a tick measures.
type timerKind uint8

const (
	timerUnhealthyTarget timerKind = iota
	timerFailedHealthGate
	timerBake
	timerSeedNeeded
	timerSourceFollows
	timerFailedVerification
	timerDrain
	timerFullAdmission
	timerBlockedTask
	timerUnrefutedStatement
	timerFirstPoll
	timerFork
	timerUnobservedLeader
	timerLeader
	timerRewind
	timerVisiblePosition
	timerSourcePosition
	timerWaitingWrites
	timerUnsealedPromote
	timerSealedPromote
	timerPendingRollback
	timerUnusableTarget
	timerOverduePromote
	timerOverdueRollback
	timerOverdueTarget
	timerOverdueConfirmations
	timerOverdueRelays
	timerOverdueContact
	timerRetireGate
	timerRetireFence
	timerRetireForwarding
	timerIdleSessions
	timerSeedProgress
	timerNodeDowntime
	timerPreparation
	timerBrokenLink
	timerUnknownClientCount
	timerOperation
	timerStandbyNodes
)

// timerKey identifies a timer. A change of value restarts it.
type timerKey struct {
	kind timerKind
	// subject is a cluster's name or a node's address, if kind has a timer for each.
	subject string
	value   uint64
}

type timer struct{ started, measured time.Time }

// getTaskTimer returns the key of a timer that restarts with each task.
func (t *tick) getTaskTimer(kind timerKind) timerKey {
	return timerKey{kind: kind, value: t.task.serial}
}

// measureDuration starts or continues a timer, and returns its age. The timer stops in the first tick that does not
// measure it, so a call must depend only on the timer's condition. In a Boolean expression, use hasLasted or
// isWithin.
func (t *tick) measureDuration(key timerKey) time.Duration {
	entry, isRunning := t.timers[key]
	if !isRunning {
		entry.started = t.now
	}
	entry.measured = t.now
	t.timers[key] = entry
	return t.now.Sub(entry.started)
}

// hasLasted reports whether condition has been true in every tick for at least duration.
func (t *tick) hasLasted(key timerKey, condition bool, duration time.Duration) bool {
	return condition && t.measureDuration(key) >= duration
}

// isWithin reports whether condition is true, and has been for less than timeout.
func (t *tick) isWithin(key timerKey, condition bool, timeout time.Duration) bool {
	return condition && t.measureDuration(key) < timeout
}

func (t *tick) stopUnusedTimers() {
	maps.DeleteFunc(t.timers, func(_ timerKey, entry timer) bool { return !entry.measured.Equal(t.now) })
}
