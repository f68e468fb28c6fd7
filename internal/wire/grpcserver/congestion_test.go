package grpcserver

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
)

const modelTimeout, modelCapacityPerSecond = 3 * time.Second, 1000

// modelServer serves calls in arrival order at modelCapacityPerSecond, and then takes 200 ms to answer.
type modelServer struct {
	*scheduler
	processor     *semaphore.Weighted
	answeredCount atomic.Int64
}

type modelCall struct {
	ticket
	server *modelServer
}

func (c *modelCall) RunTask() {
	defer c.server.releaseSlot(c.lane)
	defer c.server.recordEnd(&c.ticket)
	ctx, cancel := context.WithDeadline(context.Background(), c.arrivedAt.Add(c.timeout))
	defer cancel()
	if c.server.processor.Acquire(ctx, 1) != nil {
		return
	}
	time.Sleep(time.Second / modelCapacityPerSecond)
	c.server.processor.Release(1)
	select {
	case <-time.After(200 * time.Millisecond):
		c.server.answeredCount.Add(1)
	case <-ctx.Done():
	}
}

func (c *modelCall) abandon() {}

// offerCalls returns the number of calls that were answered in time within duration.
func (s *modelServer) offerCalls(lanes []lane, callsPerSecond int, duration time.Duration) int64 {
	before := s.answeredCount.Load()
	for index := range callsPerSecond * int(duration/time.Second) {
		c := &modelCall{server: s}
		c.ticket = ticket{task: c, lane: &lanes[index%len(lanes)], arrivedAt: time.Now(), timeout: modelTimeout}
		s.submit(&c.ticket)
		time.AfterFunc(modelTimeout, func() { s.withdraw(&c.ticket) })
		time.Sleep(time.Second / time.Duration(callsPerSecond))
	}
	return s.answeredCount.Load() - before
}

func TestOverloadWithDeadlinesKeepsItsThroughputAndEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &modelServer{scheduler: newScheduler(), processor: semaphore.NewWeighted(1)}
		defer s.workers.Close()
		lanes := make([]lane, 1000)
		s.offerCalls(lanes, 4*modelCapacityPerSecond, 6*time.Second)
		if count := s.offerCalls(lanes, 4*modelCapacityPerSecond, 4*time.Second); count < 3*modelCapacityPerSecond {
			t.Errorf("%d calls were answered in 4s, expected three quarters of the capacity", count)
		}
		if delay := time.Duration(lanes[0].readDelay.Load()); delay != modelTimeout/readDelayDivisor {
			t.Errorf("the read delay of a congested lane is %v, expected %v", delay, modelTimeout/readDelayDivisor)
		}

		var light lane
		first := &recordedTask{}
		first.ticket = ticket{task: first, lane: &light, arrivedAt: time.Now(), timeout: modelTimeout}
		if s.submit(&first.ticket); first.element != nil {
			t.Error("a lane whose calls have not timed out had to wait")
		}

		s.offerCalls(lanes, modelCapacityPerSecond/2, 5*time.Second)
		if count := s.offerCalls(lanes, modelCapacityPerSecond/2, 2*time.Second); count < modelCapacityPerSecond-10 ||
			lanes[0].readDelay.Load() != 0 {
			t.Errorf("5s after the overload, %d of %d calls were answered, and the read delay is %d ns", count,
				modelCapacityPerSecond, lanes[0].readDelay.Load())
		}
		time.Sleep(2 * modelTimeout)
		synctest.Wait()
		if s.mainWindow.runningCount != 0 || s.parkedBytes != 0 || s.sharedCount != 0 {
			t.Errorf("at the end the window holds %d slots and the lanes %d", s.mainWindow.runningCount, s.sharedCount)
		}
	})
}

// The calls of a client that reads no replies wait for memory until their deadlines.
func TestBlockedCallsOfOneLaneDoNotStarveAnotherCongestedLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler()
		defer s.workers.Close()
		submitCalls := func(l *lane, count int) (tasks []*recordedTask) {
			l.congestedUntil = time.Now().Add(congestionHoldTime)
			for range count {
				task := &recordedTask{}
				task.ticket = ticket{task: task, lane: l, arrivedAt: time.Now(), timeout: time.Minute}
				s.submit(&task.ticket)
				tasks = append(tasks, task)
			}
			return tasks
		}
		var blocked, light lane
		submitCalls(&blocked, 2*minWindowCount)
		for index, task := range submitCalls(&light, 3) {
			if synctest.Wait(); !task.isStarted {
				t.Fatalf("call %d of the light lane waits for the %d calls of another", index, blocked.windowCount)
			}
			s.releaseSlot(&light)
		}

		lanes := make([]lane, 2*minWindowCount)
		for index := range lanes {
			submitCalls(&lanes[index], 2)
		}
		if count := s.mainWindow.runningCount; count >= 2*minWindowCount {
			t.Errorf("%d calls of congested lanes are running, expected under %d", count, 2*minWindowCount)
		}
	})
}
