// Package admission decides which of a node's waiting requests runs next, and what its clients may send.
// Scheduler and the functions of flow.go do no I/O and read no clock; Queue is their driver.
package admission

import (
	"container/heap"
	"container/list"
	"math"
	"time"
)

// slotCounts bounds the total Cost of the running requests of each class.
var slotCounts = [classCount]Cost{
	Write: 2048, Read: 4096, MonotonicRead: 4096, DeferredRead: 4096, ForwardedWrite: 2048, ForwardedRead: 4096,
	SlowWrite: slowSlotCount, ExclusiveWrite: slowSlotCount,
	ForwardedSlowWrite: slowSlotCount, ForwardedExclusiveWrite: slowSlotCount,
	writeReply: math.MaxInt64, readReply: math.MaxInt64,
}

// What a flow has running waits in queues that all groups share: Raft's, the mirror's and the relay's. So a flow may
// hold only an equal part of half of its class's slots, or 1/minSlotDivisor of them, unless it finishes more in
// windowSweepCount sweeps.
const (
	minSlotDivisor   = 16
	windowSweepCount = 2
	// maxLinkRoundTrip bounds the effect of SetLinkRoundTrip.
	maxLinkRoundTrip = 500 * time.Millisecond
)

// classWeights multiplies the cost that a group is charged. Every node of both clusters applies a write.
var classWeights = [classCount]Cost{
	Write: 4, Read: 1, MonotonicRead: 1, DeferredRead: 1, ForwardedWrite: 4, ForwardedRead: 1,
	SlowWrite: 4, ExclusiveWrite: 4, ForwardedSlowWrite: 4, ForwardedExclusiveWrite: 4,
}

// MaxQueueDelay is the wait after which a request is shed. A forwarded one never is: its sender's slots bound their
// number.
const MaxQueueDelay = 15 * time.Second

// maxIdleGroupCount bounds the groups that are kept only for their ShedCount.
const maxIdleGroupCount = 1024

// Cost measures work in small requests.
type Cost int64

// costBytes of a request or a reply take about as long as a small request.
const costBytes = 16 << 10

// GetCost returns what size bytes add to the cost of a request.
func GetCost(size int) Cost { return Cost(size / costBytes) }

// Ticket is one request, from Scheduler.Add until Scheduler.Finish or Scheduler.Remove.
type Ticket[T any] struct {
	Value T
	// ExtraCount is the number of further requests that share the ticket, as a batch. It must be set before Add.
	ExtraCount int64
	flow       *flow[T]
	cost       Cost
	queuedAt   time.Time
	// element is nil unless the ticket is waiting.
	element *list.Element
}

// IsWaiting reports whether t is still queued.
func (t *Ticket[T]) IsWaiting() bool { return t.element != nil }

func (t *Ticket[T]) countRequests() int64 { return 1 + t.ExtraCount }

// flow is the requests of one class of one group.
type flow[T any] struct {
	group   *group[T]
	class   Class
	waiting list.List
	// waitingCount counts the requests of those tickets.
	waitingCount int64
	service      service
	// runningCost is that of the started tickets. finishedCost is that of the tickets that
	// have finished since the last Sweep, and previousCost that of the interval before.
	runningCost, finishedCost, previousCost Cost
	// applyDebt is what RecordSlowApply has added, less the time that has passed.
	applyDebt time.Duration
	// admittedDelay is the longest wait of the tickets that were admitted since the last Sweep.
	admittedDelay time.Duration
	// isBacklogged is true while the flow is in its class's heap, at heapIndex.
	isBacklogged bool
	heapIndex    int
}

type group[T any] struct {
	flows [classCount]flow[T]
	// service is the group's own among the groups. kindClock is that of its kinds.
	service   service
	kindClock fairClock
	kinds     [KindCount]struct {
		service   service
		flowClock fairClock
		demand    demand
	}
	GroupLoad
	// isUsed is true if a ticket was added since the last Sweep.
	isUsed bool
}

// Backlog describes some requests of one group on one node.
type Backlog struct {
	// RequestCount counts the waiting and the running requests.
	RequestCount int64
	// QueueDelay is the longest wait that the last Sweep found.
	QueueDelay time.Duration
	// Capacity, unless 0, is the RequestCount at which that wait would be targetQueueDelay.
	Capacity int64
	// PeakCount is the highest recent RequestCount of one session.
	PeakCount int64
}

// GroupLoad describes all requests of one group on one node.
type GroupLoad struct {
	Kinds [KindCount]Backlog
	// QueueDelay is the longest of Kinds.
	QueueDelay time.Duration
	ShedCount  int64
	// LinkWindowCount is the link's round trip in windows of windowSweepCount sweeps. Only GetLoad sets it.
	LinkWindowCount int64
}

// CountRequests returns the waiting and the running requests of both kinds.
func (l GroupLoad) CountRequests() int64 {
	return l.Kinds[WriteKind].RequestCount + l.Kinds[ReadKind].RequestCount
}

// Scheduler shares tokens and slots equally among groups, and prefers writes within a group. A token is the permission
// to start one unit of cost, and stands for CPU time; a slot is held until the request finishes. The zero value is
// ready to use.
type Scheduler[T any] struct {
	groups map[string]*group[T]
	// backlogs holds the flows that have a waiting ticket and may hold another slot.
	backlogs   [classCount]flowHeap[T]
	usedSlots  [classCount]Cost
	clock      fairClock
	tokenCount Cost
	// usedGroupCount counts the groups that the last Sweep found in use.
	usedGroupCount Cost
	// linkWindowCount is GroupLoad.LinkWindowCount.
	linkWindowCount Cost
	// localDelay is the result of GetLocalDelay.
	localDelay time.Duration
}

// SetLinkRoundTrip sets the time for which a read holds its slot, without any queueing, to ask the other cluster.
// The limits on running reads grow with it, or each would be a limit on the reads per round trip.
func (s *Scheduler[T]) SetLinkRoundTrip(roundTrip time.Duration) {
	s.linkWindowCount = Cost(min(roundTrip, maxLinkRoundTrip) / (windowSweepCount * SweepInterval))
}

// getLimits returns the slots of class, and the sweeps of its window. The window spans two round trips, so that it can
// double in one.
func (s *Scheduler[T]) getLimits(class Class) (slotCount, sweepCount Cost) {
	if class != Read && class != DeferredRead {
		return slotCounts[class], windowSweepCount
	}
	return slotCounts[class] * (1 + s.linkWindowCount), windowSweepCount * (1 + 2*s.linkWindowCount)
}

// AddTokens lets requests of that total cost start.
func (s *Scheduler[T]) AddTokens(count Cost) { s.tokenCount += count }

// GetTokenCount returns the unused tokens. It is negative after a large request.
func (s *Scheduler[T]) GetTokenCount() Cost { return s.tokenCount }

// Add starts ticket if it can, and otherwise queues it. The caller calls TakeNext until
// it returns nil after each AddTokens, Finish and Sweep, so no waiting ticket can start instead.
func (s *Scheduler[T]) Add(
	ticket *Ticket[T], groupName string, class Class, cost Cost, getTime func() time.Time,
) (isStarted bool) {
	return s.addTicket(ticket, s.getGroup(groupName), class, cost, getTime)
}

// AddReply is Add for the reply of a ticket that has just been passed to Finish.
func (s *Scheduler[T]) AddReply(ticket *Ticket[T], getTime func() time.Time) (isStarted bool) {
	return s.addTicket(ticket, ticket.flow.group, replyClasses[ticket.flow.class.getKind()], 1, getTime)
}

func (s *Scheduler[T]) addTicket(
	ticket *Ticket[T], g *group[T], class Class, cost Cost, getTime func() time.Time,
) (isStarted bool) {
	f := &g.flows[class]
	ticket.flow, ticket.cost = f, cost+Cost(ticket.ExtraCount)
	f.getBacklog().RequestCount += ticket.countRequests()
	g.isUsed = true
	if s.tokenCount > 0 && s.hasSlot(class) && f.waiting.Len() == 0 && s.hasRoom(f) {
		// Nobody has waited for the group's earlier requests, so they do not count.
		if !g.hasWaiters() {
			g.service, g.kinds[class.getKind()].service, f.service = 0, 0, 0
		}
		s.startTicket(ticket)
		return true
	}
	ticket.queuedAt, ticket.element = getTime(), f.waiting.PushBack(ticket)
	f.waitingCount += ticket.countRequests()
	s.updateBacklog(f)
	return f.waiting.Len() == 1 && s.hasToken(f) && s.findNext() == f && s.TakeNext(getTime) != nil
}

func (s *Scheduler[T]) getGroup(name string) *group[T] {
	g := s.groups[name]
	if g == nil {
		g = new(group[T])
		for class := range g.flows {
			g.flows[class].group, g.flows[class].class = g, Class(class)
		}
		if s.groups == nil {
			s.groups = map[string]*group[T]{}
		}
		s.groups[name] = g
	}
	return g
}

func (g *group[T]) hasWaiters() bool {
	for class := range g.flows {
		if g.flows[class].waiting.Len() > 0 {
			return true
		}
	}
	return false
}

func (s *Scheduler[T]) hasSlot(class Class) bool {
	slotCount, _ := s.getLimits(class)
	return s.usedSlots[class] < slotCount
}

// hasToken allows the writeOverdraft only to a group that has more reads. An overload of writes must wait here, where
// it lowers the credit.
func (s *Scheduler[T]) hasToken(f *flow[T]) bool {
	kinds := &f.group.Kinds
	return s.tokenCount > 0 ||
		f.class.getKind() == WriteKind && s.tokenCount > -writeOverdraft &&
			kinds[ReadKind].RequestCount > kinds[WriteKind].RequestCount
}

func (s *Scheduler[T]) hasRoom(f *flow[T]) bool {
	if f.applyDebt > SweepInterval {
		return false
	}
	slotCount, sweepCount := s.getLimits(f.class)
	share := slotCount / min(2*max(s.usedGroupCount, 1), minSlotDivisor)
	if f.class.isSlow() {
		// A sixteenth would be a few locks for each round trip to a distant cluster.
		share = slotCount / 2
	}
	return f.runningCost < max(share, sweepCount*max(f.previousCost, f.finishedCost))
}

// updateBacklog follows each change of a flow.
func (s *Scheduler[T]) updateBacklog(f *flow[T]) {
	backlog, wasBacklogged := &s.backlogs[f.class], f.isBacklogged
	switch f.isBacklogged = f.waiting.Len() > 0 && s.hasRoom(f); {
	case f.isBacklogged && wasBacklogged:
		heap.Fix(backlog, f.heapIndex)
	case f.isBacklogged:
		heap.Push(backlog, f)
	case wasBacklogged:
		heap.Remove(backlog, f.heapIndex)
	}
}

func (s *Scheduler[T]) startTicket(ticket *Ticket[T]) {
	s.usedSlots[ticket.flow.class] += ticket.cost
	ticket.flow.runningCost += ticket.cost
	s.chargeFlow(ticket.flow, ticket.cost)
}

func (s *Scheduler[T]) chargeFlow(f *flow[T], cost Cost) {
	s.tokenCount -= cost
	g := f.group
	s.clock.chargeService(&g.service, cost*classWeights[f.class])
	kind := &g.kinds[f.class.getKind()]
	g.kindClock.chargeService(&kind.service, cost*kindWeights[f.class.getKind()])
	kind.flowClock.chargeService(&f.service, cost*f.class.getFlowWeight())
	for class := range g.flows {
		if other := &g.flows[class]; other == f || other.isBacklogged {
			s.updateBacklog(other)
		}
	}
}

// findNext returns the first flow in the fair order that has a waiting ticket and a slot for it, or nil.
func (s *Scheduler[T]) findNext() (next *flow[T]) {
	for class, backlog := range s.backlogs {
		if len(backlog) > 0 && s.hasSlot(Class(class)) && (next == nil || backlog[0].isBefore(next)) {
			next = backlog[0]
		}
	}
	return next
}

// TakeNext starts and returns the oldest ticket of the flow that is next, or nil if none can start.
func (s *Scheduler[T]) TakeNext(getTime func() time.Time) *Ticket[T] {
	next := s.findNext()
	if next == nil || !s.hasToken(next) {
		return nil
	}
	s.clock.advance(next.group.service)
	kind := &next.group.kinds[next.class.getKind()]
	next.group.kindClock.advance(kind.service)
	if !next.class.isReply() {
		kind.flowClock.advance(next.service)
	}
	ticket := next.getOldest()
	next.admittedDelay = max(next.admittedDelay, getTime().Sub(ticket.queuedAt))
	s.unlinkTicket(ticket)
	s.startTicket(ticket)
	return ticket
}

// isBefore prefers the group, and then the kind, that has been served least. Within a kind, replies come first,
// because their work is begun.
func (f *flow[T]) isBefore(other *flow[T]) bool {
	switch kind, otherKind := f.class.getKind(), other.class.getKind(); {
	case f.group != other.group:
		return f.group.service-kindLeads[kind] < other.group.service-kindLeads[otherKind]
	case kind != otherKind:
		service, otherService := f.group.kinds[kind].service, f.group.kinds[otherKind].service
		return service < otherService || service == otherService && kind == WriteKind
	case f.class.isReply() || other.class.isReply():
		return f.class.isReply()
	}
	return f.service < other.service
}

func (f *flow[T]) getBacklog() *Backlog { return &f.group.Kinds[f.class.getKind()] }

func (f *flow[T]) getOldest() *Ticket[T] { return f.waiting.Front().Value.(*Ticket[T]) }

func (s *Scheduler[T]) unlinkTicket(ticket *Ticket[T]) {
	f := ticket.flow
	f.waiting.Remove(ticket.element)
	f.waitingCount -= ticket.countRequests()
	ticket.element = nil
	s.updateBacklog(f)
}

// Finish frees the slots of a started ticket, and charges its flow for the work that was not known at the start.
func (s *Scheduler[T]) Finish(ticket *Ticket[T], extraCost Cost) {
	ticket.flow.getBacklog().RequestCount -= ticket.countRequests()
	s.usedSlots[ticket.flow.class] -= ticket.cost
	ticket.flow.runningCost -= ticket.cost
	ticket.flow.finishedCost += ticket.cost
	if class := ticket.flow.class; !class.isReply() {
		ticket.flow.group.kinds[class.getKind()].demand.finishedCount += ticket.countRequests()
	}
	s.chargeFlow(ticket.flow, extraCost)
}

// Remove drops a waiting ticket.
func (s *Scheduler[T]) Remove(ticket *Ticket[T]) {
	ticket.flow.getBacklog().RequestCount -= ticket.countRequests()
	s.unlinkTicket(ticket)
}

// Shed drops and counts a waiting ticket.
func (s *Scheduler[T]) Shed(ticket *Ticket[T]) {
	ticket.flow.group.ShedCount += ticket.countRequests()
	s.Remove(ticket)
}

// Sweep removes and returns the tickets to shed, and measures each group's QueueDelay.
// fairDelay is the shortest of those among the groups in use: what a group within its share waits.
func (s *Scheduler[T]) Sweep(now time.Time) (shed []*Ticket[T], fairDelay time.Duration) {
	s.usedGroupCount, s.localDelay = 0, 0
	for name, g := range s.groups {
		var localDelay time.Duration
		var waitingCounts [KindCount]int64
		g.QueueDelay, g.Kinds[WriteKind].QueueDelay, g.Kinds[ReadKind].QueueDelay = 0, 0, 0
		for class := range g.flows {
			f := &g.flows[class]
			flowDelay, isWaitingForCommits := f.admittedDelay, s.isWaitingForCommits(f)
			for f.admittedDelay = 0; f.waiting.Len() > 0; {
				ticket := f.getOldest()
				delay := now.Sub(ticket.queuedAt)
				flowDelay = max(flowDelay, delay)
				if delay < MaxQueueDelay || f.class >= ForwardedWrite {
					break
				}
				s.Shed(ticket)
				shed = append(shed, ticket)
			}
			waitingCounts[f.class.getKind()] += f.waitingCount
			backlog := f.getBacklog()
			g.QueueDelay, backlog.QueueDelay = max(g.QueueDelay, flowDelay), max(backlog.QueueDelay, flowDelay)
			if !isWaitingForCommits {
				localDelay = max(localDelay, flowDelay)
			}
		}
		for kind, waitingCount := range waitingCounts {
			g.kinds[kind].demand.sweepBacklog(&g.Kinds[kind], waitingCount)
		}
		switch {
		case g.isUsed || g.CountRequests() > 0:
			s.usedGroupCount++
			if s.usedGroupCount == 1 || g.QueueDelay < fairDelay {
				fairDelay = g.QueueDelay
			}
			if s.usedGroupCount == 1 || localDelay < s.localDelay {
				s.localDelay = localDelay
			}
		case g.ShedCount == 0 || len(s.groups) > maxIdleGroupCount:
			delete(s.groups, name)
		}
		g.isUsed = false
	}
	for _, g := range s.groups {
		for class := range g.flows {
			f := &g.flows[class]
			f.previousCost, f.finishedCost = f.finishedCost, 0
			f.applyDebt = max(0, f.applyDebt-SweepInterval)
			s.updateBacklog(f)
		}
	}
	return shed, fairDelay
}

// isWaitingForCommits reports whether f holds writes that lack a slot. The writes that hold the slots are in queues
// that all nodes share.
func (s *Scheduler[T]) isWaitingForCommits(f *flow[T]) bool {
	return f.class.isWrite() && f.waiting.Len() > 0 &&
		(!f.isBacklogged || s.usedSlots[f.class] >= slotCounts[f.class])
}

// GetLocalDelay returns the fairDelay of the last Sweep without the waits for commits, which would be as long on
// another node.
func (s *Scheduler[T]) GetLocalDelay() time.Duration { return s.localDelay }

// GetLoad returns the load of one group.
func (s *Scheduler[T]) GetLoad(groupName string) GroupLoad { return s.getLoad(s.groups[groupName]) }

func (s *Scheduler[T]) getLoad(g *group[T]) (load GroupLoad) {
	if g != nil {
		load = g.GroupLoad
	}
	load.LinkWindowCount = int64(s.linkWindowCount)
	return load
}

// ListLoads returns the load of each group that is in use or has had a request shed.
func (s *Scheduler[T]) ListLoads() map[string]GroupLoad {
	loads := make(map[string]GroupLoad, len(s.groups))
	for name, g := range s.groups {
		loads[name] = g.GroupLoad
	}
	return loads
}
