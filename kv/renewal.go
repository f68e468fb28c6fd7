package kv

import (
	"slices"
	"sync/atomic"
	"time"
)

// RenewalSequencer numbers one writer's renewals, apart from its writes. It is safe for concurrent use.
type RenewalSequencer struct {
	// Writer must be nonzero, and differ from that of every other sequencer.
	Writer       WriterID
	lastSequence atomic.Uint64
}

// NewRequest returns the next renewal of ids. However often it is sent, each lease
// lasts its TTL from this call, and not necessarily from a later transmission.
func (s *RenewalSequencer) NewRequest(ids []LeaseID) *Request {
	renewalID := RequestID{Writer: s.Writer, Sequence: RequestSequence(s.lastSequence.Add(1))}
	return &Request{Renew: &RenewRequest{IDs: ids, RenewalIDs: slices.Repeat([]RequestID{renewalID}, len(ids))}}
}

// driftDivisor compensates for a local clock that is 5% slower than the store's.
const driftDivisor = 19

// LeaseClockSample is the Response.LeaseClock of a request, with a time before the request was first sent.
type LeaseClockSample struct {
	Reading time.Duration
	SentAt  time.Time
}

// GetSendClock returns the element of RenewRequest.SendClocks for a renewal that is sent at now.
// The lease clock never gains on real time, so a TTL that starts at this reading lasts from now.
func (s LeaseClockSample) GetSendClock(now time.Time) time.Duration {
	if s.Reading == 0 {
		return 0
	}
	elapsed := s.GetAge(now)
	return s.Reading + elapsed + elapsed/driftDivisor
}

// GetAge returns the time from SentAt to now, by whichever clock has advanced more:
// the monotonic clock stops while the machine is suspended, and the wall clock may be set back.
func (s LeaseClockSample) GetAge(now time.Time) time.Duration {
	return max(now.Sub(s.SentAt), now.Round(0).Sub(s.SentAt))
}

// LeaseRenewal is the part of a RenewRequest that concerns one lease.
type LeaseRenewal struct {
	Lease     LeaseID
	ID        RequestID
	SendClock time.Duration
	Owner     LeaseOwner
}

// GetRenewal returns the renewal of r.IDs[index], with zero values for the fields that r omits.
func (r *RenewRequest) GetRenewal(index int) LeaseRenewal {
	renewal := LeaseRenewal{Lease: r.IDs[index]}
	if index < len(r.RenewalIDs) {
		renewal.ID = r.RenewalIDs[index]
	}
	if index < len(r.SendClocks) {
		renewal.SendClock = r.SendClocks[index]
	}
	if index < len(r.Owners) {
		renewal.Owner = r.Owners[index]
	}
	return renewal
}

func (r *RenewRequest) validate() error {
	for _, count := range []int{len(r.RenewalIDs), len(r.SendClocks), len(r.Owners)} {
		if count != 0 && count != len(r.IDs) {
			return NewError(CodeInvalidRequest,
				"renewal has %d RenewalIDs, %d SendClocks and %d Owners; expected 0 or %d of each, as IDs has",
				len(r.RenewalIDs), len(r.SendClocks), len(r.Owners), len(r.IDs))
		}
	}
	return nil
}
