package grpcserver

import (
	"testing"
	"testing/synctest"

	"pgregory.net/rapid"
)

// recordedTask keeps its slot until the test releases it.
type recordedTask struct {
	ticket
	isStarted, isAbandoned bool
}

func (r *recordedTask) RunTask() { r.isStarted = true }
func (r *recordedTask) abandon() { r.isAbandoned = true }

func submitTasks(s *scheduler, l *lane, count int, size int64) (accepted []*recordedTask) {
	for range count {
		task := &recordedTask{}
		task.ticket = ticket{task: task, lane: l, size: size}
		if s.submit(&task.ticket) == resultAccepted {
			accepted = append(accepted, task)
		}
	}
	return accepted
}

// Every call takes one round and is then replaced, so each lane keeps its backlog.
func TestServerRunsUpToItsSlotsAndEveryLaneItsShare(t *testing.T) {
	const warmupRoundCount, measuredRoundCount = 4, 8
	// A lane with more calls than can ever run behaves the same with any backlog.
	const maxBacklog = sharedSlotCount + 2*reservedSlotCount
	rapid.Check(t, func(t *rapid.T) {
		backlogs := rapid.SliceOfN(rapid.IntRange(1, 20_000), 1, 50).Draw(t, "backlogs")
		s, lanes, demand := newScheduler(), make([]lane, len(backlogs)), 0
		defer s.workers.Close()
		// running has the lane index of each running call, oldest first.
		var running []int
		knownCounts, completedCounts := make([]int, len(lanes)), make([]int, len(lanes))
		recordStarts := func() {
			for index := range lanes {
				for ; knownCounts[index] < lanes[index].runningCount; knownCounts[index]++ {
					running = append(running, index)
				}
			}
		}
		for index, backlog := range backlogs {
			submitTasks(s, &lanes[index], min(backlog, maxBacklog), 0)
			demand += backlog
		}
		recordStarts()
		for round := range warmupRoundCount + measuredRoundCount {
			if round == warmupRoundCount {
				clear(completedCounts)
			}
			lowest, highest := min(demand, sharedSlotCount), sharedSlotCount+len(lanes)*reservedSlotCount
			if len(running) < lowest || len(running) > highest {
				t.Fatalf("%d calls are running, expected %d to %d", len(running), lowest, highest)
			}
			for range len(running) {
				index := running[0]
				running = running[1:]
				knownCounts[index]--
				completedCounts[index]++
				s.releaseSlot(&lanes[index])
				submitTasks(s, &lanes[index], 1, 0)
				recordStarts()
			}
		}
		for index, backlog := range backlogs {
			l, expected := &lanes[index], min(backlog, sharedSlotCount/len(lanes))*measuredRoundCount*9/10
			if completedCounts[index] < expected {
				t.Fatalf("lane %d completed %d calls, expected at least %d", index, completedCounts[index], expected)
			}
			if l.runningCount+l.parked.Len() != min(backlog, maxBacklog) ||
				l.runningCount < min(backlog, reservedSlotCount) {
				t.Fatalf("lane %d runs %d and parks %d calls of %d", index, l.runningCount, l.parked.Len(), backlog)
			}
		}
	})
}

func TestLateLaneGetsEverySecondFreeSlot(t *testing.T) {
	s := newScheduler()
	defer s.workers.Close()
	var greedy, late lane
	submitTasks(s, &greedy, 20_000, 0)
	submitTasks(s, &late, 1000, 0)
	for range 200 {
		s.releaseSlot(&greedy)
	}
	if expected := reservedSlotCount + 100; late.runningCount != expected {
		t.Fatalf("the late lane runs %d calls, expected %d", late.runningCount, expected)
	}
}

func TestOnlyALaneBeyondItsShareOfParkedBytesIsRefused(t *testing.T) {
	const size, slotCount = 1 << 20, sharedSlotCount + reservedSlotCount
	s := newScheduler()
	defer s.workers.Close()
	var greedy, light lane
	if count, expected := len(submitTasks(s, &greedy, 2*slotCount, size)),
		slotCount+maxParkedBytes/size; count != expected {
		t.Errorf("%d calls of the greedy lane were accepted, expected %d", count, expected)
	}
	if count := len(submitTasks(s, &light, 20, size)); count != 20 {
		t.Errorf("%d calls of the light lane were accepted, expected all 20", count)
	}
}

func TestWithdrawnAndAbandonedCallsNeverRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount = sharedSlotCount + reservedSlotCount
		s := newScheduler()
		defer s.workers.Close()
		var l lane
		tasks := submitTasks(s, &l, slotCount+3, 1)
		withdrawn, next, last := tasks[slotCount], tasks[slotCount+1], tasks[slotCount+2]
		if s.withdraw(&tasks[0].ticket) || !s.withdraw(&withdrawn.ticket) {
			t.Fatal("withdraw must succeed for exactly the parked calls")
		}
		s.releaseSlot(&l)
		s.closeLane(&l)
		lateCount := len(submitTasks(s, &l, 1, 1))
		s.releaseSlot(&l)
		synctest.Wait()
		if withdrawn.isStarted || !next.isStarted || last.isStarted || !last.isAbandoned || lateCount != 0 ||
			s.parkedBytes != 0 {
			t.Fatalf("the parked calls ended as %+v, %+v and %+v, and %d were parked later", withdrawn, next, last,
				lateCount)
		}
	})
}
