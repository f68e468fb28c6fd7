package mvcc

import (
	"math"
	"math/rand/v2"
	"runtime"
	"syscall"
	"testing"
	"time"
)

// measureHeap returns the bytes of reachable objects.
func measureHeap() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

func getRetainedBytes(store *Store) float64 {
	stats := store.GetStats()
	return float64(stats.LiveBytes + stats.HistoryBytes)
}

// drawZipfIndex returns an index below count. exponent is in [0, 1), and 0 is uniform.
func drawZipfIndex(random *rand.Rand, count int, exponent float64) int {
	const scatterPrime = 1_000_003
	return int(float64(count)*math.Pow(random.Float64(), 1/(1-exponent))) * scatterPrime % count
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage), nil)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// reportHeap reports the heap's size relative to the retained data, and the time of one collection on one core.
func reportHeap(b *testing.B, store *Store) {
	heapBytes := measureHeap()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	start := getCPUTime(b)
	runtime.GC()
	b.ReportMetric((getCPUTime(b)-start).Seconds()*1000, "gc-core-ms")
	b.ReportMetric(heapBytes/getRetainedBytes(store), "heap/retained")
}

// BenchmarkCollection inserts the keys in random order and overwrites 2.5 times as many, with
// all history kept. Run it with -benchtime 1x.
func BenchmarkCollection(b *testing.B) {
	store, keyCount := New(), *benchmarkKeyCount
	for _, index := range rand.Perm(keyCount) {
		applyPut(store, formatBenchmarkKey(index))
	}
	start := time.Now()
	for range keyCount * 5 / 2 {
		applyPut(store, formatBenchmarkKey(rand.IntN(keyCount)))
	}
	b.ReportMetric(float64(time.Since(start))/float64(keyCount*5/2), "ns/put")
	reportHeap(b, store)
}

// BenchmarkSteadyState overwrites an eighth of the keys in each interval and then trims the interval
// before it. It reports the second half of the run. Run it with -benchtime 1x.
func BenchmarkSteadyState(b *testing.B) {
	const intervalCount = 16
	for name, exponent := range map[string]float64{"uniform": 0, "zipf": 0.6} {
		b.Run(name, func(b *testing.B) {
			store, keyCount, random := loadStore(b), *benchmarkKeyCount, rand.New(rand.NewPCG(1, 0))
			var putTime, trimTime time.Duration
			for interval := range intervalCount {
				if interval == intervalCount/2 {
					putTime, trimTime = 0, 0
				}
				lowerBound, start := store.GetRevision(), time.Now()
				for range keyCount / 8 {
					applyPut(store, formatBenchmarkKey(drawZipfIndex(random, keyCount, exponent)))
				}
				putTime += time.Since(start)
				start = time.Now()
				store.Trim(lowerBound)
				trimTime += time.Since(start)
			}
			b.ReportMetric(float64(putTime)/float64(keyCount), "ns/put")
			b.ReportMetric(float64(trimTime)/float64(keyCount), "trim-ns/put")
			reportHeap(b, store)
		})
	}
}
