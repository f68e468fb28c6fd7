package lease

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

const (
	stepInterval = 100 * time.Millisecond
	// The holders renew on schedule outside the fault.
	faultStart, faultEnd = 12 * time.Second, 72 * time.Second
	never                = time.Hour
)

// holders is a number of holders that behave alike, with one lease each.
type holders struct {
	group        replication.LeaseGroup
	count        int
	ttl          time.Duration
	hasSendClock bool
	// period is the time between renewals, or 0 for a third of ttl. drawGap, if set, replaces it during the fault.
	period  time.Duration
	drawGap func(random *rand.Rand, ttl time.Duration) time.Duration
}

func drawCrash(*rand.Rand, time.Duration) time.Duration { return never }

// drawCongestedGap spreads the gaps from a third of the TTL to more than twice the TTL.
func drawCongestedGap(random *rand.Rand, ttl time.Duration) time.Duration {
	return ttl/3 + time.Duration(random.Int64N(int64(2*ttl)))
}

// simulateHolders returns, for each element of populations, by how much each expired lease outlived its TTL.
func simulateHolders(populations ...holders) [][]time.Duration {
	type holder struct {
		population         int
		renewedAt, renewAt time.Duration
	}
	table, random := NewTable(0), rand.New(rand.NewPCG(1, 2))
	var all []holder
	for index := range populations {
		p := &populations[index]
		if p.period == 0 {
			p.period = p.ttl / 3
		}
		for range p.count {
			granted := table.NewLease(kv.LeaseID(len(all)), int64(p.ttl/time.Second))
			granted.Group = p.group
			table.Put(granted)
			all = append(all, holder{population: index, renewAt: time.Duration(random.Int64N(int64(p.ttl / 3)))})
		}
	}
	delays := make([][]time.Duration, len(populations))
	for now := stepInterval; now < 2*faultEnd; now += stepInterval {
		deferral := table.GetDeferral()
		table.SetClock(replication.LeaseTime(now))
		for id := range table.DrainExpired(deferral) {
			table.Delete(id)
			h := all[id]
			delays[h.population] = append(delays[h.population], now-h.renewedAt-populations[h.population].ttl)
		}
		for id := range all {
			h, p := &all[id], &populations[all[id].population]
			if now < h.renewAt {
				continue
			}
			renewal := kv.LeaseRenewal{Lease: kv.LeaseID(id)}
			if p.hasSendClock {
				renewal.SendClock = now
			}
			table.Renew(renewal)
			h.renewedAt, h.renewAt = now, now+p.period
			if p.drawGap != nil && now >= faultStart && now < faultEnd {
				h.renewAt = now + p.drawGap(random, p.ttl)
			}
		}
	}
	return delays
}

func requireExpiries(t *testing.T, delays []time.Duration, expectedCount int, maxDelay time.Duration) {
	t.Helper()
	if len(delays) != expectedCount {
		t.Fatalf("%d leases expired, expected %d", len(delays), expectedCount)
	}
	for _, delay := range delays {
		if delay < 0 || delay > maxDelay {
			t.Fatalf("a lease outlived its TTL by %v, expected 0 to %v", delay, maxDelay)
		}
	}
}

func TestCongestedGroupKeepsLiveLeasesAndDelaysNoOtherGroup(t *testing.T) {
	for name, congested := range map[string]holders{
		"library":                        {ttl: 9 * time.Second, hasSendClock: true},
		"without send clock":             {ttl: 9 * time.Second},
		"minimum TTL":                    {ttl: MinTTLSeconds * time.Second, hasSendClock: true},
		"minimum TTL without send clock": {ttl: MinTTLSeconds * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			congested.group, congested.count, congested.drawGap = 1, 1000, drawCongestedGap
			delays := simulateHolders(congested,
				holders{group: 1, count: 1, ttl: 9 * time.Second, drawGap: drawCrash},
				holders{group: 2, count: 20, ttl: 9 * time.Second, drawGap: drawCrash})
			requireExpiries(t, delays[0], 0, 0)
			requireExpiries(t, delays[1], 1, deadlineMargin+MaxExpiryDelay)
			requireExpiries(t, delays[2], 20, deadlineMargin)
		})
	}
}

func TestSiteWideCongestionKeepsTheLeaseOfAGroupThatShowsNone(t *testing.T) {
	congested := func(group replication.LeaseGroup) holders {
		return holders{group: group, count: 300, ttl: 9 * time.Second, drawGap: drawCongestedGap}
	}
	stalled := holders{group: 3, count: 1, ttl: 9 * time.Second,
		drawGap: func(_ *rand.Rand, ttl time.Duration) time.Duration {
			return 2 * ttl
		}}
	requireExpiries(t, simulateHolders(congested(1), congested(2), stalled)[2], 0, 0)

	majority := holders{group: 4, count: 700, ttl: 9 * time.Second}
	requireExpiries(t, simulateHolders(congested(1), congested(2), stalled, majority)[2], 1, deadlineMargin)
}

func TestHealthyGroupExpiresDeadLeasesOnTime(t *testing.T) {
	const ttl = 3 * time.Second
	for name, others := range map[string]holders{
		"mass crash": {count: 900, drawGap: drawCrash},
		"holders that a drain delays": {count: 900, drawGap: func(random *rand.Rand, ttl time.Duration) time.Duration {
			return ttl/3 + time.Duration(random.Int64N(int64(time.Second)))
		}},
		"a few late holders":           {count: 3, hasSendClock: true, period: ttl - time.Second},
		"holders with a slow schedule": {count: 900, period: ttl * 4 / 5},
	} {
		t.Run(name, func(t *testing.T) {
			others.ttl = ttl
			delays := simulateHolders(holders{count: 50, ttl: 3 * ttl, drawGap: drawCrash},
				holders{count: 1000, ttl: ttl}, others)
			requireExpiries(t, delays[0], 50, deadlineMargin)
		})
	}
}

func TestDeferralOutlastsCongestionByItsDurationWithinBounds(t *testing.T) {
	const second = replication.LeaseTime(time.Second)
	var c congestion
	var clock replication.LeaseTime
	for _, episode := range []struct{ duration, expected replication.LeaseTime }{
		{60 * second, maxDeferralDuration}, {0, minDeferralDuration}, {3 * second, minDeferralDuration + 3*second},
	} {
		clock += 2 * maxDeferralDuration
		for range 1 + episode.duration/second {
			clock += second
			for range minLateCount {
				c.recordRenewal(true, clock)
			}
		}
		if end := clock + episode.expected; !c.isDeferred(end-1) || c.isDeferred(end) {
			t.Errorf("the deferral outlasts %v of congestion by %v, expected %v", time.Duration(episode.duration),
				time.Duration(c.duration), time.Duration(episode.expected))
		}
	}
}

func TestOccasionalLateRenewalsDoNotLengthenTheDeferral(t *testing.T) {
	var c congestion
	for index := range replication.LeaseTime(100) {
		c.recordRenewal(true, index*3*minDeferralDuration)
	}
	if c.duration != minDeferralDuration {
		t.Errorf("the deferral lasts %v, expected %v", time.Duration(c.duration), time.Duration(minDeferralDuration))
	}
}
