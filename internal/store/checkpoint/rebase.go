package checkpoint

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/internal/state/mvcc"
	"github.com/zorvanne/cutover/kv"
)

const (
	// nextBaseRootName names a base that awaits adoption. Its first chunk is that of the checkpoint
	// that it was written for, and the others are the base. Only Rebase creates it, and only Save deletes it.
	nextBaseRootName = "next-base"
	// minRebaseBytes keeps a small store from rewriting its base at each compaction.
	minRebaseBytes = 32 << 20
	baseChunkBytes = replication.PageBytes

	// The parameters of getRebaseBudget; journal/checkpoints.md has the measurements.
	minRebaseBytesPerSecond = 4 << 20
	maxRebaseDuration       = 5 * time.Minute
	rebaseGrowthFactor      = 2
	budgetPollInterval      = 20 * time.Millisecond
)

// Rebaser rewrites the base of a node's checkpoint. Its fields may be used while Rebase runs.
type Rebaser struct {
	// IsUrgent lifts the limit on the rate, and IsDiskShort makes a smaller gain worth a rewrite.
	IsUrgent, IsDiskShort atomic.Bool
	// IsRunning is true while a base is being written.
	IsRunning atomic.Bool
	// WrittenBytes is the size of the base that is being written or awaits adoption.
	WrittenBytes atomic.Int64
	// GrownBytes is the growth of the store since the running rewrite began, or 0.
	GrownBytes atomic.Int64
}

// Rebase writes a new base for the checkpoint at root if that is due, and reports whether it did.
// It takes up to about maxRebaseDuration, during which Save may run and history cannot be trimmed.
// It gives up when getView returns other keys than at first.
func (r *Rebaser) Rebase(
	ctx context.Context, store *disk.Store, root disk.Root, getView func() *state.View,
) (isWritten bool, err error) {
	nextRoot, found, err := store.LoadRoot(nextBaseRootName)
	if !isNextBaseOf(nextRoot, root) {
		r.WrittenBytes.Store(0)
	}
	if found || err != nil {
		return false, err
	}
	v := getView()
	header := replication.Header{
		Control: v.Control, Position: v.Position, HistoryLowerBound: v.Keys.GetHistoryLowerBound(),
	}
	previous, _, err := findPredecessor(store, &header, v.Local, []disk.Root{root})
	if err != nil || !previous.needsRebase(header.HistoryLowerBound, v.Keys.GetStats(), r.IsDiskShort.Load()) {
		return false, err
	}
	release, err := v.Keys.Pin(header.HistoryLowerBound)
	if err != nil {
		return false, err
	}
	defer release()
	writer := NewWriter(store, header, v.Local)
	defer writer.Release()
	writer.reuse(&manifest{Chunks: previous.Chunks[:1]}, root, func(chunkInfo) bool { return true })

	r.IsRunning.Store(true)
	defer func() {
		r.IsRunning.Store(false)
		r.GrownBytes.Store(0)
		if !isWritten {
			r.WrittenBytes.Store(0)
		}
	}()
	startTime, startStats := time.Now(), v.Keys.GetStats()
	for from, more := []byte(nil), true; more; more = from != nil {
		for r.WrittenBytes.Load() > getRebaseBudget(time.Since(startTime), startStats, v.Keys.GetStats()) &&
			!r.IsUrgent.Load() && ctx.Err() == nil {
			time.Sleep(budgetPollInterval)
		}
		r.GrownBytes.Store(getGrownBytes(startStats, v.Keys.GetStats()))
		if getView().Keys != v.Keys {
			return false, nil
		}
		var chunk replication.Chunk
		if chunk.Base, from, err = v.Keys.ScanKeys(header.HistoryLowerBound, from, baseChunkBytes); err != nil {
			return false, err
		}
		byteCount, err := writer.Write(ctx, state.SectionBase, chunk)
		if err != nil {
			return false, err
		}
		r.WrittenBytes.Add(byteCount)
	}
	err = store.SaveRoot(nextBaseRootName, writer.GetRoot())
	return err == nil, err
}

// getRebaseBudget returns how many bytes a rewrite may have written after elapsed. It outpaces
// the store's growth since start, which bounds the history that accumulates during the rewrite.
func getRebaseBudget(elapsed time.Duration, start, current mvcc.Stats) int64 {
	bytesPerSecond := max(minRebaseBytesPerSecond, float64(start.LiveBytes)/maxRebaseDuration.Seconds())
	return int64(bytesPerSecond*elapsed.Seconds()) + rebaseGrowthFactor*getGrownBytes(start, current)
}

func getGrownBytes(start, current mvcc.Stats) int64 {
	return max(0, current.LiveBytes+current.HistoryBytes-start.LiveBytes-start.HistoryBytes)
}

// needsRebase reports whether a base at lowerBound would free half as much disk as the checkpoint would then take, or
// an eighth if isDiskShort. History that only added keys frees none. stats describes the store in memory.
func (m *manifest) needsRebase(lowerBound kv.Revision, stats mvcc.Stats, isDiskShort bool) bool {
	var baseBytes, trimmedBytes, laterBytes, totalBytes int64
	for _, info := range m.Chunks {
		totalBytes += info.ByteCount
		switch {
		case info.Section == state.SectionBase:
			baseBytes += info.ByteCount
		case info.Section == state.SectionHistory && info.LastRevision <= lowerBound:
			trimmedBytes += info.ByteCount
		case info.Section == state.SectionHistory:
			laterBytes += info.ByteCount
		}
	}
	// The current keys alone do not show that the base has shrunk, because their deletes may follow lowerBound. The
	// store holds the next base and all later history, so that is its upper bound.
	nextBaseBytes := min(max(stats.LiveBytes, baseBytes), max(0, stats.LiveBytes+stats.HistoryBytes-laterBytes))
	freedBytes := baseBytes + trimmedBytes - nextBaseBytes
	requiredBytes := max(minRebaseBytes, (totalBytes-freedBytes)/2)
	if isDiskShort {
		requiredBytes = max(baseChunkBytes, (totalBytes-freedBytes)/8)
	}
	// After a trim past the checkpoint, Save writes a whole image.
	return lowerBound > m.Header.HistoryLowerBound && lowerBound <= m.Header.Position.Revision &&
		freedBytes > requiredBytes
}

// HasNextBase reports whether Rebase does nothing until Save has adopted its last result, and then deleted that root.
func HasNextBase(store *disk.Store) bool {
	_, found, _ := store.LoadRoot(nextBaseRootName) // A closed store has none.
	return found
}

// loadNextBase returns the base that Rebase wrote for the checkpoint at root or an earlier one with the
// same base, or nil. It deletes any other, which has been adopted or belongs to a state that was replaced.
func loadNextBase(store *disk.Store, root disk.Root) (*manifest, disk.Root, error) {
	nextRoot, found, err := store.LoadRoot(nextBaseRootName)
	if err != nil || !found {
		return nil, disk.Root{}, err
	}
	if !isNextBaseOf(nextRoot, root) {
		return nil, disk.Root{}, store.SaveRoot(nextBaseRootName, disk.Root{})
	}
	next, err := decodeManifest(store, nextRoot)
	if err != nil {
		return nil, disk.Root{}, err
	}
	next.Chunks, nextRoot.Chunks = next.Chunks[1:], nextRoot.Chunks[1:]
	return next, nextRoot, nil
}

func isNextBaseOf(nextRoot, root disk.Root) bool {
	return len(root.Chunks) > 0 && len(nextRoot.Chunks) > 0 && nextRoot.Chunks[0] == root.Chunks[0]
}
