package admission

import (
	"time"

	"github.com/zorvanne/cutover/kv"
)

// Class separates requests that wait for different things, so that a stall of one class holds up no other.
type Class uint8

// The classes. Forwarded requests have their own, so that two clusters that forward to each other cannot deadlock.
const (
	Write Class = iota
	Read
	MonotonicRead
	// DeferredRead is a Read that has already waited for its client's credit. In one queue with the others, a client
	// that has a few reads more than its credit would wait several times as long. See journal/deferred-reads.md.
	DeferredRead
	// One goroutine of each node applies all writes, renewals included, so the slots of a SlowWrite stand for apply
	// time. An ExclusiveWrite would take them all, and runs alone. See journal/apply-backlog.md.
	SlowWrite
	ExclusiveWrite
	ForwardedWrite
	ForwardedSlowWrite
	ForwardedExclusiveWrite
	ForwardedRead
	// A finished request has one of these. One Raft round finishes thousands at once, and a reply is most of their
	// work.
	writeReply
	readReply
	classCount
)

const (
	// applyTimePerCost of applying counts as one small request.
	applyTimePerCost = 10 * time.Microsecond
	// A Write takes at most maxFastApplyTime, and a SlowWrite at most maxSlowApplyTime.
	maxFastApplyTime = 40 * time.Microsecond
	maxSlowApplyTime = 20 * time.Millisecond
	slowSlotCount    = Cost(maxSlowApplyTime / applyTimePerCost)
)

// GetApplyCost returns what applyTime adds to the cost of a write. It is limited, or one write could put its group
// behind the others for seconds.
func GetApplyCost(applyTime time.Duration) Cost {
	if applyTime <= maxFastApplyTime {
		return 0
	}
	return min(Cost(applyTime/applyTimePerCost), slowSlotCount)
}

// GetWriteClass returns the class of writes whose GetApplyCost sums to applyCost.
func GetWriteClass(applyCost Cost, isForwarded bool) Class {
	classes := [...]Class{Write, SlowWrite, ExclusiveWrite}
	if isForwarded {
		classes = [...]Class{ForwardedWrite, ForwardedSlowWrite, ForwardedExclusiveWrite}
	}
	switch {
	case applyCost == 0:
		return classes[0]
	case applyCost < slowSlotCount:
		return classes[1]
	}
	return classes[2]
}

// GetReadClass returns the class of a request that is no write.
func GetReadClass(request *kv.Request, isForwarded bool) Class {
	switch {
	case isForwarded:
		return ForwardedRead
	case request.Monotonic:
		return MonotonicRead
	case request.IsDeferred:
		return DeferredRead
	}
	return Read
}

// IsExclusive reports whether a node runs only one request of c at a time.
func (c Class) IsExclusive() bool { return c == ExclusiveWrite || c == ForwardedExclusiveWrite }

func (c Class) isSlow() bool { return c.isWrite() && c != Write && c != ForwardedWrite }

func (c Class) isWrite() bool { return c == Write || c >= SlowWrite && c <= ForwardedExclusiveWrite }

func (c Class) isReply() bool { return c >= writeReply }

// Kind separates writes, with their replies, from reads.
type Kind uint8

// The kinds.
const (
	WriteKind Kind = iota
	ReadKind
	KindCount
)

// GetKind returns the Kind of a request.
func GetKind(isWrite bool) Kind {
	if isWrite {
		return WriteKind
	}
	return ReadKind
}

func (c Class) getKind() Kind { return GetKind(c.isWrite() || c == writeReply) }

var replyClasses = [KindCount]Class{WriteKind: writeReply, ReadKind: readReply}

// kindWeights lets a group's writes go before its reads, unless they take over four fifths of its tokens.
var kindWeights = [KindCount]Cost{WriteKind: 1, ReadKind: 4}

// kindLeads is the service by which a group may be ahead of another, and still have a request of that kind go first.
// A batch of reads takes many tokens, so a write would otherwise wait for one refill for each of the other groups.
var kindLeads = [KindCount]service{WriteKind: maxSavedCost}

// getFlowWeight lets deferred reads go before a group's other reads, unless they take over four fifths of their tokens.
func (c Class) getFlowWeight() Cost {
	if c == DeferredRead {
		return 1
	}
	return 4
}
