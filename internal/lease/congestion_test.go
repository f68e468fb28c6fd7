package lease

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

const (
	holderCount  = 1000
	holderTTL    = 9 * time.Second
	stepInterval = 100 * time.Millisecond
	// The holders behave normally until faultStart.
	faultStart = 12 * time.Second
	never      = time.Hour
)

// simulateHolders returns, for each lease that expired, the time from its last renewal to its expiry.
// getGap returns the time to the next renewal of a holder that renews at elapsed after faultStart.
func simulateHolders(getGap func(holder int, elapsed time.Duration) time.Duration) map[int]time.Duration {
	table, lifetimes := NewTable(1), map[int]time.Duration{}
	var ticker Ticker
	var congestion Congestion
	var renewedAt, renewAt [holderCount]time.Duration
	for holder := range holderCount {
		table.Put(table.NewLease(kv.LeaseID(holder+1), int64(holderTTL/time.Second)))
		renewAt[holder] = holderTTL / 3 * time.Duration(holder) / holderCount
	}
	for elapsed := time.Duration(0); elapsed < 2*time.Minute; elapsed += stepInterval {
		for holder := range holderCount {
			if elapsed < renewAt[holder] {
				continue
			}
			id := kv.RequestID{Writer: kv.WriterID(holder + 1), Sequence: kv.RequestSequence(elapsed + 1)}
			table.Renew(kv.LeaseRenewal{Lease: kv.LeaseID(holder + 1), ID: id, SendClock: time.Duration(table.GetClock())})
			if renewedAt[holder], renewAt[holder] = elapsed, elapsed+holderTTL/3; elapsed >= faultStart {
				renewAt[holder] = elapsed + getGap(holder, elapsed-faultStart)
			}
		}
		now := time.Unix(1, 0).Add(elapsed)
		congestion.RecordCounts(table.GetRenewalCounts(), now)
		if tick, due := ticker.GetTick(0, table.GetClock(), now); due {
			ticker.RecordApplied(congestion.ScaleTick(tick, now), now)
			table.SetClock(ticker.reading)
		}
		for id, expired := table.GetFirstExpired(); expired; id, expired = table.GetFirstExpired() {
			table.Delete(id)
			lifetimes[int(id-1)] = elapsed - renewedAt[id-1]
		}
	}
	return lifetimes
}

func TestCongestionKeepsLiveLeasesAndEndsADeadOne(t *testing.T) {
	lifetimes := simulateHolders(func(holder int, elapsed time.Duration) time.Duration {
		if holder == 0 {
			return never
		}
		// The gaps are spread evenly from a third of the TTL to more than twice the TTL.
		return holderTTL/3 + 2*holderTTL*time.Duration((holder*37+int(elapsed/stepInterval))%100)/100
	})
	if lifetime, maximum := lifetimes[0], slowdownFactor*(holderTTL+deadlineMargin); len(lifetimes) != 1 || lifetime < holderTTL || lifetime > maximum {
		t.Errorf("%d leases expired and the dead one lasted %v, expected only that one, within %v", len(lifetimes), lifetime, maximum)
	}
}

func TestCrashesAndAFewLateHoldersDelayNoExpiry(t *testing.T) {
	const crashedCount = 900
	lifetimes := simulateHolders(func(holder int, _ time.Duration) time.Duration {
		switch {
		case holder < crashedCount:
			return never
		case holder < crashedCount+minLateCount-1:
			return holderTTL - time.Second
		}
		return holderTTL / 3
	})
	if len(lifetimes) != crashedCount {
		t.Errorf("%d leases expired, expected %d", len(lifetimes), crashedCount)
	}
	for holder, lifetime := range lifetimes {
		if lifetime > holderTTL+deadlineMargin {
			t.Fatalf("the lease of holder %d lasted %v, expected at most %v", holder, lifetime, holderTTL+deadlineMargin)
		}
	}
}

func TestSlowdownOutlastsCongestionByItsDurationWithinBounds(t *testing.T) {
	var congestion Congestion
	var counts RenewalCounts
	now := time.Unix(1, 0)
	for _, episode := range []struct{ duration, expected time.Duration }{
		{time.Minute, maxSlowdownDuration}, {0, minSlowdownDuration}, {3 * time.Second, 3 * time.Second},
	} {
		now = now.Add(maxSlowdownDuration + episodeGap)
		congestion.RecordCounts(counts, now)
		for range 1 + episode.duration/congestionWindow {
			now, counts = now.Add(congestionWindow), RenewalCounts{counts.Total + minLateCount*lateShareDivisor, counts.Late + minLateCount}
			congestion.RecordCounts(counts, now)
		}
		tick, end := Tick{Elapsed: MaxTick}, now.Add(episode.expected)
		if congestion.ScaleTick(tick, end.Add(-1)) == tick || congestion.ScaleTick(tick, end) != tick {
			t.Errorf("the slowdown outlasts %v of congestion by %v, expected %v", episode.duration, congestion.slowUntil.Sub(now), episode.expected)
		}
	}
}

func TestLateRequestCountsOnceAndOnlyWithASendClock(t *testing.T) {
	table := NewTable(0)
	for id := range kv.LeaseID(100) {
		table.Put(table.NewLease(id+1, 10))
	}
	table.SetClock(table.NewLease(1, 8).Deadline)
	table.Renew(kv.LeaseRenewal{Lease: 100, ID: kv.RequestID{Writer: 2, Sequence: 1}})
	for id := range kv.LeaseID(99) {
		table.Renew(kv.LeaseRenewal{Lease: id + 1, ID: kv.RequestID{Writer: 1, Sequence: 1}, SendClock: time.Second})
	}
	if actual, expected := table.GetRenewalCounts(), (RenewalCounts{Total: 1, Late: 1}); actual != expected {
		t.Errorf("the counts are %+v, expected %+v", actual, expected)
	}
}
