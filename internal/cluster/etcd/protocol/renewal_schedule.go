package protocol

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// See journal/etcd-lease-load.md.
const (
	// renewalsPerTTL is how often a bridge renews a lease within its TTL.
	renewalsPerTTL = 4
	// listingIntervalPerLease is about ten times what etcd spends on one anchor of a listing.
	listingIntervalPerLease = 50 * time.Microsecond
	// minDelegatedTTL is the shortest TTL that a bridge leaves to another. If that one fails, half of it remains.
	minDelegatedTTL = 8 * time.Second
	// maxListingInterval lets a bridge find such a lease in time, if it has not replayed its grant.
	maxListingInterval = minDelegatedTTL / 2
)

// RenewalSchedule says when a bridge lists and renews the leases of a standby. A late renewal costs a new seed, never
// data. The zero value has no leases.
type RenewalSchedule struct {
	leases      map[int64]scheduledLease
	listingTime time.Duration
	// lastState is that of the last Observe. Its read began at readTime.
	lastState State
	readTime  time.Duration
	// hasOtherSender means that another bridge has replayed a revision between the last two states.
	hasOtherSender bool
	// delegationTime is 0, or a time after which that bridge has run, and so has renewed the due leases.
	delegationTime time.Duration
}

type scheduledLease struct {
	id int64
	// deadline is a guess until the first renewal.
	ttl, dueTime, deadline time.Duration
}

func newScheduledLease(lease Lease, now time.Duration) scheduledLease {
	ttl := convertTTL(lease.TTL)
	return scheduledLease{id: lease.ID, ttl: ttl, dueTime: now, deadline: now + ttl}
}

// HasStandbyCursor reports whether s has the cursor of a standby, whichever side the reader takes it for. A primary has
// one only until the snapshot of its seed is published.
func (s State) HasStandbyCursor() bool { return s.Cursor.Link == s.Epoch.Link || s.isCursorMisplaced() }

// Observe takes the cluster's next state, whose read began at readTime, or the zero State after an error. isSpare means
// that this bridge sends no replays. Only rank 1 then delegates, so the bridge that does send them always renews.
func (s *RenewalSchedule) Observe(state State, readTime time.Duration, rank int, isSpare bool) {
	isStandby := state.Epoch.Number != 0 && !state.IsPrimary()
	hadOtherSender := s.hasOtherSender
	s.hasOtherSender = isStandby && isSpare && s.lastState.Revision != 0 &&
		state.CursorModRevision > s.lastState.CursorModRevision
	if !isStandby || hadOtherSender && !s.hasOtherSender {
		s.RequireListing() // The other bridge may have failed just after the replay of a grant.
	}
	s.delegationTime = 0
	if s.hasOtherSender && rank == 1 {
		s.delegationTime = s.readTime
	}
	s.lastState, s.readTime = state, readTime
}

// RequireListing makes NeedsListing true.
func (s *RenewalSchedule) RequireListing() { s.listingTime = 0 }

// NeedsListing reports whether SetLeases is due. Until then, the bridge that replays a grant passes it to AddLeases.
func (s *RenewalSchedule) NeedsListing(now time.Duration) bool { return now >= s.listingTime }

// SetLeases takes the standby's anchors at now. It forgets every other lease, and a new one is due at once.
func (s *RenewalSchedule) SetLeases(leases []Lease, now time.Duration) {
	previous := s.leases
	s.leases = make(map[int64]scheduledLease, len(leases))
	for _, lease := range leases {
		scheduled, found := previous[lease.ID]
		if !found {
			scheduled = newScheduledLease(lease, now)
		}
		s.leases[lease.ID] = scheduled
	}
	s.listingTime = now + min(time.Duration(len(leases))*listingIntervalPerLease, maxListingInterval)
}

// AddLeases takes leases that the standby has been granted since SetLeases. They are due at once.
func (s *RenewalSchedule) AddLeases(leases []Lease, now time.Duration) {
	for _, lease := range leases {
		s.leases[lease.ID] = newScheduledLease(lease, now)
	}
}

// ListDue returns the ids of at most maxCount leases that need a renewal at now, those with the earliest deadlines.
func (s *RenewalSchedule) ListDue(now time.Duration, maxCount int) []int64 {
	var dueLeases []scheduledLease
	for leaseID, lease := range s.leases {
		// A postponement is by a whole interval, so a bridge that takes over has no burst of renewals.
		if lease.dueTime <= now && lease.ttl >= minDelegatedTTL && s.delegationTime != 0 {
			lease.dueTime = s.delegationTime + lease.ttl/renewalsPerTTL
			lease.deadline = lease.dueTime + lease.ttl/2
			s.leases[leaseID] = lease
		}
		if lease.dueTime <= now {
			dueLeases = append(dueLeases, lease)
		}
	}
	slices.SortFunc(dueLeases, func(a, b scheduledLease) int {
		return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.id, b.id))
	})
	dueIDs := make([]int64, min(len(dueLeases), maxCount))
	for index := range dueIDs {
		dueIDs[index] = dueLeases[index].id
	}
	return dueIDs
}

// RecordRenewal takes the TTL with which the standby answered a renewal that was sent at sendTime. It forgets a lease
// that the standby lacks, until the next SetLeases.
func (s *RenewalSchedule) RecordRenewal(leaseID, ttl int64, sendTime time.Duration) {
	if ttl == 0 {
		delete(s.leases, leaseID)
		return
	}
	renewed := newScheduledLease(Lease{ID: leaseID, TTL: ttl}, sendTime)
	renewed.dueTime += renewed.ttl / renewalsPerTTL
	s.leases[leaseID] = renewed
}

// convertTTL caps ttl at 68 years, because a time plus etcd's longest TTL can overflow.
func convertTTL(ttl int64) time.Duration { return time.Duration(min(ttl, math.MaxInt32)) * time.Second }
