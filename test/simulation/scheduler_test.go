package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/zorvanne/cutover/test/simulation/virtual"
)

// violation is the panic value of a failed check.
type violation string

func failf(format string, arguments ...any) { panic(violation(fmt.Sprintf(format, arguments...))) }

func requireNoError(err error, action string) {
	if err != nil {
		failf("%s: %v", action, err)
	}
}

// scheduler is the virtual clock, the network and the only source of randomness.
type scheduler struct {
	virtual.Clock
	random *rand.Rand
	// faultRate is the probability of each of loss, duplication and a long delay of a message.
	faultRate float64
	// trace is nil unless a single seed is replayed.
	trace io.Writer
}

func (s *scheduler) tracef(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%9.3f %s\n", s.Now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *scheduler) drawChance(probability float64) bool { return s.random.Float64() < probability }

func (s *scheduler) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func drawElement[T any](s *scheduler, elements []T) T { return elements[s.random.IntN(len(elements))] }

func (s *scheduler) runEvery(interval time.Duration, task func()) {
	s.Repeat(s.drawDuration(interval), interval, task)
}

// drawLatency returns the delay of one message. Messages overtake each other.
func (s *scheduler) drawLatency() time.Duration {
	if s.drawChance(s.faultRate) {
		return s.drawDuration(drawElement(s,
			[]time.Duration{50 * time.Millisecond, 500 * time.Millisecond, 5 * time.Second}))
	}
	return s.drawDuration(5 * time.Millisecond)
}

// send delivers a message zero, one or two times.
func (s *scheduler) send(deliver func()) {
	if !s.drawChance(s.faultRate) {
		s.Schedule(s.drawLatency(), deliver)
	}
	if s.drawChance(s.faultRate) {
		s.Schedule(s.drawDuration(3*time.Second), deliver)
	}
}

// process is something that crashes and loses its timers and connections.
type process struct {
	clock *scheduler
	down  bool
	// incarnation counts the crashes.
	incarnation int
}

func (p *process) kill() { p.down, p.incarnation = true, p.incarnation+1 }

// bind returns a function that runs task only in the current incarnation.
func (p *process) bind(task func()) func() {
	incarnation := p.incarnation
	return func() {
		if !p.down && p.incarnation == incarnation {
			task()
		}
	}
}

func (p *process) startTimer(delay time.Duration, task func()) { p.clock.Schedule(delay, p.bind(task)) }

// receive sends the process a message, which handle processes.
func (p *process) receive(handle func()) { p.clock.send(p.bind(handle)) }

// openReplyPath returns a function that sends a message to the current incarnation.
func (p *process) openReplyPath() func(handle func()) {
	incarnation := p.incarnation
	return func(handle func()) {
		if p.incarnation == incarnation {
			p.receive(handle)
		}
	}
}
