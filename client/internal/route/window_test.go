package route

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestWindowFollowsLatency(t *testing.T) {
	const unlimited = 1000
	var w Window
	now := time.Unix(1, 0)
	requireLimit := func(description string, expected int) {
		t.Helper()
		filled := w
		for filled.activeCount < unlimited && filled.TryAcquire() {
			continue
		}
		if filled.activeCount != expected {
			t.Fatalf("after %s the window holds %d requests, expected %d", description, filled.activeCount, expected)
		}
	}
	handleReply := func(latency time.Duration, hasBacklog bool) {
		now = now.Add(latency)
		w.HandleReply(now, now.Add(-latency), hasBacklog)
	}
	for range 40 {
		w.TryAcquire()
	}
	w.HandleWait(MaxFaultWait)
	requireLimit("the wait of one fault", unlimited)
	w.HandleWait(MaxFaultWait + 1)
	for range 39 {
		w.Release(true)
	}
	w.HandleWait(time.Minute)
	requireLimit("a longer wait of one request among 40", 40+spareSlotCount)
	handleReply(MaxFaultWait+1, true)
	w.HandleReply(now, now.Add(-time.Minute), true)
	requireLimit("two slow replies of one round trip", (40+spareSlotCount)/2)
	for range 10 {
		handleReply(MaxFaultWait+1, true)
	}
	w.Release(true)
	requireLimit("ten slow round trips", 1)
	for range 4 {
		handleReply(MaxFaultWait, true)
	}
	requireLimit("four faster replies", 2)
	handleReply(normalLatency, true)
	requireLimit("a normal reply", 2+fastIncrement)
	handleReply(time.Second, false)
	requireLimit("the end of the backlog", unlimited)

	w.TryAcquire()
	w.HandleWait(time.Minute)
	requireLimit("a long wait of the only request", 1+spareSlotCount)
	handleReply(time.Minute, false)
	w.Release(false)
	requireLimit("the slow reply to that request", unlimited)
}

func TestBacklogDelaysEveryHedgeButThatOfARenewal(t *testing.T) {
	r, now := New([]int{3}, 1), time.Unix(1, 0)
	r.now = now
	first, second := r.dialEndpoint(0, 0), r.dialEndpoint(0, 1)
	for _, id := range []SessionID{first, second} {
		r.HandleNotice(now, id, kv.Notice{Serving: true})
	}
	r.HandleReply(now, first, now.Add(-normalLatency-1))
	r.HandleBacklog(time.Minute)
	const elapsed = MaxFaultWait - HedgeDelay
	busy := []SessionID{first}
	if id, _ := r.AcquireHedge(now, busy, elapsed); id != 0 {
		t.Errorf("a request of a client with a backlog was hedged to session %d, expected none", id)
	}
	r.HandleReply(now, first, now)
	r.HandleBacklog(time.Minute)
	if id, _ := r.AcquireHedge(now, busy, elapsed); id != second {
		t.Errorf("after a normal reply a request was hedged to session %d, expected %d", id, second)
	}
	r.HandleReply(now, first, now.Add(-time.Minute))
	r.hedgeDebt = maxHedgeDebt
	if id, _ := r.AcquireRenewalHedge(now, busy, elapsed); id != second {
		t.Errorf("a renewal was hedged to session %d, expected %d", id, second)
	}
}
