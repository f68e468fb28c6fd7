package route

import (
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestSilenceTimeoutGrowsToItsStatedMaximum(t *testing.T) {
	r := New([]int{nodeCount}, 1)
	r.now = time.Unix(1000, 0)
	r.latency.recordSample(r.now, time.Hour)
	for range 100 {
		r.silenceTimeout.recordArrival(r.now, r.now)
	}
	if timeout := r.getDeadline(&r.silenceTimeout).Sub(r.now); timeout != kv.MaxSilenceTimeout {
		t.Errorf("the timeout is %s, expected %s", timeout, kv.MaxSilenceTimeout)
	}
}
