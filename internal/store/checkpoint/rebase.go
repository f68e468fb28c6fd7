package checkpoint

import (
	"context"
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

// Rebase writes a new base for the checkpoint at root if that is due, and reports whether it did.
// It takes up to about maxRebaseDuration, during which Save may run and history cannot be trimmed.
// It gives up when getView returns other keys than at first.
func Rebase(ctx context.Context, store *disk.Store, root disk.Root, getView func() *state.View) (bool, error) {
	if _, found, err := store.LoadRoot(nextBaseRootName); found || err != nil {
		return false, err
	}
	v := getView()
	header := replication.Header{
		Control: v.Control, Position: v.Position, HistoryLowerBound: v.Keys.GetHistoryLowerBound(),
	}
	previous, _, err := findPredecessor(store, &header, v.Local, []disk.Root{root})
	if err != nil || !previous.needsRebase(header.HistoryLowerBound, v.Keys.GetStats().LiveBytes) {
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

	startTime, startStats, writtenBytes := time.Now(), v.Keys.GetStats(), int64(0)
	for from, more := []byte(nil), true; more; more = from != nil {
		for writtenBytes > getRebaseBudget(time.Since(startTime), startStats, v.Keys.GetStats()) && ctx.Err() == nil {
			time.Sleep(budgetPollInterval)
		}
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
		writtenBytes += byteCount
	}
	err = store.SaveRoot(nextBaseRootName, writer.GetRoot())
	return err == nil, err
}

// getRebaseBudget returns how many bytes a rewrite may have written after elapsed. It outpaces
// the store's growth since start, which bounds the history that accumulates during the rewrite.
func getRebaseBudget(elapsed time.Duration, start, current mvcc.Stats) int64 {
	bytesPerSecond := max(minRebaseBytesPerSecond, float64(start.LiveBytes)/maxRebaseDuration.Seconds())
	grownBytes := current.LiveBytes + current.HistoryBytes - start.LiveBytes - start.HistoryBytes
	return int64(bytesPerSecond*elapsed.Seconds()) + rebaseGrowthFactor*max(0, grownBytes)
}

// needsRebase reports whether a base of liveBytes at lowerBound would free half as much disk as the checkpoint would
// then take. History that only added keys frees none.
func (m *manifest) needsRebase(lowerBound kv.Revision, liveBytes int64) bool {
	var baseBytes, trimmedBytes, totalBytes int64
	for _, info := range m.Chunks {
		totalBytes += info.ByteCount
		if info.Section == state.SectionBase {
			baseBytes += info.ByteCount
		} else if info.Section == state.SectionHistory && info.LastRevision <= lowerBound {
			trimmedBytes += info.ByteCount
		}
	}
	freedBytes := trimmedBytes - max(0, liveBytes-baseBytes)
	return freedBytes > max(minRebaseBytes, (totalBytes-freedBytes)/2)
}

// loadNextBase returns the base that Rebase wrote for the checkpoint at root or an earlier one with the
// same base, or nil. It deletes any other, which has been adopted or belongs to a state that was replaced.
func loadNextBase(store *disk.Store, root disk.Root) (*manifest, disk.Root, error) {
	nextRoot, found, err := store.LoadRoot(nextBaseRootName)
	if err != nil || !found {
		return nil, disk.Root{}, err
	}
	if len(root.Chunks) == 0 || len(nextRoot.Chunks) == 0 || nextRoot.Chunks[0] != root.Chunks[0] {
		return nil, disk.Root{}, store.SaveRoot(nextBaseRootName, disk.Root{})
	}
	next, err := decodeManifest(store, nextRoot)
	if err != nil {
		return nil, disk.Root{}, err
	}
	next.Chunks, nextRoot.Chunks = next.Chunks[1:], nextRoot.Chunks[1:]
	return next, nextRoot, nil
}
