package admission

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

// busySession is a client with an open-loop backlog, and both ends of its session.
type busySession struct {
	// ratesPerSecond are offered.
	ratesPerSecond, finishedCounts, activeCounts [KindCount]int64
	meter                                        SessionMeter
	flow                                         kv.Flow
	longestWaits                                 [KindCount]time.Duration
}

// creditSimulation runs the sessions of one group against a Scheduler, in steps of 1 ms.
type creditSimulation struct {
	sessions []*busySession
	// quietCount sessions send nothing.
	quietCount int64
	// Each request takes one of tokensPerStep, and then runs until the next multiple of roundDuration.
	tokensPerStep            Cost
	roundDuration, roundTrip time.Duration
}

func (c *creditSimulation) addSessions(count int, writesPerSecond, readsPerSecond int64) []*busySession {
	for range count {
		c.sessions = append(c.sessions, &busySession{
			ratesPerSecond: [KindCount]int64{writesPerSecond, readsPerSecond}, flow: kv.Flow{Credit: minIdleCredit},
		})
	}
	return c.sessions[len(c.sessions)-count:]
}

func (c *creditSimulation) runFor(duration time.Duration) {
	var scheduler Scheduler[*busySession]
	var running []*Ticket[*busySession]
	deliveries := map[time.Duration][]func(){}
	node := NodeLoad{ActiveSessionCount: c.quietCount + int64(len(c.sessions))}
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		getTime := func() time.Time { return time.Unix(1000, 0).Add(elapsed) }
		if elapsed%SweepInterval == 0 {
			scheduler.Sweep(getTime())
		}
		if elapsed%c.roundDuration == 0 {
			for _, ticket := range running {
				s, kind := ticket.Value, ticket.flow.class.getKind()
				scheduler.Finish(ticket, 0)
				load := s.meter.GetLoad(getTime())
				s.flow = GetFlow(1, s.flow, load, scheduler.RecordSession("group", load), node)
				s.meter.EndRequest(kind)
				deliveries[elapsed+c.roundTrip] = append(deliveries[elapsed+c.roundTrip], func() {
					s.activeCounts[kind]--
					s.finishedCounts[kind]++
				})
			}
			running = running[:0]
		}
		for _, deliver := range deliveries[elapsed] {
			deliver()
		}
		scheduler.AddTokens(c.tokensPerStep - scheduler.GetTokenCount())
		for ticket := scheduler.TakeNext(getTime); ticket != nil; ticket = scheduler.TakeNext(getTime) {
			running = append(running, ticket)
		}
		for _, s := range c.sessions {
			for kind, class := range [KindCount]Class{Write, Read} {
				rate := s.ratesPerSecond[kind]
				pendingCount := rate*elapsed.Milliseconds()/1000 - s.finishedCounts[kind]
				s.longestWaits[kind] = max(s.longestWaits[kind],
					time.Duration(pendingCount)*time.Second/time.Duration(max(rate, 1)))
				for ; s.activeCounts[kind] < min(pendingCount,
					s.flow.GetCredit(class == Write)); s.activeCounts[kind]++ {
					ticket := &Ticket[*busySession]{Value: s}
					s.meter.BeginRequest(Kind(kind), getTime())
					if scheduler.Add(ticket, "group", class, 1, getTime) {
						running = append(running, ticket)
					}
				}
			}
		}
	}
}

func requireWaits(t *testing.T, sessions []*busySession, kind Kind, limit time.Duration) {
	t.Helper()
	var longest time.Duration
	for _, s := range sessions {
		longest = max(longest, s.longestWaits[kind])
	}
	t.Logf("the longest wait is %v", longest)
	if longest > limit {
		t.Errorf("requests of kind %d have waited %v, expected at most %v", kind, longest, limit)
	}
}

func TestBusySessionKeepsItsCreditAmongQuietOnes(t *testing.T) {
	runLoad := func(roundTrip time.Duration, busyCount int, writesPerSecond, readsPerSecond int64) {
		c := creditSimulation{
			quietCount: 200_000, tokensPerStep: 1000, roundDuration: 20 * time.Millisecond, roundTrip: roundTrip,
		}
		busy := c.addSessions(busyCount, writesPerSecond, readsPerSecond)
		c.runFor(4 * time.Second)
		requireWaits(t, busy, WriteKind, time.Second)
		requireWaits(t, busy, ReadKind, time.Second)
	}
	for _, roundTrip := range []time.Duration{time.Millisecond, 120 * time.Millisecond} {
		for _, busyCount := range []int{1, 200} {
			runLoad(roundTrip, busyCount, 100, 200)
			runLoad(roundTrip, busyCount, 200, 500)
		}
	}
}

func TestWritesKeepTheirCreditInAnOverloadOfReads(t *testing.T) {
	c := creditSimulation{tokensPerStep: 18, roundDuration: 30 * time.Millisecond, roundTrip: time.Millisecond}
	c.addSessions(24, 200, 1300)
	c.addSessions(1, 1000, 0)
	c.runFor(20 * time.Second)
	requireWaits(t, c.sessions, WriteKind, 500*time.Millisecond)
}

func TestNoSessionStarvesAtTheCapacity(t *testing.T) {
	c := creditSimulation{tokensPerStep: 30, roundDuration: 20 * time.Millisecond, roundTrip: time.Millisecond}
	c.addSessions(20, 1000, 5000)
	// These ask for less than an equal share.
	writers, readers := c.addSessions(2, 500, 0), c.addSessions(2, 0, 200)
	c.runFor(20 * time.Second)
	requireWaits(t, writers, WriteKind, 2*time.Second)
	requireWaits(t, readers, ReadKind, 2*time.Second)
}
