package etcdgateway

import (
	"container/list"
	"sync"
	"time"
)

// latencyTracker finds the longest recent call, including those that have not ended. The zero value is ready to use.
type latencyTracker struct {
	mutex sync.Mutex
	// startTimes holds the time.Time of each call in progress, in order.
	startTimes list.List
	// longest holds the longest call that ended in the second before currentSecond, and in currentSecond.
	longest       [2]time.Duration
	currentSecond time.Time
}

func (t *latencyTracker) beginCall() *list.Element {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.startTimes.PushBack(time.Now())
}

func (t *latencyTracker) endCall(call *list.Element) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.advanceTime(now)
	t.longest[1] = max(t.longest[1], now.Sub(t.startTimes.Remove(call).(time.Time)))
}

func (t *latencyTracker) advanceTime(now time.Time) {
	switch age := now.Sub(t.currentSecond); {
	case age >= 2*time.Second:
		t.currentSecond, t.longest = now, [2]time.Duration{}
	case age >= time.Second:
		t.currentSecond, t.longest = t.currentSecond.Add(time.Second), [2]time.Duration{t.longest[1], 0}
	}
}

func (t *latencyTracker) getLongest(now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advanceTime(now)
	longest := max(t.longest[0], t.longest[1])
	if oldest := t.startTimes.Front(); oldest != nil {
		longest = max(longest, now.Sub(oldest.Value.(time.Time)))
	}
	return longest
}
