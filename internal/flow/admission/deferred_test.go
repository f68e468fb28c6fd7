package admission

import (
	"math/rand/v2"
	"testing"
	"time"
)

// quietClient holds the arrival times of its reads that wait for credit.
type quietClient struct {
	activeCount int
	waiting     []time.Time
}

type quietRead struct {
	client    *quietClient
	arrivedAt time.Time
}

// simulateStall returns the longest wait of 8,000 clients that each read once a second with a credit of 2. The node has
// a tenth more capacity than they need, and stalls once. A read that has waited for credit has
// deferredClass.
func simulateStall(stallDuration time.Duration, deferredClass Class) (longestWait time.Duration) {
	var scheduler Scheduler[quietRead]
	var now time.Time
	getTime := func() time.Time { return now }
	random, clients := rand.New(rand.NewPCG(1, 1)), make([]quietClient, 8000)
	var running []*Ticket[quietRead]
	sendRead := func(read quietRead, class Class) {
		read.client.activeCount++
		if ticket := (&Ticket[quietRead]{Value: read}); scheduler.Add(ticket, "group", class, 1, getTime) {
			running = append(running, ticket)
		}
	}
	const stepDuration, arrivalsPerStep, tokensPerStep = 10 * time.Millisecond, 80, 88
	for elapsed := time.Duration(0); elapsed < 40*time.Second; elapsed += stepDuration {
		now = now.Add(stepDuration)
		finished := running
		running = nil
		if elapsed < time.Second || elapsed >= time.Second+stallDuration {
			scheduler.AddTokens(tokensPerStep - scheduler.GetTokenCount())
		}
		for ticket := scheduler.TakeNext(getTime); ticket != nil; ticket = scheduler.TakeNext(getTime) {
			running = append(running, ticket)
		}
		for _, ticket := range finished {
			scheduler.Finish(ticket, 0)
			longestWait = max(longestWait, now.Sub(ticket.Value.arrivedAt))
			client := ticket.Value.client
			client.activeCount--
			if len(client.waiting) > 0 {
				sendRead(quietRead{client, client.waiting[0]}, deferredClass)
				client.waiting = client.waiting[1:]
			}
		}
		for range arrivalsPerStep {
			if client := &clients[random.IntN(len(clients))]; client.activeCount < minIdleCredit {
				sendRead(quietRead{client, now}, Read)
			} else {
				client.waiting = append(client.waiting, now)
			}
		}
	}
	return longestWait
}

func TestReadBeyondItsCreditDoesNotWaitForTheBacklogAgain(t *testing.T) {
	for _, stall := range []time.Duration{time.Second, 3 * time.Second} {
		inOneQueue, deferred := simulateStall(stall, Read), simulateStall(stall, DeferredRead)
		if deferred > stall*7/4 || inOneQueue < 2*stall {
			t.Errorf("a stall of %v delays a read by %v in one queue and by %v with DeferredRead; "+
				"expected over twice and under 1.75 times the stall", stall, inOneQueue, deferred)
		}
	}
}
