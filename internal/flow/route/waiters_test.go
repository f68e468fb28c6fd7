package route

import (
	"slices"
	"testing"
	"time"
)

func TestWaitersLeaveArrivalOrderOnlyBehindAStaleCall(t *testing.T) {
	start := time.Unix(1000, 0)
	var waiters Waiters[string]
	waiters.Add(start, time.Time{}, "first")
	stale := waiters.Add(start, start.Add(time.Second), "stale")
	waiters.Add(start, time.Time{}, "third")
	waiters.Add(start, start.Add(time.Hour), "fourth")
	waiters.Add(start, start.Add(time.Hour), "newest")
	now := start.Add(600 * time.Millisecond)
	actual := []string{waiters.TakeNext(now), waiters.TakeNext(now)}
	for waiters.Remove(stale); waiters.GetCount() > 0; {
		actual = append(actual, waiters.TakeNext(now))
	}
	if expected := []string{"first", "newest", "third", "fourth"}; !slices.Equal(actual, expected) {
		t.Errorf("the order is %q, expected %q", actual, expected)
	}
}
