package admission

import (
	"testing"
	"time"
)

// TestSlowWritesGetHalfOfTheApplier runs an applier that takes three times the estimate of each write.
func TestSlowWritesGetHalfOfTheApplier(t *testing.T) {
	const runTime = 30 * time.Second
	for _, estimate := range []time.Duration{time.Millisecond, 15 * time.Millisecond, 200 * time.Millisecond} {
		var f fixture
		cost := GetApplyCost(estimate)
		f.addTickets(int(runTime/estimate), "busy", GetWriteClass(cost, true), cost)
		var running []*Ticket[string]
		var busyTime, remaining time.Duration
		for elapsed := time.Millisecond; elapsed <= runTime; elapsed += time.Millisecond {
			f.RefillTokens(1 << 20)
			for ticket := f.TakeNext(f.getTime); ticket != nil; ticket = f.TakeNext(f.getTime) {
				running = append(running, ticket)
			}
			if len(running) > 0 {
				if remaining == 0 {
					remaining = 3 * estimate
				}
				busyTime, remaining = busyTime+time.Millisecond, remaining-time.Millisecond
				if remaining == 0 {
					f.RecordSlowApply(3 * estimate)
					f.Finish(running[0], 0)
					running = running[1:]
				}
			}
			if elapsed%SweepInterval == 0 {
				f.Sweep(f.now)
			}
		}
		if busyTime < runTime*4/10 || busyTime > runTime*6/10 {
			t.Errorf("writes estimated at %v took %v of %v; expected about half", estimate, busyTime, runTime)
		}
	}
}

func TestThrottleHoldsOnlyTheFlowThatHasUsedTheApplier(t *testing.T) {
	var f fixture
	f.RefillTokens(1 << 20)
	running := f.addTickets(1, "busy", ExclusiveWrite, slowSlotCount)
	running = append(running, f.addTickets(1, "quiet", SlowWrite, 10)...)
	f.RecordSlowApply(time.Second)
	for _, ticket := range running {
		f.Finish(ticket, 0)
	}
	held := f.addTickets(1, "busy", ExclusiveWrite, slowSlotCount)[0]
	if !held.IsWaiting() {
		t.Fatal("the busy group's next exclusive write started; expected a pause")
	}
	for _, test := range []struct {
		group string
		class Class
	}{{"busy", Write}, {"quiet", SlowWrite}, {"quiet", ExclusiveWrite}} {
		ticket := f.addTickets(1, test.group, test.class, 10)[0]
		if ticket.IsWaiting() {
			t.Fatalf("%+v waits; expected it to start", test)
		}
		f.Finish(ticket, 0)
	}
	// The writes of other nodes take all of this one's time.
	for range maxApplyDebt / SweepInterval {
		f.RecordSlowApply(SweepInterval)
		f.Sweep(f.now)
	}
	if f.TakeNext(f.getTime) != held {
		t.Fatalf("the busy group still waits after %v", maxApplyDebt)
	}
}
