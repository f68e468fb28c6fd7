package budget

import (
	"testing"

	"github.com/zorvanne/cutover/test/testsupport"
)

// readingStreams has no stalled stream.
type readingStreams struct{}

func (readingStreams) CheckStreams(ResetCause) int { return 0 }

func openStreamAccount(b *Budget) *Account {
	a := openAccount(b)
	a.SetStreams(readingStreams{})
	return a
}

func TestSmallReservationsPassALargeOneWithinASecondShare(t *testing.T) {
	a := openStreamAccount(newTestBudget())
	waiters := []*waiter{startWait(a, 100*mib), startWait(a, 16*mib)}
	for range 6 {
		waiters = append(waiters, startWait(a, maxSmallBytes))
	}
	requireGrants(t, waiters, true, false, true, true, true, true, true, false)
	a.Release(Replies, maxSmallBytes)
	requireGrants(t, waiters, true, false, true, true, true, true, true, true)
	a.Release(Replies, 100*mib)
	last := startWait(a, maxSmallBytes)
	a.Release(Replies, maxSmallBytes)
	// Small reservations must not starve the large one that has waited.
	requireGrants(t, []*waiter{waiters[1], last}, true, true)
}

func TestKnownIssueSlowStreamDelaysLargeRepliesOfItsConnection(t *testing.T) {
	b := newTestBudget()
	a := openStreamAccount(b)
	a.ChargeUnsent(Replies, 40*mib)
	waiting := startWait(a, 16*mib)
	for range 2 * stallCheckCount {
		a.RecordProgress(mib)
		b.checkProgress()
	}
	testsupport.ExpectFailure(t, "shared-connections", !waiting.hasGrant(),
		"a reply of 16 MiB waits for over 2 s behind another stream's slow download")
}

func TestBufferIsStarvedOnlyWithoutEventsOfItsOwn(t *testing.T) {
	b := newTestBudget()
	a := openStreamAccount(b)
	paused, reading := a.NewBuffer(func() {}), a.NewBuffer(func() {})
	fillShare := func(buffer *Buffer) (addedCount int) {
		for buffer.TryAdd(mib) {
			addedCount++
		}
		return addedCount
	}
	checkStarvation := func() (hasStarvedStream bool) {
		for range maxStarvedCheckCount {
			hasStarvedStream = b.checkStarvation(a)
		}
		return hasStarvedStream
	}
	if fillShare(paused) == 0 || checkStarvation() {
		t.Fatal("a buffer that has filled the share itself counts as starved")
	}
	if fillShare(reading) != 0 || !checkStarvation() {
		t.Fatal("an empty buffer that waits for another's events does not count as starved")
	}
}
