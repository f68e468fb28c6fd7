// Package virtual is the clock and the event queue of the simulations.
package virtual

import (
	"fmt"
	"time"
)

const (
	// Resolution is the step of a Clock. Events of one step run in the order of their scheduling.
	Resolution = time.Millisecond
	// MaxDelay bounds the delay of an event, so that a ring of steps can hold all pending ones.
	MaxDelay = 8 * time.Second
)

type event struct {
	run  func()
	next *event
}

type eventList struct{ first, last *event }

// Clock runs events in virtual time, on the caller's goroutine. The zero value is ready to use.
type Clock struct {
	// Now is the time since the start.
	Now        time.Duration
	EventCount uint64
	steps      [MaxDelay / Resolution]eventList
}

// GetTime returns Now as a wall-clock time.
func (c *Clock) GetTime() time.Time { return time.Unix(1_000_000, 0).Add(c.Now) }

// Schedule calls run after delay, rounded down to a step. It panics unless delay is below MaxDelay.
func (c *Clock) Schedule(delay time.Duration, run func()) {
	if delay >= MaxDelay {
		panic(fmt.Sprintf("delay %v is not below %v", delay, MaxDelay))
	}
	c.EventCount++
	step, added := c.getStep(c.Now+delay), &event{run: run}
	if step.first == nil {
		step.first = added
	} else {
		step.last.next = added
	}
	step.last = added
}

func (c *Clock) getStep(at time.Duration) *eventList { return &c.steps[at%MaxDelay/Resolution] }

// Repeat calls task after firstDelay, and then once in each interval.
func (c *Clock) Repeat(firstDelay, interval time.Duration, task func()) {
	var repeat func()
	repeat = func() {
		task()
		c.Schedule(interval, repeat)
	}
	c.Schedule(firstDelay, repeat)
}

// RunFor advances the clock by duration.
func (c *Clock) RunFor(duration time.Duration) {
	for end := c.Now + duration; c.Now < end; c.Now += Resolution {
		for step := c.getStep(c.Now); step.first != nil; {
			current := step.first
			step.first = current.next
			current.run()
		}
		*c.getStep(c.Now) = eventList{}
	}
}
