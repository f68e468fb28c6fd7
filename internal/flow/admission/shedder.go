package admission

import "time"

// Shedder decides when a gateway asks clients to use another. Unlike a node's LeavingShare it keeps no memory of an
// earlier fault: a gateway that refuses clients for long overloads the others. See journal/slow-gateway.md.
type Shedder struct {
	// slowFor is how long the gateway has been slower than most.
	slowFor time.Duration
}

// RecordLoad returns whether the gateway is slow, and the share of its clients to ask in this interval.
// medianSlowness is that of all gateways.
func (s *Shedder) RecordLoad(load NodeLoad, medianSlowness, interval time.Duration) (isSlow bool, share float64) {
	excess := load.Slowness - 2*medianSlowness - delayStep
	if excess <= 0 || medianSlowness > maxSharedSlowness {
		s.slowFor = 0
		return false, 0
	}
	s.slowFor += interval
	if s.slowFor < sharedSlownessLag {
		return true, 0
	}
	// Beyond maxExcess its packets are queued or lost, so a later request may not arrive. The other gateways have the
	// capacity for its failure.
	if excess >= maxExcess {
		return true, 1
	}
	return true, leavingRate * float64(excess) / float64(maxExcess) * interval.Seconds()
}
