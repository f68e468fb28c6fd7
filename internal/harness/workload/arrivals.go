package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/zorvanne/cutover/internal/harness/history"
	"github.com/zorvanne/cutover/internal/harness/scenario"
)

const (
	// maxOutstanding bounds a shard's requests in flight. An arrival past it is recorded as failed.
	maxOutstanding = 200_000
	// clientSelectionAttempts is how often an arrival looks for a client that is not still starting.
	clientSelectionAttempts = 8
	maxArrivalGapSeconds    = 1e6
)

// clientTable is the running clients that can take a kind of arrival, weighted by their bursts.
type clientTable struct {
	slots             []*slot
	cumulativeWeights []float64
	// rateFactor converts a rate of the whole group to this shard's current rate.
	rateFactor float64
}

// newClientTable covers the clients whose index is below clientCount. The arrivals
// of those that are not running go to the others.
func newClientTable(slots []*slot, clientCount int) *clientTable {
	table := &clientTable{}
	eligibleCount, totalWeight := 0, 0.0
	for _, slot := range slots {
		if slot.index >= clientCount {
			continue
		}
		eligibleCount++
		if slot.isRunning() {
			totalWeight += slot.getRateMultiplier()
			table.slots = append(table.slots, slot)
			table.cumulativeWeights = append(table.cumulativeWeights, totalWeight)
		}
	}
	if len(table.slots) > 0 {
		table.rateFactor = float64(eligibleCount) / float64(clientCount) * totalWeight / float64(len(table.slots))
	}
	return table
}

// stream is the arrivals of one operation of one group, or its crashes if operation is nil.
type stream struct {
	operation *scenario.Operation
	keyspace  *keyspace
	clients   *clientTable
}

// schedule is the superposition of a shard's Poisson streams. It is immutable.
type schedule struct {
	streams         []stream
	cumulativeRates []float64
	totalRate       float64
	// start is when the schedule took effect, and replaced is closed when the next one does.
	start    time.Time
	replaced chan struct{}
}

func (s *schedule) addStream(added stream, rate float64) {
	if rate > 0 {
		s.totalRate += rate
		s.streams = append(s.streams, added)
		s.cumulativeRates = append(s.cumulativeRates, s.totalRate)
	}
}

func (s *schedule) sampleGap(random *rand.Rand) time.Duration {
	return time.Duration(min(random.ExpFloat64()/s.totalRate, maxArrivalGapSeconds) * float64(time.Second))
}

// rebuildStreams publishes the schedule for the slots' current events. The caller holds the mutex.
func (s *Shard) rebuildStreams() {
	next := &schedule{start: time.Now(), replaced: make(chan struct{})}
	for _, name := range s.config.Scenario.GroupNames {
		group, description := s.groups[name], s.config.Scenario.Groups[name]
		all := newClientTable(group.slots, group.clientCount)
		// Leases are assigned round-robin, so the clients that have one are the first.
		leaseHolders := newClientTable(group.slots, min(group.clientCount, description.GetLeaseCount()))
		for i := range description.Operations {
			added := stream{
				operation: &description.Operations[i], keyspace: s.getKeyspace(description.Operations[i].Keyspace),
				clients: all,
			}
			if added.operation.Type == scenario.Lock {
				added.clients = leaseHolders
			}
			next.addStream(added, added.operation.Rate*added.clients.rateFactor)
		}
		if description.ClientLifetime > 0 {
			next.addStream(stream{clients: all}, float64(len(all.slots))/float64(description.ClientLifetime))
		}
	}
	if previous := s.schedule.Swap(next); previous != nil {
		close(previous.replaced)
	}
}

// generateArrivals runs the open loop until load ends. Each arrival time follows
// from the previous one and not from the clock, so a stall drops no arrival.
func (s *Shard) generateArrivals(load context.Context, random *rand.Rand) {
	current := s.schedule.Load()
	next := time.Now().Add(current.sampleGap(random))
	timer := time.NewTimer(0)
	defer timer.Stop()
	for load.Err() == nil {
		if latest := s.schedule.Load(); latest != current && !next.Before(latest.start) {
			// Poisson arrivals have no memory, so the pending one can be drawn again.
			current, next = latest, latest.start.Add(latest.sampleGap(random))
		}
		if wait := time.Until(next); wait > 0 {
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-current.replaced:
			case <-load.Done():
			}
			continue
		}
		if current.totalRate > 0 {
			s.dispatchArrival(load, &current.streams[sampleCumulative(current.cumulativeRates, random)], next, random)
		}
		next = next.Add(current.sampleGap(random))
	}
}

func (s *Shard) dispatchArrival(load context.Context, arrival *stream, scheduled time.Time, random *rand.Rand) {
	clients := arrival.clients
	if arrival.operation == nil {
		slot := clients.slots[random.IntN(len(clients.slots))]
		s.workers.runTask(func() { s.churnClient(slot) })
		return
	}
	var a *actor
	for range clientSelectionAttempts {
		a = clients.slots[sampleCumulative(clients.cumulativeWeights, random)].current.Load()
		if a != nil && a.isConnected() && (arrival.operation.Type != scenario.Lock || a.firstLease.Load() != nil) {
			break
		}
	}
	if a == nil {
		return // An event has killed the clients since the arrival was due.
	}
	seed := random.Uint64()
	if s.outstandingCount.Load() >= maxOutstanding {
		a.rejectOperation(arrival.keyspace, arrival.operation, scheduled)
		return
	}
	s.outstandingCount.Add(1)
	s.workers.runTask(func() {
		defer s.outstandingCount.Add(-1)
		if !s.overload.isExcused(scheduled) {
			lateness := time.Since(scheduled)
			s.lateness.recordLateness(lateness)
			raiseMaximum(&s.counters.maxLateness, lateness)
		}
		a.runOperation(load, arrival.keyspace, arrival.operation, scheduled, newRandom(seed))
	})
}

// runOperation sends the requests of one arrival. Their outcomes go to the history only.
func (a *actor) runOperation(
	load context.Context, keys *keyspace, operation *scenario.Operation, scheduled time.Time, random *rand.Rand,
) {
	call := history.Invocation{Scheduled: scheduled}
	switch operation.Type {
	case scenario.Get:
		call.Type, call.Scope = history.Get, history.Scope{Type: history.ScopeKey, Key: keys.sampleKey(random)}
		_, _, _ = a.read(&call, nil)
	case scenario.Range:
		call.Type, call.Scope, call.Limit = history.Range, keys.sampleScope(scenario.ScopePrefix, random),
			int(operation.BatchSize)
		_, _, _ = a.read(&call, nil)
	case scenario.Put:
		call.Type, call.Keys = history.Put, keys.sampleBatch(int(operation.BatchSize), random)
		_, _ = a.write(&call, a.sampleValueSizes(call.Keys, random))
	case scenario.Delete:
		call.Type, call.Keys = history.Delete, keys.sampleBatch(int(operation.BatchSize), random)
		_, _ = a.write(&call, nil)
	case scenario.CAS:
		call.Type, call.Scope = history.Get, history.Scope{Type: history.ScopeKey, Key: keys.sampleKey(random)}
		reply, _, err := a.read(&call, nil)
		if err != nil {
			return
		}
		swap := history.Invocation{Type: history.Swap, Keys: []history.Key{call.Scope.Key}}
		if len(reply.Items) > 0 {
			swap.Revision = reply.Items[0].ModRevision
		}
		_, _ = a.write(&swap, a.sampleValueSizes(swap.Keys, random))
	case scenario.Lock:
		a.attemptLock(load, keys.sampleLock(random), scheduled, operation.Duration.Duration())
	}
}

// rejectOperation records an arrival that was never sent as a failed read or write.
func (a *actor) rejectOperation(keys *keyspace, operation *scenario.Operation, scheduled time.Time) {
	key := history.NewKey(keys.index, 0)
	call := history.Invocation{Type: history.Put, Client: a.id, Scheduled: scheduled, Keys: []history.Key{key}}
	if operation.Type == scenario.Get || operation.Type == scenario.Range || operation.Type == scenario.CAS {
		call.Type, call.Keys, call.Scope = history.Get, nil, history.Scope{Type: history.ScopeKey, Key: key}
	}
	a.writer.Return(a.writer.Invoke(&call), &history.Reply{Outcome: history.OutcomeRejected})
}
