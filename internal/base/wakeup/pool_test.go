package wakeup

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedTasksDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 100
		pool := Pool{MaxIdleCount: taskCount / 2}
		defer pool.Close()
		// The second round reuses the idle workers of the first.
		for range 2 {
			var startedCount atomic.Int64
			release := make(chan struct{})
			for range taskCount {
				pool.StartTask(TaskFunc(func() { startedCount.Add(1); <-release }))
			}
			synctest.Wait()
			close(release)
			if startedCount.Load() != taskCount {
				t.Fatalf("%d tasks have started; expected %d", startedCount.Load(), taskCount)
			}
			synctest.Wait()
			if len(pool.idle) != pool.MaxIdleCount {
				t.Fatalf("%d workers are idle; expected %d", len(pool.idle), pool.MaxIdleCount)
			}
		}
	})
}

func TestBlockingTasksDoNotStarveRunnableGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const taskCount, maxBurstCount = 2000, 20
	pool := Pool{MaxBurstCount: maxBurstCount}
	defer pool.Close()
	release := make(chan struct{})
	defer close(release)
	var startedCount atomic.Int64
	for range taskCount {
		pool.StartTask(TaskFunc(func() { startedCount.Add(1); <-release }))
	}
	for previousCount := int64(0); previousCount < taskCount; {
		runtime.Gosched()
		count := startedCount.Load()
		if count-previousCount > 4*maxBurstCount {
			t.Fatalf("%d tasks started while a goroutine was runnable; expected at most %d", count-previousCount,
				4*maxBurstCount)
		}
		previousCount = count
	}
}

func TestUrgentTasksStartFirst(t *testing.T) {
	// With hasIdleWorker set, no worker starts until the test runs one.
	pool := Pool{hasIdleWorker: true}
	var order []int
	for index := range 4 {
		start := []func(Task){pool.StartTask, pool.StartUrgentTask}[index%2]
		start(TaskFunc(func() { order = append(order, index) }))
	}
	for task := pool.popTask(); task != nil; task = pool.popTask() {
		task.RunTask()
	}
	if expected := []int{1, 3, 0, 2}; !slices.Equal(order, expected) {
		t.Fatalf("the order is %v; expected %v", order, expected)
	}
}

func TestCloseWaitsForEveryTask(t *testing.T) {
	const producerCount, taskCount = 4, 5000
	pool := Pool{MaxIdleCount: 8, MaxBurstCount: 5}
	var producers sync.WaitGroup
	var finishedCount atomic.Int64
	for range producerCount {
		producers.Go(func() {
			for index := range taskCount {
				pool.StartTask(TaskFunc(func() {
					if index%100 == 0 {
						time.Sleep(time.Millisecond)
					}
					pool.StartUrgentTask(TaskFunc(func() { finishedCount.Add(1) }))
				}))
				if index%7 == 0 {
					runtime.Gosched()
				}
			}
		})
	}
	producers.Wait()
	pool.Close()
	if finishedCount.Load() != producerCount*taskCount {
		t.Fatalf("%d tasks have finished; expected %d", finishedCount.Load(), producerCount*taskCount)
	}
}
