package lease

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/kv"
)

// Several tickers propose at once, and their ticks and the renewals commit after
// arbitrary delays. No lease may expire sooner than its TTL after a renewal was sent.
func TestLeaseNeverExpiresEarly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type proposal struct {
			tick       Tick
			proposedAt time.Time
		}
		now, table := time.Unix(1, 0), NewTable(0)
		table.Put(table.NewLease(1, MinTTLSeconds))
		renewedAt, sample := now, kv.LeaseClockSample{}
		tickers, pending := make([]Ticker, 2), make([]*proposal, 2)
		for range 400 {
			now = now.Add(time.Duration(rapid.IntRange(0, 300).Draw(t, "elapsed_ms")) * time.Millisecond)
			index := rapid.IntRange(0, 1).Draw(t, "ticker")
			switch {
			case rapid.IntRange(0, 60).Draw(t, "renew") == 7:
				sentAt := now.Add(
					-time.Duration(rapid.Int64Range(0, int64(now.Sub(renewedAt))).Draw(t, "renewal_delay_ns")))
				table.Renew(kv.LeaseRenewal{Lease: 1, SendClock: sample.GetSendClock(sentAt)})
				renewedAt, sample = sentAt,
					kv.LeaseClockSample{Reading: time.Duration(table.GetClock()), SentAt: sentAt}
			case pending[index] == nil:
				if tick, due := tickers[index].GetTick(0, table.GetClock(), now); due {
					pending[index] = &proposal{tick, now}
				}
			default:
				if p := pending[index]; p.tick.From == table.GetClock() {
					tickers[index].RecordApplied(p.tick, p.proposedAt)
					table.SetClock(tickers[index].reading)
				}
				pending[index] = nil
			}
			if hasExpiredLease(table) && now.Sub(renewedAt) < MinTTLSeconds*time.Second {
				t.Fatalf("lease expired %v after its renewal", now.Sub(renewedAt))
			}
		}
	})
}

func TestDeadLeaseExpiresAlthoughLeadersChangeFasterThanItsTTL(t *testing.T) {
	now, table := time.Unix(1, 0), NewTable(0)
	table.Put(table.NewLease(1, 10))
	for range 12 {
		var ticker Ticker
		for range 10 {
			now = now.Add(100 * time.Millisecond)
			if tick, due := ticker.GetTick(0, table.GetClock(), now); due {
				ticker.RecordApplied(tick, now)
				table.SetClock(ticker.reading)
			}
		}
	}
	if !hasExpiredLease(table) {
		t.Fatalf("a 10 s lease is alive after 12 leaders of 1 s each; the clock reads %v",
			time.Duration(table.GetClock()))
	}
}

func TestStallCountsAsOneTick(t *testing.T) {
	var ticker Ticker
	start := time.Unix(1, 0)
	ticker.GetTick(0, 0, start)
	if tick, _ := ticker.GetTick(0, 0, start.Add(time.Hour)); tick.Elapsed != MaxTick {
		t.Fatalf("tick after a stall has Elapsed %v, expected %v", tick.Elapsed, MaxTick)
	}
}

func TestReadingOfAnotherCopyIsTimedAgain(t *testing.T) {
	var ticker Ticker
	start := time.Unix(1, 0)
	ticker.GetTick(1, 5, start)
	if tick, due := ticker.GetTick(2, 5, start.Add(time.Second)); due {
		t.Fatalf("first reading after a new seed gave %+v, expected no tick", tick)
	}
}

func TestLongestTTLDoesNotOverflow(t *testing.T) {
	table := NewTable(1 << 60)
	table.Put(table.NewLease(1, MaxTTLSeconds))
	if hasExpiredLease(table) {
		t.Fatal("a lease with the maximum TTL expired at once")
	}
}
