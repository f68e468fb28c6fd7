package disk_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zorvanne/cutover/internal/consensus/disk"
)

// BenchmarkSharedDevice runs ten stores on one device. Each appends 4 KB to its log every
// millisecond, unless it is being seeded. Run it with -benchtime=1x.
func BenchmarkSharedDevice(b *testing.B) {
	for _, load := range []struct {
		name                 string
		logCount, chunkCount int
	}{{"logs", 10, 0}, {"seed", 5, 5}, {"rewrite", 10, 10}} {
		b.Run(load.name, func(b *testing.B) {
			for b.Loop() {
				runSharedLoad(b, load.logCount, load.chunkCount)
			}
		})
	}
}

func runSharedLoad(b *testing.B, logCount, chunkCount int) {
	const storeCount, duration = 10, 8 * time.Second
	ctx, cancel := context.WithTimeout(b.Context(), duration)
	defer cancel()
	var group sync.WaitGroup
	var writtenChunks atomic.Int64
	latencies := make([][]time.Duration, logCount)
	for i := range storeCount {
		store := openStore(b, backends[i*len(backends)/storeCount], b.TempDir())
		defer closeStore(b, store)
		if i < logCount {
			group.Go(func() { latencies[i] = appendUntilDone(ctx, b, store) })
		}
		if i >= storeCount-chunkCount {
			group.Go(func() { writtenChunks.Add(writeChunksUntilDone(ctx, b, store)) })
		}
	}
	group.Wait()
	all := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	b.ReportMetric(float64(len(all))/duration.Seconds(), "appends/s")
	b.ReportMetric(float64(writtenChunks.Load())/duration.Seconds(), "chunk-MiB/s")
	for name, permille := range map[string]int{"p50-ms": 500, "p99-ms": 990, "p999-ms": 999, "max-ms": 1000} {
		b.ReportMetric(all[(len(all)-1)*permille/1000].Seconds()*1000, name)
	}
}

func appendUntilDone(ctx context.Context, b *testing.B, store *disk.Store) (latencies []time.Duration) {
	ticker := time.NewTicker(time.Millisecond)
	defer ticker.Stop()
	for index := uint64(1); ctx.Err() == nil; index++ {
		entries, start := newEntries(index, index, 1, 4000), time.Now()
		err := store.AppendLog(nil, entries, true)
		latencies = append(latencies, time.Since(start))
		if err == nil && index%100 == 0 {
			err = store.TruncateLog(index)
		}
		if err != nil {
			b.Error(err)
			break
		}
		<-ticker.C
	}
	return latencies
}

// writeChunksUntilDone keeps the last 200 chunks, so that deletion is part of the load.
func writeChunksUntilDone(ctx context.Context, b *testing.B, store *disk.Store) (count int64) {
	data := newData(1, 1<<20)
	var ids []disk.ChunkID
	for ; ; count++ {
		id, err := store.WriteChunk(ctx, data)
		if err != nil {
			if ctx.Err() == nil {
				b.Error(err)
			}
			return count
		}
		ids = append(ids, id)
		if len(ids) == 400 {
			store.Release(ids[:200])
			ids = ids[200:]
		}
	}
}
