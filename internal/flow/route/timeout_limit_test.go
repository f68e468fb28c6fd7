package route_test

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/flow/route"
)

func TestTimeoutLimitFollowsTimeoutsAndReplies(t *testing.T) {
	const credit, timeout = 100, time.Second
	var limit route.TimeoutLimit
	now := time.Unix(1000, 0)
	expectCredit := func(condition string, expected int) {
		t.Helper()
		if actual := limit.LimitCredit(now, credit); actual != expected {
			t.Errorf("%s the credit is %d, expected %d", condition, actual, expected)
		}
	}
	expectCredit("without a timeout", credit)
	limit.RecordTimeout(now, timeout/5, 1)
	expectCredit("after a short timeout", credit)
	limit.RecordTimeout(now, timeout, 20)
	expectCredit("after one of 20 calls has timed out", 16)
	for range 4 {
		limit.RecordTimeout(now, timeout, 19)
	}
	expectCredit("after five timeouts", 2)
	for range 4 {
		limit.RecordReply(timeout/2, timeout)
	}
	expectCredit("after four slow replies", 3)
	limit.RecordReply(timeout/10, timeout)
	limit.RecordReply(time.Minute, 0)
	expectCredit("after a prompt reply and one without a deadline", 5)
	limit.RecordReply(timeout/20, timeout/10)
	limit.RecordTimeout(now.Add(time.Second), timeout/20, 6)
	expectCredit("after a reply and a timeout of calls that were sent late", 6)
	now = now.Add(10 * time.Second)
	expectCredit("10s after the last timeout", credit)
}

func TestRareTimeoutsDoNotLimitAClientWhoseRepliesAreSlow(t *testing.T) {
	const activeCount, timeout = 500, time.Second
	var limit route.TimeoutLimit
	now := time.Unix(1000, 0)
	for range 1000 {
		limit.RecordTimeout(now, timeout, limit.LimitCredit(now, activeCount))
		for range 20 {
			limit.RecordReply(timeout*9/10, timeout)
		}
	}
	if credit := limit.LimitCredit(now, activeCount); credit != activeCount {
		t.Errorf("with 1 timeout in 21 calls the credit is %d, expected %d", credit, activeCount)
	}
}
