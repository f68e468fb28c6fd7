package dedup

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/kv"
)

// BenchmarkRecord records puts of 40,000 writers, and reports the time of one collection of the table on one core.
func BenchmarkRecord(b *testing.B) {
	const writerCount = 40_000
	table := NewTable(replication.Position{})
	var position replication.Position
	for b.Loop() {
		position = replication.Position{Sequence: position.Sequence + 1, Revision: position.Revision + 1}
		id := kv.RequestID{
			Writer: kv.WriterID(1+rand.IntN(writerCount)) << 40, Sequence: kv.RequestSequence(position.Sequence),
		}
		response := &kv.Response{
			Revision: position.Revision, Result: kv.OpResult{Put: &kv.PutResponse{}, Revision: position.Revision},
		}
		table.Record(&replication.Reply{
			ID: id, OldestPending: id.Sequence, Response: response, Sequence: position.Sequence,
		}, position)
	}
	runtime.GC()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	start := time.Now()
	runtime.GC()
	b.ReportMetric(time.Since(start).Seconds()*1000, "gc-core-ms")
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	b.ReportMetric(float64(stats.HeapObjects)/writerCount, "objects/writer")
	b.ReportMetric(float64(stats.HeapAlloc)/writerCount, "bytes/writer")
	runtime.KeepAlive(table)
}

// BenchmarkCapture times the step that delays a node's writes at each checkpoint.
func BenchmarkCapture(b *testing.B) {
	for _, writerCount := range []int{40_000, maxWriterCount} {
		b.Run(fmt.Sprint(writerCount), func(b *testing.B) {
			table := NewTable(replication.Position{})
			for index := 1; index <= writerCount; index++ {
				table.Record(&replication.Reply{ID: kv.RequestID{Writer: kv.WriterID(index), Sequence: 1}},
					replication.Position{Sequence: replication.Sequence(index)})
			}
			for b.Loop() {
				table.Capture()
			}
		})
	}
}

// BenchmarkConcurrentWrites looks up and records puts of 200 writers, each with 20 writes in flight.
func BenchmarkConcurrentWrites(b *testing.B) {
	const writerCount, pendingCount = 200, 20
	table := NewTable(replication.Position{})
	var sequences [writerCount]kv.RequestSequence
	var position replication.Position
	for b.Loop() {
		position = replication.Position{Sequence: position.Sequence + 1, Revision: position.Revision + 1}
		index := rand.IntN(writerCount)
		sequences[index]++
		request := &kv.Request{
			ID:            kv.RequestID{Writer: kv.WriterID(index + 1), Sequence: pendingCount + sequences[index]},
			OldestPending: sequences[index],
		}
		if reply, err := table.Lookup(request); reply != nil || err != nil {
			b.Fatalf("a new write got %v and %v", reply, err)
		}
		response := &kv.Response{
			Revision: position.Revision, Result: kv.OpResult{Put: &kv.PutResponse{}, Revision: position.Revision},
		}
		table.Record(&replication.Reply{
			ID: request.ID, OldestPending: request.OldestPending, Response: response, Sequence: position.Sequence,
		}, position)
	}
}
