// Package checkpoint stores images of a cluster's state as chunks on a node's disk.
//
// A checkpoint is a base (the keys at one revision), the history since, the leases and replies,
// and the retained changes. A new checkpoint reuses the previous one's chunks of base, history
// and changes, so each value is written once until the base is rewritten.
// That happens in the background, and the first checkpoint after it adopts the new base.
package checkpoint

import (
	"context"
	"fmt"
	"slices"

	"github.com/zorvanne/cutover/internal/base/version"
	"github.com/zorvanne/cutover/internal/consensus/disk"
	"github.com/zorvanne/cutover/internal/replication"
	"github.com/zorvanne/cutover/internal/state"
	"github.com/zorvanne/cutover/kv"
)

const manifestVersion = 1

// The largest chunk must fit on disk.
const _ = uint(disk.MaxChunkBytes - replication.MaxPageBytes)

// manifest is the Data of a disk.Root.
type manifest struct {
	Version uint32 `field:"1"`
	// Header.HistoryLowerBound is the revision of the base chunks.
	Header replication.Header `field:"2"`
	Local  state.Local        `field:"3"`
	// Chunks describes the root's chunks, in order.
	Chunks []chunkInfo `field:"4"`
}

type chunkInfo struct {
	Section   uint8 `field:"1"`
	ByteCount int64 `field:"2"`
	// LastRevision is set for a history chunk.
	LastRevision kv.Revision `field:"3"`
	// FirstSequence and LastSequence are set for a chunk of changes, unless release v0.2.0 or an earlier one wrote it.
	FirstSequence replication.Sequence `field:"4"`
	LastSequence  replication.Sequence `field:"5"`
}

func decodeManifest(store *disk.Store, root disk.Root) (*manifest, error) {
	decoded := &manifest{}
	if err := store.Format().Unmarshal(root.Data, decoded); err != nil {
		return nil, fmt.Errorf("%w: checkpoint manifest: %w", disk.ErrUndecodable, err)
	}
	if decoded.Version != manifestVersion {
		return nil, fmt.Errorf("checkpoint manifest has format version %d; this build reads version %d",
			decoded.Version, manifestVersion)
	}
	if err := version.CheckSupported("the checkpoint", decoded.Header.Control.FeatureVersion); err != nil {
		return nil, err
	}
	if len(decoded.Chunks) != len(root.Chunks) {
		return nil, fmt.Errorf("%w: checkpoint manifest describes %d chunks, but its root has %d", disk.ErrUndecodable,
			len(decoded.Chunks), len(root.Chunks))
	}
	return decoded, nil
}

// Writer writes the chunks of one image. It holds a reference to each.
type Writer struct {
	store    *disk.Store
	manifest manifest
	chunkIDs []disk.ChunkID
}

// NewWriter starts an image whose base is at header.HistoryLowerBound.
func NewWriter(store *disk.Store, header replication.Header, local state.Local) *Writer {
	return &Writer{store: store, manifest: manifest{Version: manifestVersion, Header: header, Local: local}}
}

// Write stores chunk, which holds records of section, and returns its size on disk.
func (w *Writer) Write(ctx context.Context, section uint8, chunk replication.Chunk) (int64, error) {
	chunk.Header = nil
	if len(chunk.Base)+len(chunk.History)+len(chunk.Leases)+len(chunk.Writers)+len(chunk.Replies)+
		len(chunk.Changes) == 0 {
		return 0, nil
	}
	id, byteCount, err := w.store.WriteMessage(ctx, &chunk)
	if err != nil {
		return 0, err
	}
	info := chunkInfo{Section: section, ByteCount: int64(byteCount)}
	if len(chunk.History) > 0 {
		info.LastRevision = chunk.History[len(chunk.History)-1].KV.ModRevision
	}
	if len(chunk.Changes) > 0 {
		info.FirstSequence, info.LastSequence = chunk.Changes[0].Position.Sequence,
			chunk.Changes[len(chunk.Changes)-1].Position.Sequence
	}
	w.manifest.Chunks, w.chunkIDs = append(w.manifest.Chunks, info), append(w.chunkIDs, id)
	return info.ByteCount, nil
}

// GetRoot returns the root of the chunks written so far.
func (w *Writer) GetRoot() disk.Root {
	return disk.Root{Data: w.store.Format().Append(nil, &w.manifest), Chunks: w.chunkIDs}
}

// Release drops the writer's references.
func (w *Writer) Release() {
	w.store.Release(w.chunkIDs)
	w.chunkIDs = nil
}

// writeSections writes image from cursor through the end of section last.
func (w *Writer) writeSections(
	ctx context.Context, image *state.Image, cursor replication.SeedCursor, last uint8,
) error {
	for cursor.Section <= last {
		chunk, err := image.ReadChunk(cursor)
		if err != nil {
			return err
		}
		if _, err := w.Write(ctx, cursor.Section, chunk.Chunk); err != nil {
			return err
		}
		cursor = chunk.Next
	}
	return nil
}

// reuse takes over the chunks of previous that keep selects.
func (w *Writer) reuse(previous *manifest, root disk.Root, keep func(chunkInfo) bool) {
	first := len(w.chunkIDs)
	for index, info := range previous.Chunks {
		if keep(info) {
			w.manifest.Chunks, w.chunkIDs = append(w.manifest.Chunks, info), append(w.chunkIDs, root.Chunks[index])
		}
	}
	w.store.Retain(w.chunkIDs[first:])
}

// Save writes image and returns its root, with one reference to each chunk. It
// builds on the first of candidates that is an earlier image of the same copy.
func Save(ctx context.Context, store *disk.Store, image *state.Image, candidates ...disk.Root) (disk.Root, error) {
	previous, previousRoot, err := findPredecessor(store, &image.Header, image.Local, candidates)
	if err != nil {
		return disk.Root{}, err
	}
	base, baseRoot, err := loadNextBase(store, previousRoot)
	if err != nil {
		return disk.Root{}, err
	}
	// An image that was captured before the trim, or after a restart, may still need the older history.
	if base == nil || base.Header.HistoryLowerBound > image.Header.HistoryLowerBound {
		base, baseRoot = previous, previousRoot
	}
	writer := NewWriter(store, image.Header, image.Local)
	if previous.Header.Position.Revision < image.Header.HistoryLowerBound {
		err = writer.writeSections(ctx, image, replication.SeedCursor{}, state.SectionBase)
	} else {
		writer.manifest.Header.HistoryLowerBound = base.Header.HistoryLowerBound
		// The reused history may span gaps that the image has trimmed.
		trimmedGaps := slices.DeleteFunc(slices.Clone(previous.Header.Gaps), func(gap replication.Gap) bool {
			return gap.To <= base.Header.HistoryLowerBound || gap.To > image.Header.HistoryLowerBound
		})
		writer.manifest.Header.Gaps = slices.Concat(trimmedGaps, image.Header.Gaps)
		writer.reuse(base, baseRoot, func(info chunkInfo) bool { return info.Section == state.SectionBase })
		// Checkpoints that follow each other without a pause would otherwise prevent every trim.
		err = image.ReleaseThrough(previous.Header.Position.Revision)
	}
	if err == nil {
		lowerBound := writer.manifest.Header.HistoryLowerBound
		writer.reuse(previous, previousRoot, func(info chunkInfo) bool { return info.LastRevision > lowerBound })
		history := replication.SeedCursor{
			Section: state.SectionHistory, Offset: int64(previous.Header.Position.Revision),
		}
		err = writer.writeSections(ctx, image, history, state.SectionReplies)
	}
	if err == nil {
		err = writer.saveChanges(ctx, image, previous, previousRoot)
	}
	if err != nil {
		writer.Release()
		return disk.Root{}, err
	}
	return writer.GetRoot(), nil
}

// findPredecessor returns an empty manifest if no candidate fits.
func findPredecessor(
	store *disk.Store, header *replication.Header, local state.Local, candidates []disk.Root,
) (*manifest, disk.Root, error) {
	for _, root := range candidates {
		if len(root.Data) == 0 {
			continue
		}
		previous, err := decodeManifest(store, root)
		if err != nil {
			return nil, disk.Root{}, err
		}
		bothReady := previous.Header.Control.Phase == replication.PhaseReady &&
			header.Control.Phase == replication.PhaseReady
		if bothReady && previous.Local.Origin == local.Origin &&
			previous.Header.Position.Sequence <= header.Position.Sequence && !previous.hasOversizedChunk() {
			return previous, root, nil
		}
	}
	return &manifest{}, disk.Root{}, nil
}

func (m *manifest) hasOversizedChunk() bool {
	return slices.ContainsFunc(m.Chunks, func(info chunkInfo) bool { return info.ByteCount > replication.MaxPageBytes })
}

// NeedsRewrite reports whether the image at root has a chunk that a peer may refuse, as one that
// release v0.1.0 wrote can. Save builds on no such image.
func NeedsRewrite(store *disk.Store, root disk.Root) bool {
	decoded, err := decodeManifest(store, root)
	return err == nil && decoded.hasOversizedChunk()
}

// Size is the disk that the chunks of an image take.
type Size struct {
	// KeyBytes is that of the base and the history, and TableBytes that of the sections which Save never reuses.
	KeyBytes, TableBytes int64
}

// ReadSize returns the size of the image at root.
func ReadSize(store *disk.Store, root disk.Root) (size Size, err error) {
	decoded, err := decodeManifest(store, root)
	if err != nil {
		return Size{}, err
	}
	for _, info := range decoded.Chunks {
		if info.Section <= state.SectionHistory {
			size.KeyBytes += info.ByteCount
		} else if info.Section != state.SectionChanges {
			size.TableBytes += info.ByteCount
		}
	}
	return size, nil
}

// ReadHeader returns the header of the image at root.
func ReadHeader(store *disk.Store, root disk.Root) (*replication.Header, error) {
	decoded, err := decodeManifest(store, root)
	if err != nil {
		return nil, err
	}
	return &decoded.Header, nil
}
