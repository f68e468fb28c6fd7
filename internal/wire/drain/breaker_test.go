package drain

import (
	"testing"
	"time"
)

func TestOnlyAnUnprovenLastArrivalMayBeAProbe(t *testing.T) {
	var log arrivalLog
	now := time.Unix(1_000_000, 0)
	requireProbe := func(name string, probeIndex uint64, expected bool) {
		t.Helper()
		if actual := log.isProbePending(probeIndex, time.Second, now.Add(time.Second)); actual != expected {
			t.Errorf("isProbePending = %t for %s, expected %t", actual, name, expected)
		}
	}
	first := log.recordArrival(now)
	requireProbe("the first call", first, true)
	requireProbe("the second call", log.recordArrival(now), false)
	requireProbe("the first call, after the second", first, false)

	log.failedAt = now
	// This call was in transit when the circuit breaker opened.
	log.recordArrival(now.Add(time.Millisecond))
	now = now.Add(CircuitBreakerPeriod)
	requireProbe("the first call after a failure", log.recordArrival(now), true)
	requireProbe("its successor", log.recordArrival(now), false)
}
