package gcpace

import (
	"os"
	"runtime"
	"slices"
	"testing"
	"time"
)

func countDescriptors(t *testing.T) int {
	entries, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		t.Fatal(err)
	}
	return len(entries)
}

func TestCollectRunsOneCycleAndClosesItsDescriptor(t *testing.T) {
	collect() // The first one also opens the runtime's poller.
	descriptorCount := countDescriptors(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	collect()
	runtime.ReadMemStats(&after)
	if cycleCount := after.NumForcedGC - before.NumForcedGC; cycleCount != 1 {
		t.Errorf("collect ran %d cycles, expected 1", cycleCount)
	}
	if actual := countDescriptors(t); actual != descriptorCount {
		t.Errorf("%d descriptors are open, expected %d", actual, descriptorCount)
	}
}

// BenchmarkSleepDuringCollection reports how long a sleep of 1 ms takes while a heap of 4 million objects is collected.
func BenchmarkSleepDuringCollection(b *testing.B) {
	heap := make([]**int, 4<<20)
	for i := range heap {
		heap[i] = new(*int)
	}
	for name, run := range map[string]func(){"runtime": runtime.GC, "gcpace": collect} {
		b.Run(name, func(b *testing.B) {
			var sleeps []time.Duration
			for b.Loop() {
				done := make(chan struct{}, 1)
				go func() { run(); done <- struct{}{} }()
				for len(done) == 0 {
					start := time.Now()
					time.Sleep(time.Millisecond)
					sleeps = append(sleeps, time.Since(start))
				}
			}
			slices.Sort(sleeps)
			b.ReportMetric(sleeps[len(sleeps)*99/100].Seconds()*1000, "p99-sleep-ms")
			b.ReportMetric(float64(len(sleeps))/b.Elapsed().Seconds(), "sleeps/s")
		})
	}
	runtime.KeepAlive(heap)
}
