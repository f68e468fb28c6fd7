package bridge

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/replication"
)

func TestCopiesShareReadsAndDoNotWaitForEachOther(t *testing.T) {
	const chunkCount, pageInterval = 300, 14 * time.Millisecond
	const imageDuration = chunkCount * pageInterval
	for name, test := range map[string]struct {
		// The first of five copies takes stageDuration for each chunk, and is cancelled after lifetime.
		stageDuration, lifetime time.Duration
		maxReadCount            int64
	}{
		"equal copies":     {0, time.Hour, chunkCount},
		"one trails":       {pageInterval * 11 / 10, time.Hour, chunkCount},
		"one is far later": {10 * pageInterval, time.Hour, 2 * chunkCount},
		"one ends midway":  {0, imageDuration / 2, chunkCount + 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var readCount atomic.Int64
				reader := &seedReader{
					durations: pageDurations{}, listSources: func(int, uint64) []seedSource {
						return []seedSource{{pageInterval: pageInterval}}
					},
					getExtraPageCount: func(time.Duration) uint8 { return 0 },
					readSeed: func(ctx context.Context, _ int,
						request *replication.ReadSeedRequest) (*replication.SeedChunk, error) {
						readCount.Add(1)
						wakeup.Sleep(ctx, time.Millisecond)
						next := request.Cursor.ChunkIndex + 1
						return &replication.SeedChunk{
							Next: replication.SeedCursor{ChunkIndex: next}, Last: next == chunkCount,
						}, ctx.Err()
					},
				}
				var group sync.WaitGroup
				for index := range 5 {
					stageDuration, lifetime := time.Duration(0), time.Hour
					if index == 0 {
						stageDuration, lifetime = test.stageDuration, test.lifetime
					}
					ctx, cancel := context.WithTimeout(t.Context(), lifetime)
					defer cancel()
					chunks, startedAt := make(chan *replication.SeedChunk), time.Now()
					group.Go(func() {
						defer close(chunks)
						err := reader.copyChunks(ctx, replication.SeedCursor{}, float64(index)/5, chunks)
						if err != nil && ctx.Err() == nil {
							t.Errorf("copy %d failed: %v", index, err)
						}
					})
					group.Go(func() {
						var received uint64
						for chunk := range chunks {
							received++
							if chunk.Next.ChunkIndex != received {
								t.Errorf("copy %d got chunk %d, expected %d", index, chunk.Next.ChunkIndex, received)
							}
							// The first read takes 1 ms.
							if expected := time.Millisecond + pageInterval*time.Duration(index)/5; received == 1 &&
								(time.Since(startedAt)-expected).Abs() > time.Microsecond {
								t.Errorf("copy %d got its first chunk after %v, expected %v", index,
									time.Since(startedAt), expected)
							}
							time.Sleep(stageDuration)
						}
						if elapsed := time.Since(startedAt); index > 0 &&
							(received != chunkCount || (elapsed-imageDuration).Abs() > 2*pageInterval) {
							t.Errorf("copy %d got %d chunks in %v of simulated time, expected %d in %v", index,
								received, elapsed, chunkCount, imageDuration)
						}
					})
				}
				group.Wait()
				if readCount.Load() > test.maxReadCount {
					t.Errorf("%d reads, expected at most %d", readCount.Load(), test.maxReadCount)
				}
			})
		})
	}
}
