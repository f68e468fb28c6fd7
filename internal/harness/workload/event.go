package workload

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
)

// GroupEvent is an event on a share of a group's clients.
type GroupEvent struct {
	// ID pairs the event's start with its end.
	ID       int
	Action   scenario.EventAction
	Group    string
	Fraction float64
	// Seed selects the clients. Every shard derives the same selection from it.
	Seed           uint64
	RateMultiplier float64
	IsOverload     bool
	Delay          time.Duration
}

var clientFaults = map[scenario.EventAction]history.ClientFault{
	scenario.EventKill: history.FaultKill, scenario.EventPause: history.FaultPause,
	scenario.EventPartition: history.FaultPartition, scenario.EventDelay: history.FaultDelay,
}

// selectClients marks a random share, rounded up, of clientCount clients.
func (e *GroupEvent) selectClients(clientCount int) []bool {
	selected := make([]bool, clientCount)
	selectedCount := int(math.Ceil(e.Fraction * float64(clientCount) * (1 - 1e-12)))
	for _, index := range newRandom(e.Seed).Perm(clientCount)[:selectedCount] {
		selected[index] = true
	}
	return selected
}

// startEvent applies event to the shard's share of its clients.
func (s *Shard) startEvent(event *GroupEvent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	group := s.groups[event.Group]
	if len(group.slots) == 0 {
		return
	}
	if event.IsOverload {
		s.overload.beginOverload()
	}
	selected := event.selectClients(group.clientCount)
	kind, isFault := clientFaults[event.Action]
	for _, slot := range group.slots {
		if !selected[slot.index] {
			continue
		}
		if kind == history.FaultKill {
			slot.crash()
		} else if a := slot.current.Load(); a != nil && isFault {
			a.writer.BeginFault(a.id, kind)
		}
		slot.events = append(slot.events, event)
		if isFault {
			slot.applyFaults()
		}
	}
	s.rebuildStreams()
}

// endEvent reverses startEvent, and restarts killed clients.
func (s *Shard) endEvent(event *GroupEvent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	group := s.groups[event.Group]
	if len(group.slots) == 0 {
		return
	}
	if event.IsOverload {
		s.overload.endOverload()
	}
	kind, isFault := clientFaults[event.Action]
	for _, slot := range group.slots {
		index := slices.IndexFunc(slot.events, func(active *GroupEvent) bool { return active.ID == event.ID })
		if index < 0 {
			continue
		}
		if kind == history.FaultKill && slot.countFaults(kind) == 1 {
			s.replaceActor(slot)
		}
		slot.events = slices.Delete(slot.events, index, index+1)
		if !isFault {
			continue
		}
		slot.applyFaults()
		if a := slot.current.Load(); a != nil {
			a.writer.EndFault(a.id, kind)
		}
	}
	s.rebuildStreams()
}

// applyFaults makes the gate and the pause signal match the slot's events.
func (s *slot) applyFaults() {
	var delay time.Duration
	excusedUntil := time.Now().Add(faultExclusion).UnixNano()
	for _, event := range s.events {
		delay += event.Delay
		if event.Action != scenario.EventBurst {
			excusedUntil = math.MaxInt64
		}
	}
	s.faults.excusedUntil.Store(excusedUntil)
	isPaused := s.countFaults(history.FaultPause) > 0
	if isPaused {
		s.faults.resumed.CompareAndSwap(nil, new(make(chan struct{})))
	}
	s.faults.gate.SetDelay(delay)
	s.faults.gate.SetBlocked(isPaused || s.countFaults(history.FaultPartition) > 0)
	if isPaused {
		return
	}
	if resumed := s.faults.resumed.Swap(nil); resumed != nil {
		close(*resumed)
		if a := s.current.Load(); a != nil {
			go func() {
				for _, w := range a.listWatches() {
					w.consumeEvents()
				}
			}()
		}
	}
}

// getRateMultiplier returns the product of the slot's bursts.
func (s *slot) getRateMultiplier() float64 {
	multiplier := 1.0
	for _, event := range s.events {
		if event.Action == scenario.EventBurst {
			multiplier *= event.RateMultiplier
		}
	}
	return multiplier
}

// overloadState leaves a shard's requests out of the progress figures and the lateness, as the limits do.
// A shard with an overload runs only that group.
type overloadState struct {
	activeCount atomic.Int64
	// excusedUntil is in Unix nanoseconds.
	excusedUntil atomic.Int64
}

func (o *overloadState) beginOverload() { o.activeCount.Add(1) }

func (o *overloadState) endOverload() {
	o.excusedUntil.Store(time.Now().Add(faultExclusion).UnixNano())
	o.activeCount.Add(-1)
}

func (o *overloadState) isExcused(at time.Time) bool {
	return o.activeCount.Load() > 0 || at.UnixNano() < o.excusedUntil.Load()
}
