package budget

import "testing"

func TestLargeReservationIsGrantedWhileSmallerOnesContinue(t *testing.T) {
	// The large one fits only beside 60 MiB, and the others always hold 90 MiB or wait for that.
	const smallBytes, holderCount, maxRoundCount = 9 * mib, 10, 3
	b := newTestBudget()
	var small [holderCount]*waiter
	for index := range small {
		small[index] = startWait(openAccount(b), smallBytes)
	}
	large := startWait(openAccount(b), 160*mib)
	for step := 0; !large.hasGrant(); step++ {
		if step == maxRoundCount*holderCount {
			t.Fatalf("the large reservation still waits after %d rounds of the others", maxRoundCount)
		}
		if previous := small[step%holderCount]; previous.hasGrant() {
			previous.account.Release(Replies, smallBytes)
			small[step%holderCount] = startWait(previous.account, smallBytes)
		}
	}
}

func TestOverdueReservationLeavesOthersWhatItDoesNotNeed(t *testing.T) {
	b := newTestBudget()
	slow, other := openAccount(b), openAccount(b)
	slow.Charge(Replies, 100*mib)
	large := startWait(openAccount(b), 160*mib)
	for range 100 {
		if !other.TryReserve(Replies, 50*mib) {
			t.Fatal("a reservation that leaves room for the overdue one was refused")
		}
		other.Release(Replies, 50*mib)
	}
	if other.TryReserve(Replies, 70*mib) {
		t.Fatal("a reservation took room that the overdue one needs")
	}
	slow.Close()
	requireGrants(t, []*waiter{large}, true)
}
