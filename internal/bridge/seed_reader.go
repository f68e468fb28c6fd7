package bridge

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/zorvanne/cutover/internal/base/wakeup"
	"github.com/zorvanne/cutover/internal/flow/headroom"
	"github.com/zorvanne/cutover/internal/flow/hedge"
	"github.com/zorvanne/cutover/internal/replication"
)

const (
	// maxSharedPageCount is how far one copy may trail another and still use its reads.
	maxSharedPageCount = 64
	// seedHedgeDelay is the wait for a node that has become unresponsive since its last status.
	seedHedgeDelay = time.Second
)

// seedReader reads the image once for all the standby nodes that a bridge serves, from each follower in turn.
// The copy that is ahead pays for each read at the pace that the primary allows, and the others catch up with it.
type seedReader struct {
	seedID replication.SeedID
	// listSources returns the nodes to read from, rotated by rotation.
	listSources func(rotation int, chunkCount uint64) []seedSource
	readSeed    func(ctx context.Context, index int,
		request *replication.ReadSeedRequest) (*replication.SeedChunk, error)
	getExtraPageCount func(pageInterval time.Duration) uint8

	mutex sync.Mutex
	// reads holds the latest reads, the oldest first.
	reads     []*seedRead
	readCount int
	durations pageDurations
	ramp      headroom.Ramp
}

// seedRead is one call of ReadSeed. Its chunk is shared, and must not be modified.
type seedRead struct {
	request replication.ReadSeedRequest
	// done is closed once the fields below are set.
	done  chan struct{}
	chunk *replication.SeedChunk
	err   error
	// nextAt is the earliest start of the read that continues this one. It is interval after the start of this one.
	doneAt, nextAt time.Time
	interval       time.Duration
}

// copyChunks sends the chunks from cursor to the last, each delayed by phase, from 0 to 1, of its interval. With
// different phases, nodes that share a disk or a link do not all write at once.
func (r *seedReader) copyChunks(
	ctx context.Context, cursor replication.SeedCursor, phase float64, chunks chan<- *replication.SeedChunk,
) error {
	for nextAt := time.Now(); ; {
		read, rotation, isNew := r.joinRead(cursor)
		if isNew {
			wakeup.Sleep(ctx, time.Until(nextAt))
			r.executeRead(ctx, read, rotation)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-read.done:
		}
		if !isNew && read.err != nil {
			continue // The cause may be the end of the copy that began the read.
		} else if read.err != nil {
			return read.err
		}
		wakeup.Sleep(ctx, time.Until(read.doneAt.Add(time.Duration(phase*float64(read.interval)))))
		select {
		case <-ctx.Done():
			return ctx.Err()
		case chunks <- read.chunk:
		}
		if read.chunk.GetFinal().Last {
			return nil
		}
		cursor, nextAt = read.chunk.GetFinal().Next, read.nextAt
	}
}

// joinRead returns the read at cursor. If it is new, the caller must execute it.
func (r *seedReader) joinRead(cursor replication.SeedCursor) (read *seedRead, rotation int, isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, read := range r.reads {
		if reflect.DeepEqual(read.request.Cursor, cursor) {
			return read, 0, false
		}
	}
	read = &seedRead{
		request: replication.ReadSeedRequest{
			SeedID: r.seedID, Cursor: cursor, ExtraPageCount: r.getExtraPageCount(r.ramp.GetInterval()),
		}, done: make(chan struct{}),
	}
	excessCount := max(len(r.reads)+1-maxSharedPageCount/(1+int(read.request.ExtraPageCount)), 0)
	r.reads = append(slices.Delete(r.reads, 0, excessCount), read)
	r.readCount++
	return read, r.readCount, true
}

func (r *seedReader) executeRead(ctx context.Context, read *seedRead, rotation int) {
	defer close(read.done)
	sources, startedAt := r.listSources(rotation, read.request.Cursor.ChunkIndex), time.Now()
	r.mutex.Lock()
	r.durations.sortSources(sources)
	r.mutex.Unlock()
	read.chunk, _, read.err = hedge.Call(ctx, sources, seedHedgeDelay,
		func(ctx context.Context, source seedSource) (*replication.SeedChunk, error) {
			return r.readSeed(ctx, source.index, &read.request)
		})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if read.err != nil {
		r.reads = slices.DeleteFunc(r.reads, func(other *seedRead) bool { return other == read })
		return
	}
	pageCount := 1 + len(read.chunk.Following)
	// If a hedge won, the first node was at least this slow.
	r.durations.recordRead(sources[0].index, pageCount, time.Since(startedAt))
	read.interval = time.Duration(pageCount) * r.ramp.LimitInterval(sources[0].pageInterval, pageCount)
	read.doneAt, read.nextAt = time.Now(), startedAt.Add(read.interval)
}
