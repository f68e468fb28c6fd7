package disk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// simulatedWriter issues operations one at a time. Each is a data request followed by flush requests.
type simulatedWriter struct {
	controller *rateController
	isLog      bool
	// next is the time of the next request, and requestIndex its index in the operation that began at start.
	next, start  time.Duration
	requestIndex int
	chunkCount   int
}

// simulatedDevice serves one request at a time, in arrival order.
type simulatedDevice struct {
	bytesPerSecond float64
	requestLatency time.Duration
}

// simulateDevice returns the sorted log sync latencies and the chunk writers after duration.
func simulateDevice(
	device simulatedDevice, logCount, chunkWriterCount int, duration time.Duration,
) (latencies []time.Duration, chunkWriters []*simulatedWriter) {
	const processCount, logBytes = 10, 8 << 10
	random := rand.New(rand.NewPCG(1, 2))
	var writers []*simulatedWriter
	for i := range processCount {
		controller := new(newRateController())
		if i < logCount {
			writers = append(writers, &simulatedWriter{controller: controller, isLog: true})
		}
		if i >= processCount-chunkWriterCount {
			chunkWriters = append(chunkWriters,
				&simulatedWriter{controller: controller, next: time.Duration(random.Int64N(int64(time.Second)))})
		}
	}
	writers = append(writers, chunkWriters...)
	for idleAt := time.Duration(0); idleAt < duration; {
		w := slices.MinFunc(writers, func(a, b *simulatedWriter) int { return int(a.next - b.next) })
		size, requestCount := nominalChunkBytes, 4
		if w.isLog {
			size, requestCount = logBytes, 2
		}
		idleAt = max(idleAt, w.next) + device.requestLatency
		if w.requestIndex == 0 {
			w.start = w.next
			idleAt += time.Duration(float64(size) / device.bytesPerSecond * float64(time.Second))
		}
		w.next, w.requestIndex = idleAt, (w.requestIndex+1)%requestCount
		switch {
		case w.requestIndex > 0:
		case w.isLog:
			w.controller.observeLogSync(idleAt, idleAt-w.start, size)
			latencies = append(latencies, idleAt-w.start)
			w.next = max(idleAt, w.start+2*time.Millisecond)
		default:
			w.controller.observeChunkWrite(idleAt, idleAt-w.start, size)
			w.chunkCount++
			w.next += w.controller.reserveBytes(idleAt, size) + time.Duration(random.Int64N(int64(time.Millisecond)))
		}
	}
	slices.Sort(latencies)
	return latencies, chunkWriters
}

// TestControllersShareSimulatedDevice runs in simulated time, so its results do not depend on the machine.
func TestControllersShareSimulatedDevice(t *testing.T) {
	const duration = 30 * time.Second
	for _, bytesPerSecond := range []float64{125e6, 250e6, 1000e6} {
		for _, load := range []struct{ logCount, chunkWriterCount int }{{5, 1}, {5, 5}, {10, 10}} {
			t.Run(fmt.Sprintf("%.0fMBps/%d logs/%d chunk writers", bytesPerSecond/1e6, load.logCount,
				load.chunkWriterCount), func(t *testing.T) {
				latencies, writers := simulateDevice(simulatedDevice{bytesPerSecond, 25 * time.Microsecond},
					load.logCount, load.chunkWriterCount, duration)
				var counts []int
				var totalBytes float64
				for _, w := range writers {
					counts, totalBytes = append(counts, w.chunkCount),
						totalBytes+float64(w.chunkCount*nominalChunkBytes)
				}
				p99, share := latencies[len(latencies)*99/100], totalBytes/duration.Seconds()/bytesPerSecond
				t.Logf("log p99 %v, max %v; chunks get %.0f%% of the device, in counts %v", p99,
					latencies[len(latencies)-1], 100*share, counts)
				chunkDuration := time.Duration(nominalChunkBytes / bytesPerSecond * float64(time.Second))
				if limit := 10*time.Millisecond + 3*chunkDuration; p99 > limit {
					t.Errorf("log sync p99 = %v, expected at most %v", p99, limit)
				}
				if share < 0.25 || slices.Max(counts) > 2*slices.Min(counts) {
					t.Errorf("chunks get %.0f%% of the device in counts %v; "+
						"expected at least 25%%, within a factor of 2", 100*share, counts)
				}
			})
		}
	}
}

func TestRateIgnoresConstantLatencyAndNeverFallsBelowLogRate(t *testing.T) {
	for _, test := range []struct {
		name             string
		latency          time.Duration
		minimum, maximum float64
	}{
		{"slow idle device", 40 * time.Millisecond, initialRate, 2 * initialRate},
		{"congested device", 90 * time.Millisecond, minimumRate + 10e6, minimumRate + 11e6},
	} {
		controller := newRateController()
		controller.observeLogSync(0, 40*time.Millisecond, 0)
		for now := time.Duration(0); now <= 5*time.Second; now += 10 * time.Millisecond {
			controller.observeLogSync(now, test.latency, 100_000)
		}
		if controller.rate < test.minimum || controller.rate > test.maximum {
			t.Errorf("%s: rate = %.0f, expected %.0f to %.0f", test.name, controller.rate, test.minimum, test.maximum)
		}
	}
}
