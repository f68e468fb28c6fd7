package consensus

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sys/unix"

	"github.com/zorvanne/cutover/internal/base/codec"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/test/testsupport"
)

const (
	benchmarkDuration = 5 * time.Second
	// Commands shrink at high rates, so that ten logs fit one 250 MB/s disk.
	benchmarkCommandBytes   = 600
	benchmarkBytesPerSecond = 8e6
)

var benchmarkEpoch = time.Now()

type latencyRecorder struct {
	mutex     sync.Mutex
	histogram *hdrhistogram.Histogram
}

func newLatencyRecorder() *latencyRecorder {
	return &latencyRecorder{histogram: hdrhistogram.New(1, time.Minute.Microseconds(), 3)}
}

func (r *latencyRecorder) recordSince(start time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_ = r.histogram.RecordValue((time.Since(benchmarkEpoch) - start).Microseconds()) // no run lasts a minute
}

func (r *latencyRecorder) getCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return int(r.histogram.TotalCount())
}

func (r *latencyRecorder) reportQuantiles(b *testing.B, name string) {
	for _, quantile := range []float64{50, 99, 100} {
		b.ReportMetric(float64(r.histogram.ValueAtQuantile(quantile))/1000, fmt.Sprintf("%s-p%v-ms", name, quantile))
	}
}

// timingMachine records the latency of the commands that its own node proposed.
type timingMachine struct {
	index  int
	writes *latencyRecorder
}

func (m timingMachine) Apply(_ uint64, commands [][]byte) error {
	for _, command := range commands {
		if int(command[8]) == m.index {
			m.writes.recordSince(time.Duration(binary.BigEndian.Uint64(command)))
		}
	}
	return nil
}

func (timingMachine) Checkpoint() func(context.Context, disk.Root) (disk.Root, error) {
	return func(context.Context, disk.Root) (disk.Root, error) { return disk.Root{}, nil }
}

func (timingMachine) Restore(disk.Root) error { return nil }

func getCPUTime(b *testing.B, scope int) time.Duration {
	var usage unix.Rusage
	testsupport.RequireNoError(b, unix.Getrusage(scope, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLoad runs a five-node cluster of each version in this process under an open-loop Poisson load.
// Rates are per cluster; "cores" is the CPU of all ten nodes, without the generator's thread.
// The runtime's timers add about 0.5 ms to a delay, so 1 ms in each direction is a round trip of about 3 ms.
func BenchmarkLoad(b *testing.B) {
	for _, load := range []struct{ writeRate, readRate float64 }{{20, 20}, {20, 40000}, {8000, 40000}, {80000, 40000}} {
		for _, link := range []linkConditions{{}, {delay: time.Millisecond}, {lossPercent: 1}, {lossPercent: 10}} {
			name := fmt.Sprintf("writes=%v/reads=%v/delay=%v/loss=%v", load.writeRate, load.readRate, link.delay,
				link.lossPercent)
			b.Run(name, func(b *testing.B) { runLoad(b, load.writeRate, load.readRate, link) })
		}
	}
}

func runLoad(b *testing.B, writeRate, readRate float64, link linkConditions) {
	writes, reads := newLatencyRecorder(), newLatencyRecorder()
	var clusters []*testCluster
	var sockets socketSet
	sockets.gate.SetDelay(link.delay)
	for _, format := range []codec.Format{codec.V1, codec.V2} {
		c := newTestCluster(b, format, 5)
		c.wrapSocket = sockets.add
		c.newMachine = func(index int, _ *disk.Store) StateMachine {
			return timingMachine{index: index, writes: writes}
		}
		c.startAll()
		clusters = append(clusters, c)
	}
	sockets.setLoss(b, link.lossPercent, clusters...)
	startPacketCount, startTerm := sockets.countPackets(),
		clusters[0].getProcess(0).GetState().Term+clusters[1].getProcess(0).GetState().Term
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	getNodeTime := func() time.Duration { return getCPUTime(b, unix.RUSAGE_SELF) - getCPUTime(b, unix.RUSAGE_THREAD) }
	startCPU, start := getNodeTime(), time.Since(benchmarkEpoch)
	writeCount, readCount := 0, 0
	for due := start; due < start+benchmarkDuration; {
		due += time.Duration(rand.ExpFloat64() / (2 * (writeRate + readRate)) * float64(time.Second))
		for wait := due - time.Since(benchmarkEpoch); wait > 0; wait = due - time.Since(benchmarkEpoch) {
			// Go's timers would release the load in bursts a millisecond apart.
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil) // the loop repeats an interrupted sleep
		}
		index := rand.IntN(5)
		process, sendTime := clusters[rand.IntN(2)].getProcess(index), due
		if rand.Float64()*(writeRate+readRate) < writeRate {
			command := make([]byte, int(min(benchmarkCommandBytes, benchmarkBytesPerSecond/writeRate)))
			binary.BigEndian.PutUint64(command, uint64(sendTime))
			command[8] = byte(index)
			testsupport.RequireNoError(b, process.Propose(b.Context(), command))
			writeCount++
			continue
		}
		readCount++
		go func() {
			if process.ReadBarrier(context.Background()) == nil {
				reads.recordSince(sendTime)
			}
		}()
	}
	elapsed := (time.Since(benchmarkEpoch) - start).Seconds()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((getNodeTime()-startCPU).Seconds()/elapsed, "cores")
	b.ReportMetric(float64(sockets.countPackets()-startPacketCount)/2/elapsed, "packets/s")
	b.ReportMetric(float64(clusters[1].getProcess(0).GetState().CommitIndex)/elapsed, "entries/s")
	b.ReportMetric(float64(clusters[0].getProcess(0).GetState().Term+clusters[1].getProcess(0).GetState().Term-
		startTerm), "elections")
	testsupport.WaitUntil(b, testTimeout, "every read has finished", func() bool {
		return reads.getCount() == readCount
	})
	for _, c := range clusters {
		for index := range c.nodes {
			testsupport.RequireNoError(b, c.getProcess(index).ReadBarrier(b.Context()))
		}
	}
	b.ReportMetric(float64(writeCount-writes.getCount()), "unapplied")
	writes.reportQuantiles(b, "write")
	reads.reportQuantiles(b, "read")
}

// BenchmarkFailover reports the time from a leader's stop until a write through another node is applied.
func BenchmarkFailover(b *testing.B) {
	c := newTestCluster(b, codec.V2, 5)
	start := time.Now()
	c.startAll()
	b.ReportMetric(time.Since(start).Seconds()*1000, "bootstrap-ms")
	var gaps []float64
	for range 30 {
		leader := c.waitForLeader()
		start = time.Now()
		c.stop(leader)
		for isApplied := false; !isApplied; {
			_, isApplied = c.tryWrite((leader+1)%5, 8, 10*time.Millisecond)
		}
		gaps = append(gaps, time.Since(start).Seconds()*1000)
		c.start(leader)
		c.waitForRecovery(leader)
	}
	slices.Sort(gaps)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(gaps[len(gaps)/2], "median-ms")
	b.ReportMetric(gaps[len(gaps)-1], "max-ms")
}

// bulkMachine has a large state that never changes.
type bulkMachine struct {
	timingMachine
	disk         *disk.Store
	chunkCount   int
	restoreCount *atomic.Int64
}

func (m bulkMachine) Checkpoint() func(context.Context, disk.Root) (disk.Root, error) {
	return func(ctx context.Context, root disk.Root) (disk.Root, error) {
		m.disk.Retain(root.Chunks)
		for data := make([]byte, 1<<20); len(root.Chunks) < m.chunkCount; {
			id, err := m.disk.WriteChunk(ctx, data)
			if err != nil {
				return disk.Root{}, err
			}
			root.Chunks = append(root.Chunks, id)
		}
		return root, nil
	}
}

func (m bulkMachine) Restore(disk.Root) error {
	m.restoreCount.Add(1)
	return nil
}

// BenchmarkCheckpointTransfer rebuilds an empty node from a 1 GiB checkpoint, while
// the log grows by 5 MB/s and the in-memory tail is only 1 MiB.
func BenchmarkCheckpointTransfer(b *testing.B) {
	const chunkCount = 1024
	var restoreCount atomic.Int64
	writes := newLatencyRecorder()
	c := newTestCluster(b, codec.V2, 3)
	c.tuning.checkpointBytes, c.tuning.tailBytes, c.tuning.compactionTicks = 4<<20, 1<<20, 10
	c.newMachine = func(index int, store *disk.Store) StateMachine {
		return bulkMachine{timingMachine{index, writes}, store, chunkCount, &restoreCount}
	}
	c.startAll()
	index := c.waitForLeader()
	leader, follower := c.getProcess(index), (index+1)%3
	c.stop(follower)
	c.eraseDirectory(follower)
	ticker := time.NewTicker(time.Millisecond)
	defer ticker.Stop()
	writeUntil := func(condition func() bool) {
		for ; !condition(); <-ticker.C {
			command := make([]byte, 5000)
			binary.BigEndian.PutUint64(command, uint64(time.Since(benchmarkEpoch)))
			command[8] = byte(index)
			testsupport.RequireNoError(b, leader.Propose(b.Context(), command))
		}
	}
	writeUntil(func() bool {
		firstIndex, _ := leader.storage.FirstIndex()
		return firstIndex > 1
	})
	start, process := time.Now(), c.start(follower)
	writeUntil(func() bool { return !process.GetState().Recovering })
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(time.Since(start).Seconds(), "catch-up-s")
	b.ReportMetric(float64(restoreCount.Load()), "restores")
	c.stopAll()
	writes.reportQuantiles(b, "write")
}

// BenchmarkCatchUp isolates one of five nodes under 7 MB/s of log. It reports the leader's
// peak output in 100 ms and its writes' latency, from the node's return until it has caught up.
func BenchmarkCatchUp(b *testing.B) {
	const absence, commandBytes, sampleInterval = 20 * time.Second, 7000, 100 * time.Millisecond
	c := newTestCluster(b, codec.V2, 5)
	c.tuning.tailBytes = 1 << 30
	c.startAll()
	leader := c.waitForLeader()
	absent := (leader + 1) % 5
	ticker := time.NewTicker(time.Millisecond)
	defer ticker.Stop()
	writes := newLatencyRecorder()
	writeFor := func(duration time.Duration) {
		for end := time.Now().Add(duration); time.Now().Before(end); <-ticker.C {
			go func(start time.Duration, writes *latencyRecorder) {
				c.tryWrite(leader, commandBytes, testTimeout)
				writes.recordSince(start)
			}(time.Since(benchmarkEpoch), writes)
		}
	}
	c.nodes[absent].isIsolated.Store(true)
	writeFor(absence)
	writes = newLatencyRecorder()
	c.nodes[absent].isIsolated.Store(false)
	start, peakRate := time.Now(), 0.0
	for c.getProcess(absent).GetState().AppliedIndex+20 < c.getProcess(leader).GetState().CommitIndex {
		sampleTime, sentBytes := time.Now(), c.nodes[leader].sentBytes.Load()
		writeFor(sampleInterval)
		peakRate = max(peakRate, float64(c.nodes[leader].sentBytes.Load()-sentBytes)/time.Since(sampleTime).Seconds())
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(time.Since(start).Seconds(), "catch-up-s")
	b.ReportMetric(peakRate/1e6, "peak-MB/s")
	writes.reportQuantiles(b, "write")
}
