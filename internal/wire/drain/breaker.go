package drain

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// After CircuitBreakerPeriod an open circuit breaker of the npm package passes one call, the probe. Every other call and
// stream that selects the host waits for the probe's result, in the client. See journal/bug-npm-probe-blocks-keepalives.md.

// breakerFailureCodes are the codes that the npm package counts as failures of a host.
var breakerFailureCodes = []codes.Code{
	codes.Canceled, codes.Unknown, codes.DeadlineExceeded, codes.ResourceExhausted, codes.Aborted, codes.Internal, codes.Unavailable,
}

// arrivalLog holds what a connection reveals about its client's circuit breaker. It reads no clock. Its zero value is that of a new connection.
type arrivalLog struct {
	// arrivalCount counts calls and streams.
	arrivalCount                         uint64
	arrivedAt, streamArrivedAt, failedAt time.Time
	// openedInOutageAt is the time of the first arrival, if the server had an outage then.
	openedInOutageAt time.Time
}

// recordArrival returns the index of a call or stream that may be a probe, or else 0. One that arrived CircuitBreakerPeriod
// after the last failure proves that the breaker is closed for its successors. The first may follow failures on another connection.
func (l *arrivalLog) recordArrival(now time.Time) (probeIndex uint64) {
	l.arrivalCount++
	if l.arrivedAt.Before(l.failedAt.Add(CircuitBreakerPeriod)) {
		probeIndex = l.arrivalCount
	}
	l.arrivedAt = now
	return probeIndex
}

// isProbePending reports whether probeIndex is the last arrival, and at least minAge old. A later arrival proves that it is no probe.
func (l *arrivalLog) isProbePending(probeIndex uint64, minAge time.Duration, now time.Time) bool {
	return probeIndex == l.arrivalCount && now.Sub(l.arrivedAt) >= minAge
}

func (t *Table) recordArrival(c *connection, isStream bool) (probeIndex uint64) {
	c.usageMutex.Lock()
	defer c.usageMutex.Unlock()
	now := time.Now()
	if isStream {
		c.arrivals.streamArrivedAt = now
	}
	if c.arrivals.arrivalCount == 0 && t.GetOutage() > 0 {
		c.arrivals.openedInOutageAt = now
	}
	return c.arrivals.recordArrival(now)
}

// recordCallResult counts a call whose ctx has ended as a failure, because the client then ignores err.
func (c *connection) recordCallResult(ctx context.Context, err error) {
	if ctx.Err() == nil && !slices.Contains(breakerFailureCodes, status.Code(err)) {
		return
	}
	c.usageMutex.Lock()
	defer c.usageMutex.Unlock()
	c.arrivals.failedAt = time.Now()
}

// MayBeProbe reports whether this unary call may be the probe of a circuit breaker, and has waited for at least minAge.
func (s *Stream) MayBeProbe(minAge time.Duration) bool {
	if s.probeIndex == 0 {
		return false
	}
	s.connection.usageMutex.Lock()
	defer s.connection.usageMutex.Unlock()
	return s.connection.arrivals.isProbePending(s.probeIndex, minAge, time.Now())
}

// IsFirstCall reports whether this unary call is the first of its connection, or the first from CircuitBreakerPeriod after a failed one.
func (s *Stream) IsFirstCall() bool {
	if s.probeIndex == 0 {
		return false
	}
	s.connection.usageMutex.Lock()
	defer s.connection.usageMutex.Unlock()
	return time.Since(s.connection.arrivals.failedAt) >= CircuitBreakerPeriod
}

// MayShareProbes reports whether a circuit breaker of the connection's process may have opened since shortly before the outage.
// The clients of one process share a connection and have separate breakers, so the calls of one can hide the probe of another from MayBeProbe.
func (s *Stream) MayShareProbes() bool {
	if s.connection == nil {
		return false
	}
	s.connection.usageMutex.Lock()
	defer s.connection.usageMutex.Unlock()
	period := s.GetOutage() + CircuitBreakerPeriod
	return time.Since(s.connection.arrivals.failedAt) < period || time.Since(s.connection.arrivals.openedInOutageAt) < period
}

// HasOpenedStreamWithin reports whether a watch or keepalive stream arrived on the connection during the last period.
func (s *Stream) HasOpenedStreamWithin(period time.Duration) bool {
	if s.connection == nil {
		return false
	}
	s.connection.usageMutex.Lock()
	defer s.connection.usageMutex.Unlock()
	return time.Since(s.connection.arrivals.streamArrivedAt) < period
}
