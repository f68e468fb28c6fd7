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

func TestOnlyAChangeThatTheClientMustActOnIsUrgent(t *testing.T) {
	previous := kv.Flow{Credit: 2, HeartbeatInterval: time.Second, Delay: 2 * delayStep}
	for name, test := range map[string]struct {
		change   func(*kv.Flow)
		isUrgent bool
	}{
		"longer delay":     {func(f *kv.Flow) { f.Delay *= 2 }, true},
		"credit":           {func(f *kv.Flow) { f.SetCredits(2, 4) }, true},
		"leave":            {func(f *kv.Flow) { f.ShouldLeave = true }, true},
		"shorter delay":    {func(f *kv.Flow) { f.Delay = 0 }, false},
		"longer interval":  {func(f *kv.Flow) { f.HeartbeatInterval *= 2 }, false},
		"shorter interval": {func(f *kv.Flow) { f.HeartbeatInterval = kv.ActiveHeartbeatInterval }, false},
	} {
		next := previous
		test.change(&next)
		if actual := IsUrgentChange(previous, next); actual != test.isUrgent {
			t.Errorf("%s: IsUrgentChange is %t, expected %t", name, actual, test.isUrgent)
		}
	}
	shortest := kv.Flow{HeartbeatInterval: kv.ActiveHeartbeatInterval}
	if !IsUrgentChange(shortest, kv.Flow{HeartbeatInterval: time.Second}) {
		t.Error("an interval that postpones probes is not urgent")
	}
}

func TestMoveKeepsTheHeartbeatInterval(t *testing.T) {
	const sessionCount = 8000
	for _, activeCount := range []int64{1, sessionCount / 2, sessionCount} {
		load := NodeLoad{ActiveSessionCount: activeCount, SessionCount: sessionCount}
		if flow := GetFlow(1, kv.Flow{}, SessionLoad{}, GroupLoad{}, load); flow.HeartbeatInterval != maxBaseInterval {
			t.Errorf("the interval is %v with %+v, expected %v", flow.HeartbeatInterval, load, maxBaseInterval)
		}
	}
}
