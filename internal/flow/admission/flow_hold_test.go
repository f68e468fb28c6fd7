package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zorvanne/cutover/kv"
)

func TestFlowChangesRarelyInAnOverloadAndRecovers(t *testing.T) {
	var hold FlowHold
	now, random := time.Unix(1000, 0), rand.New(rand.NewPCG(1, 1))
	flow := GetFlow(1, kv.Flow{}, SessionLoad{}, GroupLoad{}, NodeLoad{})
	idleFlow, changeCount := flow, 0
	sample := func(delay time.Duration) {
		now = now.Add(SweepInterval)
		needed := GetFlow(1, flow, SessionLoad{}, GroupLoad{QueueDelay: delay}, NodeLoad{Delay: delay})
		next := hold.HoldFlow(now, flow, needed)
		if next.Delay < needed.Delay || next.HeartbeatInterval < needed.HeartbeatInterval {
			t.Fatalf("the flow is %+v, expected at least the times of %+v", next, needed)
		}
		if next != flow {
			changeCount++
		}
		flow = next
	}
	const sampleCount = 300
	for range sampleCount {
		sample(time.Duration(random.Int64N(int64(600 * time.Millisecond))))
	}
	if maxCount := sampleCount / 20; changeCount > maxCount {
		t.Errorf("the flow changed %d times in %d samples, expected at most %d", changeCount, sampleCount, maxCount)
	}
	for range holdDuration / SweepInterval {
		sample(0)
	}
	if flow != idleFlow {
		t.Errorf("%v after the overload the flow is %+v, expected %+v", holdDuration, flow, idleFlow)
	}
}
