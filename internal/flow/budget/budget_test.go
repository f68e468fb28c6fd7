package budget

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"pgregory.net/rapid"

	"github.com/zorvanne/cutover/kv"
)

const mib = 1 << 20

// newTestBudget has pools of 240 MiB, and so shares of 10 MiB. The test calls checkProgress.
func newTestBudget() *Budget {
	b := New(Limits{240 * mib, 240 * mib, 240 * mib})
	b.scheduleCheck = func(func()) {}
	return b
}

func openAccount(b *Budget) *Account { return b.OpenAccount(func() {}) }

func startWait(a *Account, size int64) *waiter { return a.startWait(Replies, size, func() {}) }

func requireGrants(t *testing.T, waiters []*waiter, expected ...bool) {
	t.Helper()
	for index, w := range waiters {
		if w.hasGrant() != expected[index] {
			t.Fatalf("waiter %d of %d bytes: granted = %t, expected %t", index, w.size, w.hasGrant(), expected[index])
		}
	}
}

func TestAccountWaitsForItsOwnShare(t *testing.T) {
	b := newTestBudget()
	heavy := openAccount(b)
	waiters := []*waiter{startWait(heavy, 100*mib), startWait(heavy, mib), startWait(openAccount(b), mib)}
	requireGrants(t, waiters, true, false, true)
	heavy.Release(Replies, 100*mib)
	requireGrants(t, waiters, true, true, true)
}

func TestSmallestReservationGoesFirst(t *testing.T) {
	b := newTestBudget()
	first, second := openAccount(b), openAccount(b)
	first.Charge(Replies, 120*mib)
	second.Charge(Replies, 120*mib)
	waiters := []*waiter{
		startWait(openAccount(b), 100*mib), startWait(openAccount(b), 100*mib), startWait(openAccount(b), 2*mib),
	}
	requireGrants(t, waiters, false, false, false)
	first.Close()
	requireGrants(t, waiters, true, false, true)
	second.Close()
	requireGrants(t, waiters, true, true, true)
}

func TestHeavyAccountsLeaveRequestsForLightOnes(t *testing.T) {
	b := newTestBudget()
	accounts := []*Account{openAccount(b), openAccount(b), openAccount(b)}
	for index := 0; accounts[index%len(accounts)].TryReserve(Requests, mib); index++ {
		if index > 240 {
			t.Fatal("the accounts hold more than the pool")
		}
	}
	if used := b.GetUsage().Used[Requests]; used < 170*mib || used > 185*mib {
		t.Fatalf("three accounts hold %d bytes; expected three quarters of the pool", used)
	}
	if !openAccount(b).TryReserve(Requests, kv.MaxRequestBytes) {
		t.Fatal("a new account's largest request was refused")
	}
	accounts[0].Charge(Requests, 100*mib)
	if light := openAccount(b); !light.TryReserve(Requests, b.allowances[Requests]) || light.TryReserve(Requests, 1) {
		t.Fatal("expected an exhausted pool to admit exactly the allowance")
	}
}

func TestOnlyStalledHoldersOfAShortPoolAreEvicted(t *testing.T) {
	b := newTestBudget()
	stalled, trickling, reading, draining, computing := openAccount(b), openAccount(b), openAccount(b), openAccount(b),
		openAccount(b)
	for _, a := range []*Account{stalled, trickling, reading, draining} {
		a.ChargeUnsent(Replies, 40*mib)
	}
	computing.Charge(Replies, 40*mib)
	otherPool := openAccount(b)
	otherPool.ChargeUnsent(Updates, 40*mib)
	runChecks := func() {
		for range 2 * stallCheckCount {
			trickling.RecordProgress(100 << 10)
			reading.RecordProgress(mib)
			draining.EndTransfer()
			draining.BeginTransfer()
			b.checkProgress()
		}
	}
	runChecks()
	if b.evictedCount != 0 {
		t.Fatalf("%d accounts were evicted although nothing waits", b.evictedCount)
	}
	waiting := startWait(openAccount(b), 100*mib)
	runChecks()
	if !stalled.isClosed || !trickling.isClosed || b.evictedCount != 2 {
		t.Fatalf("%d accounts were evicted; expected the stalled one (%t) and the trickling one (%t)", b.evictedCount,
			stalled.isClosed, trickling.isClosed)
	}
	requireGrants(t, []*waiter{waiting}, true)
}

func TestChargesBeyondTwiceThePoolEvictTheLargestAccount(t *testing.T) {
	b := newTestBudget()
	large, small := openAccount(b), openAccount(b)
	large.Charge(Requests, 400*mib)
	small.Charge(Requests, 100*mib)
	if !large.isClosed || small.isClosed {
		t.Fatalf("evicted: large = %t, small = %t; expected only the large account", large.isClosed, small.isClosed)
	}
}

func TestReadIsRepeatedUntilItsLimitHoldsTheReply(t *testing.T) {
	for replyBytes, expectedCount := range map[int64]int{100: 1, mib: 2, 200 * mib: 5, kv.MaxReadReplyBytes + 1: 5} {
		b := newTestBudget()
		var call Call
		call.Start(openAccount(b), 0)
		attemptCount := 0
		_, err := call.Do(t.Context(), &kv.Request{ListLeases: &kv.ListLeasesRequest{}},
			func(_ context.Context, request *kv.Request) (*kv.Response, error) {
				attemptCount++
				if attemptCount > 1 && b.used[Replies] != request.MaxReplyBytes {
					t.Errorf("%d bytes are reserved for a limit of %d", b.used[Replies], request.MaxReplyBytes)
				}
				if replyBytes > request.MaxReplyBytes {
					return nil, kv.ErrReplyTooLarge
				}
				return &kv.Response{}, nil
			})
		if attemptCount != expectedCount || errors.Is(err, kv.ErrReplyTooLarge) != (replyBytes > kv.MaxReadReplyBytes) {
			t.Errorf("a reply of %d bytes took %d attempts and gave %v; expected %d attempts", replyBytes, attemptCount,
				err, expectedCount)
		}
		call.Finish(100).Release()
		if b.used != (Limits{}) {
			t.Errorf("%v remains in use", b.used)
		}
	}
}

func TestBufferKeepsItsGrantForTheAdditionThatWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newTestBudget()
		other, roomCount := openAccount(b), 0
		other.Charge(Updates, 200*mib)
		buffer := openAccount(b).NewBuffer(func() { roomCount++ })
		if buffer.TryAdd(100*mib) || buffer.TryAdd(1) {
			t.Fatal("a full pool accepted an addition")
		}
		other.Release(Updates, 200*mib)
		synctest.Wait()
		other.Charge(Updates, 200*mib)
		for range 10 {
			if !buffer.TryAdd(mib) {
				t.Fatal("a small addition was refused after the grant")
			}
			buffer.Flush(true)
		}
		if roomCount != 1 || !buffer.TryAdd(100*mib) {
			t.Fatalf("onRoom was called %d times; expected once, and room for the addition", roomCount)
		}
		buffer.Close()
		other.Close()
		if b.used != (Limits{}) {
			t.Fatalf("%v remains in use", b.used)
		}
	})
}

// TestReservationsStayWithinThePoolAndAreAllGranted runs random reservations, cancellations, releases and closes.
func TestReservationsStayWithinThePoolAndAreAllGranted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := newTestBudget()
		accounts := []*Account{openAccount(b), openAccount(b), openAccount(b), openAccount(b)}
		var waiters []*waiter
		endWaiter := func(index int) {
			if w := waiters[index]; w.stopWait() {
				w.account.Release(Replies, w.size)
			}
			waiters = slices.Delete(waiters, index, index+1)
		}
		t.Repeat(map[string]func(*rapid.T){
			"reserve": func(t *rapid.T) {
				size := rapid.SampledFrom([]int64{1, 2, 9, 16, 128, 200}).Draw(t, "MiB") * mib
				waiters = append(waiters, startWait(rapid.SampledFrom(accounts).Draw(t, "account"), size))
			},
			"end": func(t *rapid.T) {
				if len(waiters) > 0 {
					endWaiter(rapid.IntRange(0, len(waiters)-1).Draw(t, "waiter"))
				}
			},
			"close": func(t *rapid.T) {
				index := rapid.IntRange(0, len(accounts)-1).Draw(t, "account")
				accounts[index].Close()
				accounts[index] = openAccount(b)
			},
			"": func(t *rapid.T) {
				var expected int64
				for _, w := range waiters {
					if w.hasGrant() && !w.account.isClosed {
						expected += w.size
					}
				}
				if used := b.GetUsage().Used[Replies]; used != expected || used > b.limits[Replies] {
					t.Fatalf("%d bytes are in use; expected %d, within the pool", used, expected)
				}
			},
		})
		for len(waiters) > 0 {
			index := slices.IndexFunc(waiters, func(w *waiter) bool { return w.hasGrant() || w.account.isClosed })
			if index < 0 {
				t.Fatalf("%d reservations wait although nothing is held", len(waiters))
			}
			endWaiter(index)
		}
		if b.used != (Limits{}) || len(b.holders) > 0 {
			t.Fatalf("%v remains in use by %d accounts", b.used, len(b.holders))
		}
	})
}
