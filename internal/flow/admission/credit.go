package admission

import "github.com/zorvanne/cutover/kv"

const (
	// groupCapacity is the number of requests of one kind that the sessions of one group should have on a node in all.
	groupCapacity = kv.MaxCredit
	// targetQueueDelay lowers that number if they take longer to serve.
	targetQueueDelay = SweepInterval
	// minIdleCredit lets a quiet client overlap two requests.
	minIdleCredit = 2
)

// demand is what a group's credit of one Kind follows from, besides its Backlog.
type demand struct {
	// finishedCount counts the requests that have finished since the last Sweep.
	finishedCount int64
	// peakCount is the highest SessionDemand.RequestCount since then.
	peakCount int64
}

// sweepBacklog ends a sweep interval. b has its new QueueDelay, and waitingCount of its requests wait.
func (d *demand) sweepBacklog(b *Backlog, waitingCount int64) {
	b.Capacity, b.PeakCount = 0, d.peakCount
	// The delay itself would be a poor measure: it is that of the requests which arrived before the last correction.
	if b.QueueDelay > targetQueueDelay/2 {
		b.Capacity = max(b.RequestCount-waitingCount+d.finishedCount, 1)
	}
	*d = demand{}
}

// RecordSession is GetLoad for the kv.Flow of a session with the given load.
func (s *Scheduler[T]) RecordSession(groupName string, session SessionLoad) GroupLoad {
	g := s.groups[groupName]
	if g != nil {
		for kind := range session {
			demand, backlog := &g.kinds[kind].demand, &g.Kinds[kind]
			demand.peakCount = max(demand.peakCount, session[kind].RequestCount)
			backlog.PeakCount = max(backlog.PeakCount, demand.peakCount)
		}
	}
	return s.getLoad(g)
}

// getCredit scales the requests of the group's busiest session by the factor that would bring the group to its
// capacity. All sessions get that same credit if they use it, so none can starve. See journal/starved-sessions.md.
func getCredit(previous int64, session SessionDemand, group GroupLoad, kind Kind, activeSessionCount int64) int64 {
	// Requests that cross a slow link wait for no node.
	backlog, capacity := group.Kinds[kind], groupCapacity*(1+group.LinkWindowCount)
	if backlog.Capacity > 0 {
		capacity = min(capacity, backlog.Capacity)
	}
	// Credit that is not in use is a burst that the node must take, so it grows only with use, as in TCP's slow start.
	// Requests that are in transit, or whose replies the client has yet to read, show only as recent arrivals.
	useCount := max(session.RequestCount, session.ArrivalCount)
	limit := min(max(2*useCount, groupCapacity/max(activeSessionCount, 1), minIdleCredit), kv.MaxCredit)
	credit := min(1+max(backlog.PeakCount, 1)*capacity/max(backlog.RequestCount, 1), limit)
	isOverCapacity := backlog.RequestCount > capacity
	if isOverCapacity && credit > previous {
		// Only a session that is far behind catches up now, and no faster than the others can make room.
		credit = min(previous+1, max(credit/2, previous))
	}
	if backlog.RequestCount <= groupCapacity {
		credit = max(credit, minIdleCredit)
	}
	// A small change is worth a message only if it corrects an overload, or the session may be waiting for it.
	switch {
	case credit < previous && (isOverCapacity || credit <= previous/4),
		credit > previous && (2*useCount > previous || credit >= min(2*previous, kv.MaxCredit)):
		return credit
	}
	return previous
}
