package admission

import (
	"testing"
	"time"
)

func TestSlowLinkDoesNotLimitAGroupsReadRate(t *testing.T) {
	const roundTripSweepCount, busyReadCount, lightReadCount = 5, 800, 200
	var f fixture
	f.SetLinkRoundTrip(roundTripSweepCount * SweepInterval)
	f.AddTokens(1 << 30)
	var running [roundTripSweepCount][]*Ticket[string]
	for sweep := range 100 {
		started := &running[sweep%roundTripSweepCount]
		for _, ticket := range *started {
			f.Finish(ticket, 0)
		}
		*started = nil
		for ticket := f.TakeNext(f.getTime); ticket != nil; ticket = f.TakeNext(f.getTime) {
			*started = append(*started, ticket)
		}
		for _, ticket := range append(f.addTickets(busyReadCount, "busy", Read, 1),
			f.addTickets(lightReadCount, "light", Read, 1)...) {
			if !ticket.IsWaiting() {
				*started = append(*started, ticket)
			}
		}
		f.now = f.now.Add(SweepInterval)
		f.Sweep(f.now)
		if busy, light := f.GetLoad("busy").QueueDelay, f.GetLoad("light").QueueDelay; busy > time.Second/2 ||
			light > 0 {
			t.Fatalf("at sweep %d the busy group waits %v and the light one %v, expected at most one round trip and 0",
				sweep, busy, light)
		}
	}
}

func TestSlowLinkDoesNotLowerALightSessionsCredit(t *testing.T) {
	const sessionCount, requestCount = 1000, 4
	var f fixture
	f.SetLinkRoundTrip(400 * time.Millisecond)
	f.addTickets(sessionCount*requestCount, "light", Read, 1)
	if credit := getCredit(1, SessionDemand{RequestCount: 1}, f.GetLoad("light"), ReadKind,
		sessionCount); credit < requestCount {
		t.Fatalf("a session with one request has a credit of %d, expected at least its mean of %d", credit,
			requestCount)
	}
}
